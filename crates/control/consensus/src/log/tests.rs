//! Seeded fuzzing of the segment decoder, interrupted recoveries, and the end of the writer.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_fuzzing::assert_bounded_allocation;
use sandplane_runtime_sim::{MachineConfig, Simulation};
use tokio::sync::oneshot;

use super::contents::Contents;
use super::files::SegmentFiles;
use super::segment::{
    Record, StoredVote, decode_segment, encode_first_frame, encode_frame, encode_frame_copy,
    format_name,
};
use super::{Change, Log};
use crate::FormatError;
use crate::image::append_encoded;
use crate::image_tests::{create_bytes, mutate};
use crate::types::{Operation, Position, ProposalId};

const NUMBER: u64 = 7;

fn create_record(rng: &mut ChaCha8Rng) -> Record {
    let position = Position { term: rng.random(), index: rng.random() };
    let id = ProposalId { origin: rng.random(), sequence: rng.random() };
    match rng.random_range(0..6) {
        0 => Record::Truncate(position.index),
        1 => Record::Purge(position),
        2 => {
            Record::Vote(StoredVote { term: position.term, candidate: 1, is_elected: rng.random() })
        }
        3 => Record::Append(position, None),
        _ => {
            let command = create_bytes(rng).into();
            Record::Append(position, Some(Operation::Apply { id, command }))
        }
    }
}

/// Returns a segment with one record in each frame but the first, and the offset of its last frame.
fn create_segment(rng: &mut ChaCha8Rng) -> (Vec<u8>, Vec<Record>, usize) {
    let mut bytes = encode_first_frame(NUMBER, 1, &[]);
    let records: Vec<_> = (0..rng.random_range(1..8)).map(|_| create_record(rng)).collect();
    let mut offset = 0;
    for record in &records {
        let mut payload = Vec::new();
        append_encoded(&mut payload, record);
        offset = bytes.len();
        bytes.extend(encode_frame(NUMBER, offset as u64, &payload));
    }
    (bytes, records, offset)
}

#[test]
fn any_damage_to_the_last_frame_drops_only_that_frame() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..3000 {
        let (mut bytes, records, offset) = create_segment(rng);
        assert_eq!(decode_segment(NUMBER, &bytes).unwrap().records, records);
        let mut frame = bytes.split_off(offset);
        mutate(rng, &mut frame);
        bytes.extend(frame);
        let segment = decode_segment(NUMBER, &bytes).unwrap();
        assert_eq!(segment.records, records[..records.len() - 1]);
        assert_eq!(segment.valid_length, offset);
    }
}

#[test]
fn damage_anywhere_gives_an_error_or_a_prefix() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for _ in 0..3000 {
        let (mut bytes, records, _) = create_segment(rng);
        mutate(rng, &mut bytes);
        if let Ok(segment) = decode_segment(NUMBER, &bytes) {
            assert!(segment.records.len() < records.len() && records.starts_with(&segment.records));
        }
    }
}

#[test]
fn arbitrary_payloads_with_valid_checksums_do_not_panic() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let mut decoded_count = 0;
    for _ in 0..10_000 {
        let mut payload = Vec::new();
        (0..2).for_each(|_| append_encoded(&mut payload, &create_record(rng)));
        mutate(rng, &mut payload);
        let mut bytes = encode_first_frame(NUMBER, 1, &[]);
        bytes.extend(encode_frame(NUMBER, bytes.len() as u64, &payload));
        if let Ok(segment) = assert_bounded_allocation(&bytes, |it| decode_segment(NUMBER, it)) {
            let mut contents = Contents::default();
            segment.records.into_iter().for_each(|record| drop(contents.apply(record)));
            // Random indexes are never consecutive.
            assert_eq!(contents.is_contiguous(), contents.entries.is_empty());
            decoded_count += 1;
        }
    }
    assert!((1000..9000).contains(&decoded_count), "{decoded_count}");
}

#[test]
fn the_longest_first_frame_may_be_torn() {
    let position = Position { term: u64::MAX, index: u64::MAX };
    let vote = StoredVote { term: u64::MAX, candidate: u64::MAX, is_elected: true };
    let records = [Record::Vote(vote), Record::Purge(position), Record::GroupId(u64::MAX)];
    let mut bytes = encode_first_frame(NUMBER, u64::MAX, &records);
    bytes[0] ^= 1;
    assert_eq!(decode_segment(NUMBER, &bytes).unwrap().valid_length, 0);
}

