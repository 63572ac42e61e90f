use std::collections::BTreeSet;

use sandplane_protocol::guest::Device;

use super::population::Stream;
use super::*;
use crate::file::Workload;

const FLEET: &str = r#"
version = 1
duration = "10m"
cluster.host_count = 80

[[class]]
name = "coding"
session_count = 20000
active_count = 4000
popularity_skew = 1.0
sandbox = { resident_memory = "1GiB", resident_disk = "500MiB" }
activity.work_duration = { lognormal = { median = "38s", sigma = 1.8 } }
activity.wait_duration = { lognormal = { median = "86s", sigma = 2.1 } }
writes = { memory = "80MiB", disk = "40MiB", writes_per_page = 2, run_pages = { uniform = { min = 1, max = 64 } } }
working_set.size = "24MiB"
"#;
const WAVES: &str = r#"
[[timeline]]
at = "1m"
action.idle_wave = { count = 600, spread = "10s" }

[[timeline]]
at = "5m"
action.return_burst = { count = 700, spread = "100s" }
"#;

fn create_population(text: &str, scale: DataScale) -> Population {
    Population::new(text.parse::<Workload>().unwrap(), scale, "s".parse().unwrap())
}

fn build_fleet_schedule(text: &str) -> Schedule {
    build_schedule(&create_population(text, DataScale::FULL)).unwrap()
}

#[test]
fn waves_get_their_sessions_and_periods_do_not_overlap() {
    let schedule = build_fleet_schedule(&format!("{FLEET}{WAVES}"));
    assert_eq!(schedule.member_counts, [600, 700]);
    let wave: Vec<_> = schedule.periods.iter().filter(|it| it.wave == Some(0)).collect();
    assert_eq!(wave.iter().map(|it| it.session).collect::<BTreeSet<_>>().len(), 600);
    for period in wave {
        assert!((60..70).contains(&period.end.as_secs()));
        assert!(period.next_start.is_none_or(|next| (next - period.end).as_secs() >= 300));
    }
    assert!(schedule.periods.iter().all(|it| it.next_start.is_none_or(|next| next >= it.end)));
}

#[test]
fn wave_leaves_the_other_sessions_unchanged() {
    let with_wave =
        build_fleet_schedule(&format!("{FLEET}{}", WAVES.replace("return_burst", "idle_wave")));
    let members: BTreeSet<_> =
        with_wave.periods.iter().filter(|it| it.wave.is_some()).map(|it| it.session).collect();
    let [with_wave, without_wave] = [with_wave, build_fleet_schedule(FLEET)].map(|mut schedule| {
        schedule.periods.retain(|period| !members.contains(&period.session));
        schedule.periods.sort_by_key(|period| (period.session, period.number));
        schedule.periods
    });
    assert!(with_wave.len() > 3000);
    assert_eq!(with_wave, without_wave);
}

#[test]
fn wave_reports_when_too_few_sessions_qualify() {
    let text = format!("{FLEET}{WAVES}").replace("active_count = 4000", "");
    assert_eq!(build_fleet_schedule(&text).member_counts, [0, 700]);
}

#[test]
fn burst_of_unused_sessions_chooses_none_twice() {
    let count_members = |unused_only: bool| {
        let schedule = build_fleet_schedule(&format!(
            "version = 1\nduration = '10m'\n[[class]]\nname = 'a'\nsession_count = 5\n\
             activity = {{ work_duration = '1s', wait_duration = '1h', evict_share = 1 }}\n\
             [[timeline]]\nat = '0s'\n\
             action.return_burst = {{ count = 9, spread = '9m', unused_only = {unused_only} }}"
        ));
        schedule.member_counts[0]
    };
    assert_eq!([count_members(false), count_members(true)], [9, 5]);
}

#[test]
fn writes_and_reads_have_the_stated_sizes_at_every_scale() {
    let reduced = DataScale {
        page_bytes: 16,
        bytes_per_page: 1 << 20,
        max_write_run_count: 4,
        ..DataScale::FULL
    };
    for (scale, max_write_count) in [(DataScale::FULL, 2200), (reduced, 16)] {
        let population = create_population(FLEET, scale);
        let to_mib =
            |bytes: u64| (bytes / u64::from(scale.page_bytes) * scale.bytes_per_page) >> 20;
        let session = population.describe_session(7);
        let mut rng = population.create_rng(7, Stream::Requests, 0);
        let writes = population.draw_writes(7, session.layouts, &mut rng);
        assert!(writes.len() <= max_write_count, "{}", writes.len());
        assert_eq!(to_mib(writes.iter().map(|it| it.range.length).sum()), 240);

        let list_pages = |device| {
            let ranges = writes.iter().map(|it| it.range).filter(|it| it.device == device);
            let starts = ranges.flat_map(|it| {
                (it.offset..it.offset + it.length).step_by(scale.page_bytes as usize)
            });
            starts.collect::<BTreeSet<_>>()
        };
        let dirty_mib = Device::ALL
            .map(|device| to_mib(list_pages(device).len() as u64 * u64::from(scale.page_bytes)));
        assert_eq!(dirty_mib, [80, 40]);
        let working_set = population.get_initial_working_set(7);
        assert_eq!(to_mib(working_set.iter().map(|it| it.length).sum()), 24);
        assert_eq!(working_set, population.get_initial_working_set(7));
        assert_ne!(working_set, population.get_initial_working_set(8));
    }
}

#[test]
fn content_compresses_as_stated() {
    let mut extent = create_population(FLEET, DataScale::FULL).describe_session(0).extents[0];
    extent.range.length = 16 << 20;
    let bytes = extent.generate_bytes();
    let get_ratio =
        |bytes: &[u8]| bytes.len() as f64 / zstd::bulk::compress(bytes, 1).unwrap().len() as f64;
    // The snapshot format compresses frames of 64 KiB.
    let ratio = 256.0 / bytes.chunks(64 << 10).map(|frame| 1.0 / get_ratio(frame)).sum::<f64>();
    assert!((2.4..2.6).contains(&ratio), "{ratio}");
    let incompressible_count = bytes.chunks(4096).filter(|page| get_ratio(page) <= 1.0).count();
    assert!((740..900).contains(&incompressible_count), "{incompressible_count} of 4096");
}

#[test]
fn sessions_of_a_template_share_the_template_part_of_their_working_sets() {
    let text = FLEET.replace("sandbox = { ", "sandbox = { template = 'base', ")
        + "working_set.template_share = 0.25\n\
           [[template]]\nname = 'base'\nresident_memory = '200MiB'\nresident_disk = '1GiB'";
    let population = create_population(&text, DataScale::FULL);
    let [first, second] = [7, 8].map(|index| {
        let runs = population.get_initial_working_set(index);
        assert_eq!(runs.iter().map(|run| run.length).sum::<u64>(), 24 << 20);
        let template_ends = [200 << 20, 1 << 30];
        let in_template = runs.iter().filter(|run| run.offset < template_ends[run.device as usize]);
        in_template.map(|run| (run.device, run.offset, run.length)).collect::<BTreeSet<_>>()
    });
    assert_eq!(first.iter().map(|(.., length)| length).sum::<u64>(), 6 << 20);
    assert_eq!(first, second);
}
