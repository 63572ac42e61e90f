//! Captures, dirty tracking and restores.

use std::collections::BTreeMap;

use bytes::Bytes;
use http::StatusCode;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_protocol::guest::ByteRange;
use sandplane_vm::{Capture, Device, RoaringBitmap, VmError};

use crate::machines::Machine;
use crate::support::*;

test_both_drivers!(
    pages_stay_dirty_until_named_as_parent,
    restore_continues_from_a_capture,
    later_capture_ends_the_earlier_one,
    capture_of_an_unchanged_vm_survives_its_crash,
    failed_write_changes_nothing,
    snapshot_chains_match_a_model,
);

async fn pages_stay_dirty_until_named_as_parent<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    let steps = [
        (None, true, vec![1]),
        (None, true, vec![1, 2]),
        (Some(2), true, vec![3]),
        (Some(2), true, vec![3, 4]),
        (Some(4), true, vec![5]),
        (Some(3), false, vec![1, 2, 3, 4, 5, 6]),
        (Some(6), true, vec![7]),
    ];
    for (sequence, (parent, is_incremental, pages)) in (1..).zip(steps) {
        fill_memory_page(&*vm, sequence as usize, 1).await;
        assert_eq!(summarize(&*capture(&*vm, sequence, parent).await), (is_incremental, pages));
    }
    let full = vm.capture(create_snapshot_id(8), Some(create_snapshot_id(7)), true).await.unwrap();
    assert_eq!(summarize(&*full), (false, (1..=7).collect()));
    assert_eq!(summarize(&*capture(&*vm, 9, Some(7)).await), (true, vec![]));
}

async fn restore_continues_from_a_capture<M: Machine>() {
    let (_machine, driver, vm) = start_machine::<M>().await;
    fill_memory_page(&*vm, 1, 1).await;
    let range = ByteRange { device: Device::Disk, offset: 0, length: PAGE as u64 };
    set_background_writes(&*vm, range, 60 << 20).await;
    let saved = capture(&*vm, 1, None).await;

    let restored = driver.create_vm(&create_key(2), SMALL.into()).await.unwrap();
    let data = read_captured(&*saved, Device::Memory).await.unwrap();
    restored.write_pages(Device::Memory, &saved.info().pages[0], data).await.unwrap();
    let device_state = saved.info().device_state.clone();
    restored.finish_restore(device_state, Some(create_snapshot_id(1))).await.unwrap();
    assert_eq!(get_write_sequence(&*restored).await, Err(VmError::Frozen));
    restored.run(PERIOD).await.unwrap();
    assert_eq!(get_write_sequence(&*restored).await, Ok(1));
    assert_eq!(read_memory(&*restored, 2 * PAGE).await, [[0; PAGE], [1; PAGE]].concat());

    fill_memory_page(&*restored, 2, 2).await;
    assert_eq!(summarize(&*capture(&*restored, 2, None).await), (false, vec![1, 2]));
    assert_eq!(summarize(&*capture(&*restored, 3, Some(2)).await), (true, vec![]));
    assert_eq!(summarize(&*capture(&*restored, 4, Some(1)).await), (true, vec![2]));
    wait_until(async || !capture(&*restored, 5, Some(1)).await.info().pages[1].is_empty()).await;
}

async fn later_capture_ends_the_earlier_one<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    fill_memory_page(&*vm, 0, 1).await;
    let first = capture(&*vm, 1, None).await;
    let second = capture(&*vm, 2, None).await;
    assert_failed(read_captured(&*first, Device::Memory).await, "has ended");
    drop(first);
    let outside = RoaringBitmap::from([0, 9]);
    assert_failed(second.read_pages(Device::Memory, &outside).await, "page 9 is not in");
    fill_memory_page(&*vm, 0, 2).await;
    assert_failed(second.read_pages(Device::Memory, &outside).await, "page 9 is not in");
    assert_eq!(read_captured(&*second, Device::Memory).await.unwrap(), vec![1; PAGE]);
}

async fn capture_of_an_unchanged_vm_survives_its_crash<M: Machine>() {
    let (machine, driver, frozen) = start_machine::<M>().await;
    let running = boot_vm(&*driver, &create_key(2), SMALL).await;
    fill_memory_page(&*frozen, 0, 1).await;
    fill_memory_page(&*running, 0, 1).await;
    frozen.freeze().await.unwrap();
    let (unchanged, changed) =
        (capture(&*frozen, 1, None).await, capture(&*running, 1, None).await);
    fill_memory_page(&*running, 0, 2).await;
    for (index, vm) in [(1, frozen), (2, running)] {
        machine.crash_vm(&create_key(index));
        vm.wait_for_exit().await;
    }
    assert_eq!(read_captured(&*unchanged, Device::Memory).await.unwrap(), vec![1; PAGE]);
    assert_eq!(read_captured(&*changed, Device::Memory).await, Err(VmError::Exited));
}