#[test]
fn version_2_is_read_and_other_versions_are_refused() {
    let records = b"\x03\x02\x01\x01\x02\x00\x00\x04\x09\x00\x02\x01\x01\x01\x05\x06\x01x\x01\x02";
    let decode = |version: &[u8]| {
        let payload = [b"SPRAFTLG", version, &1u64.to_le_bytes(), records].concat();
        decode_segment(NUMBER, &encode_frame(NUMBER, 0, &payload)).map(|segment| segment.records)
    };
    let id = ProposalId { origin: 5, sequence: 6 };
    let expected = vec![
        Record::Vote(StoredVote { term: 2, candidate: 1, is_elected: true }),
        Record::Purge(Position::default()),
        Record::GroupId(9),
        Record::Append(
            Position { term: 2, index: 1 },
            Some(Operation::Apply { id, command: "x".into() }),
        ),
        Record::Truncate(2),
    ];
    assert_eq!(decode(&[2, 0, 0, 0]), Ok(expected));
    assert_eq!(decode(&[1, 0, 0, 0]), Err(FormatError::UnsupportedVersion(1)));
}

#[test]
fn change_that_is_queued_while_the_writer_stops_ends_its_wait() {
    let simulation = Simulation::new(0);
    let process = simulation.start_process("replica");
    let disk = Arc::new(process.machine().disk());
    simulation.block_on(async {
        let (log, writer) = Log::open(process.runtime(), disk, 1, 1 << 20).await.unwrap();
        let (sender, mut receiver) = oneshot::channel();
        // Another thread is between the two steps of `Log::submit` when the writer stops.
        let permit = log.queue.reserve().await.unwrap();
        let send_change = async {
            simulation.sleep(Duration::from_secs(1)).await;
            let on_durable = Box::new(move || sender.send(()).unwrap());
            let (payload, metadata) = (Vec::new(), log.get_metadata());
            permit.send(Change { payload, metadata, last_position: None, on_durable });
        };
        futures::join!(writer.run(std::future::ready(())), send_change).0.unwrap();
        assert_eq!(receiver.try_recv(), Err(oneshot::error::TryRecvError::Closed));
    });
}

#[test]
fn interrupted_recovery_keeps_every_frame_and_needs_space_for_only_one() {
    const FRAME_COUNT: u64 = 100;
    let simulation = Simulation::new(0);
    let machine = simulation.add_machine("replica", MachineConfig::default());
    let (disk, mut rng) = (machine.disk(), simulation.create_rng("interruptions"));
    let recover = || {
        let runtime = machine.start_process().runtime();
        SegmentFiles::recover(runtime, Arc::new(disk.clone()), 1, 1 << 20)
    };
    let count_used_bytes = || disk.take_image().files.values().map(|it| it.len()).sum::<usize>();
    simulation.block_on(async {
        let (mut files, _) = recover().await.unwrap();
        let mut purge = Vec::new();
        append_encoded(&mut purge, &Record::Purge(Position::default()));
        files.append(&purge, 0).await.unwrap();
        for index in 1..=FRAME_COUNT {
            let mut payload = Vec::new();
            append_encoded(&mut payload, &Record::Append(Position { term: 1, index }, None));
            files.append(&payload, index).await.unwrap();
        }
        let (image, max_bytes) = (disk.take_image(), count_used_bytes() + 100);
        let start_time = simulation.now();
        recover().await.unwrap();
        let duration = simulation.now() - start_time;
        for _ in 0..300 {
            for _ in 0..3 {
                let timeout = simulation.sleep(duration.mul_f64(rng.random_range(0.0..1.2)));
                if let Either::Left((result, _)) = select(pin!(recover()), timeout).await {
                    result.unwrap();
                }
                assert!(count_used_bytes() <= max_bytes, "{:?}", disk.list_file_names());
                if rng.random() {
                    machine.lose_power();
                }
            }
            assert_eq!(recover().await.unwrap().1.entries.len() as u64, FRAME_COUNT);
            machine.lose_power();
            assert!(disk.take_image().files == image.files, "{:?}", disk.list_file_names());
        }
    });
}

#[test]
fn recovery_does_not_read_the_blocks_that_a_frame_copy_replaces() {
    let mut bytes = encode_first_frame(0, 1, &[Record::Purge(Position::default())]);
    let mut offset = 0;
    for index in 1..=10 {
        let mut payload = Vec::new();
        append_encoded(&mut payload, &Record::Append(Position { term: 1, index }, None));
        offset = bytes.len();
        bytes.extend(encode_frame(0, offset as u64, &payload));
    }
    let simulation = Simulation::new(0);
    let machine = simulation.add_machine("replica", MachineConfig::default());
    let (disk, mut image) = (machine.disk(), machine.disk().take_image());
    image.files.insert("last-frame".to_owned(), encode_frame_copy(&bytes, offset));
    image.files.insert(format_name(0), bytes.clone());
    disk.restore_image(image);
    disk.set_unreadable_offset(Some(offset));
    let runtime = machine.start_process().runtime();
    let recovery = SegmentFiles::recover(runtime, Arc::new(disk.clone()), 1, 1 << 20);
    assert_eq!(simulation.block_on(recovery).unwrap().1.entries.len(), 10);
    assert_eq!(Vec::from_iter(disk.take_image().files), [(format_name(0), bytes)]);
}
