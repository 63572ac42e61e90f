//! No number in a command makes `apply` panic, at once or in a later command.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use sandplane_lifecycle::*;

use crate::every_command::{create_member, create_region, record_logs};
use crate::fixture::*;

/// Each is also the encoding of a signed number near a limit.
const EXTREME_VALUES: [u64; 5] = [0, 255, u32::MAX as u64, u64::MAX - 1, u64::MAX];

/// Returns the commands that result from replacing one number of `command`.
fn list_variants(command: &Command) -> Vec<Command> {
    let bytes = postcard::to_vec(command).expect("the command is encodable");
    let replace_number = |(index, value): (usize, u64)| {
        let length = bytes[index..].iter().position(|byte| *byte < 0x80)? + 1;
        let number = postcard::to_vec(&value).ok()?;
        postcard::from_bytes_exact(&[&bytes[..index], &number, &bytes[index + length..]].concat())
            .ok()
    };
    (0..bytes.len())
        .flat_map(|index| EXTREME_VALUES.map(|value| (index, value)))
        .filter_map(replace_number)
        .collect()
}

#[test]
fn extreme_numbers_do_not_panic() {
    let (mut accepted_count, mut failures) = (0, BTreeSet::new());
    for steps in [RulesVersion::Version5, RulesVersion::LATEST].into_iter().flat_map(record_logs) {
        for (position, step) in steps.iter().enumerate() {
            for variant in list_variants(&step.command) {
                let replay = || {
                    let mut state = step.state.clone();
                    accepted_count +=
                        usize::from(state.apply(TERM, step.index, variant.clone()).0.is_ok());
                    for later in &steps[position + 1..] {
                        drop(state.apply(TERM, later.index, later.command.clone()));
                    }
                };
                if catch_unwind(AssertUnwindSafe(replay)).is_err() {
                    failures.insert(format!("{:.300}", format!("{variant:?}")));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(accepted_count > 1000, "only {accepted_count} commands were accepted");
}

#[test]
fn region_beyond_the_limits_is_refused() {
    let mut fixture = Fixture::new();
    fixture.commit(Command::Initialize(parse_name("cluster-0")));
    fixture.commit(CellCommand::AddMember(create_member("cluster-0", "a")));
    let mut long_region = create_region(100, 256);
    fixture.assert_no_effect(CellCommand::SetRegion(long_region.clone())).unwrap_err();
    fixture.assert_no_effect(CellCommand::SetRegion(create_region(u64::MAX, 1))).unwrap_err();

    let mut fixture = Fixture::new();
    fixture.commit(Command::Initialize(parse_name("last")));
    fixture.commit(CellCommand::Reserve(parse_name("cluster-0")));
    long_region.members[255].cluster = parse_name("last");
    fixture.assert_no_effect(CellCommand::SetRegion(long_region)).unwrap_err();
}
