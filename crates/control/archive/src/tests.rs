//! The archive on a simulated store.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use sandplane_consensus::{Backup, CommittedCommand, StateMachine};
use sandplane_fuzzing::fuzz_decoder;
use sandplane_lifecycle::{LogIndex, Term, TimelineId};
use sandplane_runtime_sim::{MachineConfig, ObjectDamage, SimStore, Simulation, StoreConfig};
use serde::{Deserialize, Serialize};

use super::*;
use crate::segment::Segment;

const FIRST: TimelineId = TimelineId::FIRST;
const SECOND: TimelineId = TimelineId::replace(Some(FIRST), 7);

/// The applied commands. Each command is its own index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct History(Vec<u64>);

impl StateMachine for History {
    type Command = u64;
    type Output = ();
    type Effect = ();

    fn apply(&mut self, _: Term, _: LogIndex, command: u64) -> ((), ()) {
        (self.0.push(command), ())
    }
}

fn run_test(seed: u64, test: impl AsyncFnOnce(Archive, SimStore)) {
    let simulation = Simulation::new(seed);
    let config = StoreConfig { list_page_size: 3, ..StoreConfig::default() };
    let store = SimStore::new(&simulation, config).unwrap();
    let client = store.connect(&simulation.add_machine("replica", MachineConfig::default()));
    let runtime = simulation.start_process("replica").runtime();
    simulation.block_on(test(Archive::new(runtime, client, &"blue".parse().unwrap()), store));
}

async fn write_base(archive: &Archive, end: Option<&ArchiveEnd>, index: u64) -> Base {
    let backup =
        Backup { term: Term(1), index: LogIndex(index), state: History((1..=index).collect()) };
    let blocks: Vec<_> = backup.encode().chunks(32).map(Bytes::copy_from_slice).collect();
    archive
        .write_base(end, (backup.term, backup.index), stream::iter(blocks).boxed())
        .await
        .unwrap()
}

fn create_segment(contents: SegmentContents) -> NewSegment {
    NewSegment { timeline: FIRST, contents, last_command_id: None, is_sealed: false }
}

async fn append_base(
    archive: &Archive,
    end: Option<&ArchiveEnd>,
    index: u64,
) -> Result<ArchiveEnd, ArchiveError> {
    let base = write_base(archive, end, index).await;
    archive.append(end, create_segment(SegmentContents::Base(base))).await
}

/// Appends the commands after `end` and up to `last_index`.
async fn append_commands(
    archive: &Archive,
    end: &ArchiveEnd,
    last_index: u64,
    base: Option<Base>,
) -> Result<ArchiveEnd, ArchiveError> {
    let commands = (end.position.index.0 + 1..=last_index).map(|index| {
        let mut command = Vec::new();
        postcard::to_extend(&index, &mut command).unwrap();
        CommittedCommand { term: Term(1), index: LogIndex(index), command: command.into() }
    });
    archive
        .append(Some(end), create_segment(SegmentContents::Commands(commands.collect(), base)))
        .await
}

/// Returns ten segments that end at the indexes 0, 3, .., 27. Every third names a base inside it.
async fn fill_archive(archive: &Archive) -> Vec<ArchiveEnd> {
    let mut ends = vec![append_base(archive, None, 0).await.unwrap()];
    for sequence in 1..10 {
        let (end, mut base) = (ends[ends.len() - 1], None);
        if sequence % 3 == 0 {
            base = Some(write_base(archive, Some(&end), sequence * 3 - 1).await);
        }
        ends.push(append_commands(archive, &end, sequence * 3, base).await.unwrap());
    }
    ends
}

async fn assert_replay(archive: &Archive, last_index: u64) -> Replay<History> {
    let replay = archive.load::<History>().await.unwrap().unwrap();
    assert_eq!(replay.state.0, Vec::from_iter(1..=last_index));
    assert_eq!(replay.end.position.index.0, last_index);
    replay
}

#[test]
fn replay_applies_each_command_once_despite_store_faults() {
    for seed in 0..30 {
        run_test(seed, async |archive, store| {
            assert!(archive.load::<History>().await.unwrap().is_none());
            store.configure_faults(|faults| {
                (faults.conflict_probability, faults.lost_reply_probability) = (0.1, 0.1);
                (faults.failure_probability, faults.corrupt_probability) = (0.05, 0.05);
                (faults.late_probability, faults.max_late_delay) = (0.5, Duration::from_secs(1));
            });
            let ends = fill_archive(&archive).await;
            assert_eq!(assert_replay(&archive, 27).await.end, ends[9]);
        });
    }
}

