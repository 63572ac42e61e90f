use futures::FutureExt;

use super::*;
use crate::machine::create_memory_file;

const QUEUE_SIZE: u16 = 8;
const AVAILABLE_ADDRESS: u64 = 0x1000;
const USED_ADDRESS: u64 = 0x2000;
const MEMORY_BYTES: u64 = 0x3000;

fn get_layout() -> MemoryLayout {
    MemoryLayout::new("pc-q35-7.2", MEMORY_BYTES)
}

/// Only the transmit queue is set up.
fn encode_stream(next_index: u16, is_transmit_waiting: bool) -> Vec<u8> {
    let mut config = [0; PCI_CONFIG_BYTES];
    config[PCI_CAPABILITY_POINTER] = 0x40;
    config[0x40..0x48].copy_from_slice(&[9, 0x44, 0, 0, MSIX_CAPABILITY_ID, 0, 3, 0x80]);
    let encode_queue = |address: u64| {
        let size = u32::from(QUEUE_SIZE).to_be_bytes();
        [&size[..], &address.to_be_bytes(), &next_index.to_be_bytes(), &[0; 2]].concat()
    };
    let encode_section = |device| {
        [
            format!("0000:00:01.0/{device}").as_bytes(),
            &[0; 12],
            &config,
            &[0; 16 + 4 * 16 + 1 + 2 + 8],
            &[0, 0, 0, 1, 0xff, 0, 0, 0, 2],
            &encode_queue(0),
            &encode_queue(u64::from(device == NETWORK_DEVICE)),
            &[0; 9],
            &[u8::from(is_transmit_waiting && device == NETWORK_DEVICE)],
            RING_SUBSECTION,
            &[AVAILABLE_ADDRESS.to_be_bytes(), USED_ADDRESS.to_be_bytes()].concat().repeat(2),
        ]
        .concat()
    };
    DEVICES.map(encode_section).concat()
}

/// The last completed frame is the available ring's entry `last_index`.
fn create_memory(used_index: u16, last_index: u16) -> File {
    let memory = create_memory_file().unwrap();
    memory.set_len(MEMORY_BYTES).unwrap();
    let write_index =
        |offset, value: u16| memory.write_all_at(&value.to_le_bytes(), offset).unwrap();
    for index in 0..QUEUE_SIZE {
        write_index(AVAILABLE_ADDRESS + 4 + 2 * u64::from(index), 100 + index);
    }
    write_index(USED_ADDRESS + 2, used_index);
    let last_slot = u64::from(used_index.wrapping_sub(1) % QUEUE_SIZE);
    write_index(USED_ADDRESS + 4 + 8 * last_slot, 100 + last_index % QUEUE_SIZE);
    memory
}

fn plan_repair(stream: &[u8], memory: &File) -> io::Result<Option<TransmitRepair>> {
    plan_transmit_repair(stream, get_layout(), |offset| {
        std::future::ready(read_index(memory, offset))
    })
    .now_or_never()
    .unwrap()
}

#[test]
fn completion_after_the_save_is_detected() {
    let stream = encode_stream(20, false);
    let indexes = UsedIndexes::read(&stream, &create_memory(19, 18), get_layout()).unwrap();
    indexes.verify_unchanged(&create_memory(19, 18)).unwrap();
    let error = indexes.verify_unchanged(&create_memory(20, 19)).unwrap_err();
    assert!(error.to_string().contains("queue 1 of virtio-net changed from 19 to 20"), "{error}");
    let error = UsedIndexes::read(&stream, &create_memory(21, 20), get_layout()).err().unwrap();
    assert!(error.to_string().contains("used index 21 in memory, and next index 20"), "{error}");
}

#[test]
fn repair_returns_exactly_the_late_completions_to_the_ring() {
    for pending_index in [20, u16::MAX - 1, u16::MAX] {
        for (lost_count, completed_count) in [(0, 2), (0, 8), (2, 4), (2, 6)] {
            let saved_used_index = pending_index - lost_count;
            let memory = create_memory(
                saved_used_index.wrapping_add(completed_count),
                pending_index.wrapping_add(completed_count - 1),
            );
            let stream = encode_stream(pending_index.wrapping_add(1), false);
            let repair = plan_repair(&stream, &memory).unwrap().unwrap();
            assert_eq!(repair.used_index_offset, USED_ADDRESS + 2);
            assert_eq!(repair.used_index, saved_used_index);
            let get_tail = |stream: &[u8]| stream[stream.len() - 70..].to_vec();
            assert_eq!(get_tail(&repair.stream), get_tail(&encode_stream(pending_index, true)));
        }
    }
}

#[test]
fn loadable_snapshot_is_not_repaired() {
    for used_index in [17, 19, 20] {
        let memory = create_memory(used_index, 19);
        assert!(plan_repair(&encode_stream(20, false), &memory).unwrap().is_none());
    }
}

#[test]
fn address_above_4_gib_follows_the_low_memory() {
    let layout = MemoryLayout::new("pc-q35-7.2", 3 << 30);
    let offsets = [1 << 30, 2 << 30, 4 << 30, 5 << 30].map(|it| layout.get_offset(it, 2));
    assert_eq!(offsets, [Some((1 << 30) + 2), None, Some((2 << 30) + 2), None]);
}

#[test]
fn mutated_stream_causes_no_panic() {
    let memory = create_memory(23, 22);
    sandplane_fuzzing::fuzz_decoder(&encode_stream(20, false), 5000, |bytes| {
        UsedIndexes::read(bytes, &memory, get_layout()).ok();
        plan_repair(bytes, &memory).is_ok_and(|repair| repair.is_some())
    });
}