async fn failed_write_changes_nothing<M: Machine>() {
    let (machine, _driver, vm) = start_machine::<M>().await;
    let expected = [vec![1; 16 * PAGE], vec![0; 16 * PAGE]].concat();
    call(&*vm, "PUT", "/disk?offset=0", vec![1; 16 * PAGE]).await.unwrap();
    drop(capture(&*vm, 1, None).await);
    let assert_write_fails = async || {
        let write = create_request("PUT", "/disk?offset=100", vec![2; 30 * PAGE]);
        let (status, body) = send(&*vm, write).await.unwrap();
        assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
        assert!(String::from_utf8_lossy(&body).contains("storage failed"), "{body:?}");
        assert!(call(&*vm, "GET", "/disk?offset=0&length=131072", ()).await.unwrap() == expected);
    };
    machine.set_disk_full(&create_key(1), true);
    assert_write_fails().await;
    let info = capture(&*vm, 2, Some(1)).await.info().clone();
    assert_eq!((info.is_incremental, info.pages), (true, Default::default()));
    let open = capture(&*vm, 3, None).await;
    assert_write_fails().await;

    machine.set_disk_full(&create_key(1), false);
    call(&*vm, "PUT", "/disk?offset=0", vec![3; PAGE]).await.unwrap();
    assert_eq!(get_write_sequence(&*vm).await, Ok(2));
    assert!(read_captured(&*open, Device::Disk).await.unwrap() == expected[..16 * PAGE]);
}

/// Memory and disk.
type Contents = [Vec<u8>; 2];

/// Applies `capture` to `contents`, reading its pages in two interleaved subsets.
async fn apply_capture(capture: &dyn Capture, contents: &mut Contents) {
    for (device, bytes) in Device::ALL.into_iter().zip(contents) {
        if !capture.info().is_incremental {
            bytes.fill(0);
        }
        let pages = capture.info().pages[device as usize].iter();
        let subsets: (RoaringBitmap, RoaringBitmap) = pages.partition(|page| page % 7 < 4);
        for subset in <[_; 2]>::from(subsets) {
            let data = capture.read_pages(device, &subset).await.unwrap();
            for (page, data) in subset.iter().zip(data.chunks(PAGE)) {
                bytes[page as usize * PAGE..][..PAGE].copy_from_slice(data);
            }
        }
    }
}

/// Uploads overlap writes, and are recorded at once, late or never.
async fn snapshot_chains_match_a_model<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut model: Contents = [SMALL.memory_bytes, SMALL.disk_bytes].map(|it| vec![0; it as usize]);
    let mut snapshots = BTreeMap::from([(None, model.clone())]);
    let mut saved = None;
    for sequence in 1..60_u64 {
        let force_full = rng.random_bool(0.1);
        let parent = saved.map(create_snapshot_id);
        let captured = vm.capture(create_snapshot_id(sequence), parent, force_full).await.unwrap();
        let (expected, mut uploaded) = (model.clone(), snapshots[&saved].clone());
        let write_randomly = async {
            for _ in 0..rng.random_range(0..6) {
                let index = rng.random_range(0..2);
                let mut data = vec![0; rng.random_range(0..10 * PAGE)];
                rng.fill(&mut data[..]);
                let offset = rng.random_range(0..60 * PAGE);
                model[index][offset..][..data.len()].copy_from_slice(&data);
                let uri = format!("/{}?offset={offset}", ["memory", "disk"][index]);
                call(&*vm, "PUT", &uri, Bytes::from(data)).await.unwrap();
            }
        };
        tokio::join!(write_randomly, apply_capture(&*captured, &mut uploaded));
        assert!(uploaded == expected, "snapshot {sequence} differs from the model");
        apply_capture(&*captured, &mut uploaded).await;
        assert!(uploaded == expected, "later writes changed capture {sequence}");
        snapshots.insert(Some(sequence), uploaded);
        saved = saved.max(sequence.checked_sub(rng.random_range(0..4)).filter(|&it| it > 0));
        snapshots.retain(|&id, _| id >= saved);
    }
}