#[test]
fn interrupted_write_and_load_keep_their_progress() {
    const BASE_INDEX: u64 = 5000;
    run_test(0, async |archive, store| {
        let set_failing = |is_failing: bool| {
            store.configure_faults(|it| it.failure_probability = f64::from(is_failing))
        };
        let fail_after = async |millis| {
            archive.runtime.sleep(Duration::from_millis(millis)).await;
            set_failing(true);
            archive.runtime.sleep(Duration::from_secs(60)).await;
            set_failing(false);
        };
        let (end, ()) = futures::join!(append_base(&archive, None, BASE_INDEX), fail_after(500));
        let mut end = end.unwrap();
        for index in 1..=100 {
            end = append_commands(&archive, &end, BASE_INDEX + index, None).await.unwrap();
        }
        let start_time = archive.runtime.now();
        assert_replay(&archive, BASE_INDEX + 100).await;
        let load_millis = (archive.runtime.now() - start_time).as_millis() as u64;

        // No call has the time to read everything.
        let mut progress = LoadProgress::<History>::default();
        for attempt_index in 0..20 {
            let load = archive.continue_load(&mut progress);
            if let (Ok(replay), ()) = futures::join!(load, fail_after(load_millis * 2 / 3)) {
                assert!(attempt_index > 0);
                return assert_eq!(replay.unwrap().state.0, Vec::from_iter(1..=BASE_INDEX + 100));
            }
        }
        panic!("20 interrupted loads have not ended");
    });
}

#[test]
fn base_that_later_segments_have_passed_does_not_lower_the_index() {
    run_test(0, async |archive, _| {
        let ends = fill_archive(&archive).await;
        let base = write_base(&archive, Some(&ends[9]), 28).await;
        let end = append_commands(&archive, &ends[9], 30, None).await.unwrap();
        append_commands(&archive, &end, 30, Some(base)).await.unwrap();
        assert_replay(&archive, 30).await;
    });
}

#[test]
fn second_writer_gets_the_segment_of_the_first() {
    for is_condition_ignored in [false, true] {
        run_test(0, async |archive, store| {
            store.set_condition_ignored(is_condition_ignored);
            assert_eq!(archive.probe_condition().await.unwrap(), !is_condition_ignored);
            let ends = fill_archive(&archive).await;
            assert_eq!(append_commands(&archive, &ends[8], 25, None).await.unwrap(), ends[9]);
            assert_replay(&archive, 27).await;
        });
    }
}

#[test]
fn replay_survives_a_late_put_on_a_store_that_ignores_the_condition() {
    run_test(0, async |archive, store| {
        store.set_condition_ignored(true);
        let (ends, key) = (fill_archive(&archive).await, archive.keys.format_segment_key(10));
        append_commands(&archive, &ends[9], 28, None).await.unwrap();
        let late_segment = store.remove_object(&key).unwrap();
        let end = append_commands(&archive, &ends[9], 30, None).await.unwrap();
        append_commands(&archive, &end, 33, None).await.unwrap();
        store.insert_object(&key, late_segment);
        assert_replay(&archive, 33).await;
    });
}

#[test]
fn commands_that_a_late_put_of_the_last_segment_has_hidden_are_restored() {
    for is_base in [false, true] {
        run_test(0, async |archive, store| {
            store.set_condition_ignored(true);
            let ends = fill_archive(&archive).await;
            let keys = [10, 11].map(|sequence| archive.keys.format_segment_key(sequence));
            let end = append_commands(&archive, &ends[9], 28, None).await.unwrap();
            append_commands(&archive, &end, 29, None).await.unwrap();
            let late_segments = keys.each_ref().map(|key| store.remove_object(key).unwrap());
            let end = match is_base {
                true => append_base(&archive, Some(&ends[9]), 31).await,
                false => append_commands(&archive, &ends[9], 31, None).await,
            };
            append_commands(&archive, &end.unwrap(), 33, None).await.unwrap();
            keys.iter()
                .zip(late_segments)
                .for_each(|(key, data)| drop(store.insert_object(key, data)));
            assert_replay(&archive, 29).await;
            for _ in 0..2 {
                archive.restore_hidden_commands().await.unwrap();
                assert_eq!(assert_replay(&archive, 33).await.end.position.sequence, 13);
            }
        });
    }
}

