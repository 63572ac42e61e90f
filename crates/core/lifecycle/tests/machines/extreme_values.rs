//! No number in a command makes `apply` panic, at once or in a later command.

use std::time::Duration;

use sandplane_lifecycle::*;

use crate::fixture::*;

/// Each is also the encoding of a signed number near a limit.
const EXTREME_VALUES: [u64; 5] = [0, 255, u32::MAX as u64, u64::MAX - 1, u64::MAX];

fn create_member(cluster: &str, url: &str) -> CellMember {
    CellMember { cluster: parse_name(cluster), urls: vec![url.to_owned()] }
}

fn create_region(version: u64, member_count: usize) -> Region {
    let members = (0..member_count).map(|index| create_member(&format!("cluster-{index}"), "a"));
    Region { members: members.collect(), version: LogIndex(version) }
}

/// Returns the first cell of a region, with a saved session.
fn create_first_cell(version: RulesVersion) -> Fixture {
    let mut fixture = Fixture::with_rules(version);
    fixture.commit(Command::Initialize(parse_name("cluster-0")));
    fixture.commit(CellCommand::AddMember(create_member("cluster-0", "a")));
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.report("a", VmEvent::Restored);
    fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
    fixture
}

/// Returns commands whose numbers are not the default, which the encoding would omit.
fn list_commands(fixture: &Fixture) -> Vec<Command> {
    let (session, generation, time) = (get_session_id, Generation(0), Some(Duration::from_secs(5)));
    let point = SavePoint { session: session(), index: LogIndex(0), rollback_count: 0 };
    let fork = ForkRequest {
        point: point.clone(),
        ids: vec![parse_name("child")],
        metadata: None,
        lookup_index: Some(LogIndex(1)),
        idle_timeout: time,
        priority: None,
        body_hash: Some(1),
    };
    let size = Some(4096);
    let create = NewSession {
        memory_bytes: size,
        disk_bytes: size,
        max_unsaved_age: time,
        ..create_request("t")
    };
    let policy = ExpiryPolicy { deletes_on_timeout: true, retention: time };
    let (name, request_id) = (parse_name("n"), CallId(1));
    vec![
        SessionCommand::Create(create, Some(LogIndex(1))).into(),
        SessionCommand::UpdateIdleTimeout { session: session(), generation, timeout: time }.into(),
        SessionCommand::UpdateMaxUnsavedAge { session: session(), generation, age: time }.into(),
        SessionCommand::UpdateExpiryPolicy { session: session(), generation, policy }.into(),
        CatalogCommand::Fork(fork).into(),
        CatalogCommand::CreateSnapshot { point, name, request_id, replace: true, name_fence: None }
            .into(),
        CellCommand::SetRegion(create_region(100, 2)).into(),
        CellCommand::AddMember(create_member("cluster-0", "b")).into(),
        CellCommand::ImportIds(CellNumber(1), vec![session()]).into(),
        CellCommand::FinishImport(CellNumber(1)).into(),
        fixture.create_registration("c"),
        fixture.create_report("a", VmEvent::Rebooted { count: 1 }),
        fixture.create_report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint)),
        SessionCommand::Evict(session(), Epoch(1)).into(),
        SessionCommand::Resume(session(), ResumeOptions::default(), None).into(),
        SessionCommand::Delete(session(), None).into(),
        SessionCommand::ScheduleRemovals(vec![session()], Duration::from_secs(5)).into(),
        SessionCommand::RemoveRecords(vec![session()]).into(),
    ]
}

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
    let mut accepted_count = 0;
    for version in [RulesVersion::Version5, RulesVersion::LATEST] {
        let commands = list_commands(&create_first_cell(version));
        for variant in commands.iter().flat_map(list_variants) {
            let mut fixture = create_first_cell(version);
            accepted_count += usize::from(fixture.apply(variant).is_ok());
            commands.iter().for_each(|command| drop(fixture.apply(command.clone())));
        }
    }
    assert!(accepted_count > 100, "only {accepted_count} commands were accepted");
}

#[test]
fn region_beyond_the_limits_is_refused() {
    let mut fixture = create_first_cell(RulesVersion::LATEST);
    let mut long_region = create_region(100, 256);
    fixture.assert_no_effect(CellCommand::SetRegion(long_region.clone())).unwrap_err();
    fixture.assert_no_effect(CellCommand::SetRegion(create_region(u64::MAX, 1))).unwrap_err();

    let mut fixture = Fixture::new();
    fixture.commit(Command::Initialize(parse_name("last")));
    fixture.commit(CellCommand::Reserve(parse_name("cluster-0")));
    long_region.members[255].cluster = parse_name("last");
    fixture.assert_no_effect(CellCommand::SetRegion(long_region)).unwrap_err();
}