#[test]
fn opened_timeline_fences_the_former_writer_and_keeps_its_commands() {
    run_test(0, async |archive, _| {
        let ends = fill_archive(&archive).await;
        let mut replay = assert_replay(&archive, 27).await;
        let end = append_commands(&archive, &ends[9], 30, None).await.unwrap();
        let end = append_base(&archive, Some(&end), 40).await.unwrap();
        let result = archive.open_timeline(Some(&replay.end), SECOND).await;
        assert!(matches!(result, Err(ArchiveError::Conflict)), "{result:?}");
        archive.replay_further(&mut replay).await.unwrap();
        assert_eq!((replay.end, replay.state.0.len()), (end, 40));
        let opening = archive.open_timeline(Some(&end), SECOND).await.unwrap();
        assert_eq!(archive.open_timeline(Some(&end), SECOND).await.unwrap(), opening);
        assert_eq!(append_commands(&archive, &end, 41, None).await.unwrap(), opening);
        assert_eq!(assert_replay(&archive, 40).await.end.position.timeline, SECOND);
    });
}

#[test]
fn paused_writer_cannot_archive_in_a_trimmed_range() {
    run_test(0, async |archive, store| {
        let ends = fill_archive(&archive).await;
        archive.trim(&ends[9]).await.unwrap();
        let keys = store.list_keys();
        assert_eq!(keys.iter().filter_map(|key| keys::parse_sequence(key)).min(), Some(6));
        // The second attempt finds the segment that the first has recreated.
        for _ in 0..2 {
            for result in [
                append_commands(&archive, &ends[4], 13, None).await,
                append_base(&archive, None, 13).await,
                archive.open_timeline(Some(&ends[2]), SECOND).await,
            ] {
                assert!(matches!(result, Err(ArchiveError::Conflict)), "{result:?}");
            }
        }
        assert_replay(&archive, 27).await;
        archive.trim(&ends[9]).await.unwrap();
        assert_eq!(store.list_keys(), keys);
    });
}

#[test]
fn replay_survives_a_damaged_base_and_an_incomplete_listing() {
    run_test(0, async |archive, store| {
        let ends = fill_archive(&archive).await;
        archive.trim(&ends[9]).await.unwrap();
        let base_key = archive.keys.format_part_key(&ends[9].get_newest_base().unwrap(), 1);
        store.damage_object(&base_key, ObjectDamage::InvertedByte(3));
        for sequence in 7..10 {
            store.damage_object(&archive.keys.format_segment_key(sequence), ObjectDamage::Unlisted);
        }
        assert_replay(&archive, 27).await;
    });
}

#[test]
fn replay_refuses_a_missing_damaged_or_replaced_segment() {
    run_test(0, async |archive, store| {
        let ends = fill_archive(&archive).await;
        let end = append_commands(&archive, &ends[9], 30, None).await.unwrap();
        append_commands(&archive, &end, 33, None).await.unwrap();
        let (key, get_error) = (archive.keys.format_segment_key(10), async || {
            archive.load::<History>().await.unwrap_err()
        });
        store.damage_object(&key, ObjectDamage::InvertedByte(20));
        assert!(matches!(get_error().await, ArchiveError::Damaged { .. }));
        store.remove_object(&key);
        assert!(matches!(get_error().await, ArchiveError::Missing { .. }));
        append_commands(&archive, &ends[9], 28, None).await.unwrap();
        assert!(matches!(get_error().await, ArchiveError::BrokenChain { sequence: 11 }));
    });
}

#[test]
fn mutated_segment_with_a_valid_checksum_is_decoded_without_a_panic() {
    run_test(0, async |archive, store| {
        fill_archive(&archive).await;
        let bytes = store.get_object(&archive.keys.format_segment_key(9)).unwrap();
        fuzz_decoder(&bytes[..bytes.len() - blake3::OUT_LEN], 20_000, |input| {
            Segment::decode(&[input, blake3::hash(input).as_bytes()].concat(), 9).is_ok()
        });
    });
}
