//! Page faults of concurrent accesses, storage failures, and the planted bugs of lazy restore.

use sandplane_testpoint::run_with_planted_bug;
use sandplane_vm::{Device, MissingPages, PageFault, RoaringBitmap};

use super::*;

const PAGE_BYTES: usize = 16;

/// Returns a frozen guest whose memory pages 0 and 1 are missing.
fn create_lazy_guest() -> Guest<TestMachine> {
    let guest = create_guest();
    let pages = [[0, 1].into(), RoaringBitmap::new()];
    let missing = MissingPages { pages, source: Bytes::new() };
    guest.lock_control(INSTANCE).unwrap().mark_missing(missing).unwrap();
    guest.lock_control(INSTANCE).unwrap().finish_restore(&[], None).unwrap();
    guest
}

fn install_page(guest: &Guest<TestMachine>, page: u32) -> Result<RoaringBitmap, VmError> {
    guest.lock_control(INSTANCE)?.install_pages(Device::Memory, &[page].into(), &[7; PAGE_BYTES])
}

async fn read_page(guest: &Guest<TestMachine>, page: u64) -> [u8; PAGE_BYTES] {
    let mut data = [0; PAGE_BYTES];
    guest.pages().read_device(Device::Memory, page * PAGE_BYTES as u64, &mut data).await.unwrap();
    data
}

/// Polls `access` once, installs page 0, and returns the result of `access`.
fn run_around_install<T>(guest: &Guest<TestMachine>, access: impl Future<Output = T>) -> T {
    let install = async { install_page(guest, 0).unwrap() };
    futures::executor::block_on(future::join(access, install)).0
}

#[test]
fn concurrent_faults_are_reported_oldest_first() {
    let guest = create_lazy_guest();
    let create_fault = |page| PageFault { device: Device::Memory, page };
    let poll_fault = |previous: Option<u32>| {
        guest
            .pages()
            .wait_for_fault(previous.map(create_fault))
            .now_or_never()
            .map(|fault| fault.page)
    };
    let mut reads = [1, 0, 1].map(|page| Box::pin(read_page(&guest, page)));
    assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
    assert_eq!([None, Some(1), Some(0)].map(poll_fault), [Some(1), Some(0), None]);

    let [cancelled_read, _, _] = &mut reads;
    *cancelled_read = Box::pin(read_page(&guest, 2));
    assert_eq!(poll_fault(None), Some(1));
    guest
        .pages()
        .write_device(Device::Memory, 16, &[9; PAGE_BYTES])
        .now_or_never()
        .unwrap()
        .unwrap();
    assert_eq!(poll_fault(None), Some(0));
    assert_eq!((&mut reads[2]).now_or_never(), Some([9; PAGE_BYTES]));
    drop(reads);
    assert_eq!(poll_fault(None), None);
}

#[test]
fn fault_is_reported_although_the_previous_one_was_raised_again_behind_it() {
    let guest = create_lazy_guest();
    let start_read = |page| {
        let mut read = Box::pin(read_page(&guest, page));
        assert!((&mut read).now_or_never().is_none());
        read
    };
    let cancelled_read = start_read(0);
    let previous = guest.pages().wait_for_fault(None).now_or_never();
    drop(cancelled_read);
    let _reads = [1, 0].map(start_read);
    assert_eq!(
        guest.pages().wait_for_fault(previous).now_or_never().map(|fault| fault.page),
        Some(1)
    );
}

#[test]
fn undo_of_a_failed_write_precedes_an_install() {
    let guest = create_lazy_guest();
    guest.platform().writable_bytes.store(3, SeqCst);
    guest
        .pages()
        .write_device(Device::Memory, 0, &[9; PAGE_BYTES])
        .now_or_never()
        .unwrap()
        .unwrap_err();
    guest.platform().writable_bytes.store(u64::MAX, SeqCst);
    assert_eq!(install_page(&guest, 0), Ok([0].into()));
    assert_eq!(read_page(&guest, 0).now_or_never(), Some([7; PAGE_BYTES]));
}

#[test]
fn device_access_outside_the_device_is_refused() {
    let guest = create_lazy_guest();
    let result =
        guest.pages().write_device(Device::Disk, DEVICE_BYTES, &[1]).now_or_never().unwrap();
    assert_eq!(result.unwrap_err().kind(), io::ErrorKind::InvalidInput);
}

/// Asserts that `is_correct` holds, and does not hold with the bug `name`.
fn assert_bug_is_caught(name: &'static str, is_correct: impl Fn(&Guest<TestMachine>) -> bool) {
    assert!(is_correct(&create_lazy_guest()));
    let is_correct_with_bug = run_with_planted_bug(name, || is_correct(&create_lazy_guest()));
    assert!(!is_correct_with_bug, "{name} was not caught");
}

#[test]
fn read_of_a_missing_page_returns_the_installed_bytes() {
    assert_bug_is_caught("r15_missing_page_reads_as_zeros", |guest| {
        run_around_install(guest, read_page(guest, 0)) == [7; PAGE_BYTES]
    });
}

#[test]
fn partial_write_keeps_the_rest_of_a_missing_page() {
    assert_bug_is_caught("r15_partial_write_skips_load", |guest| {
        run_around_install(guest, guest.pages().write_device(Device::Memory, 0, &[9; 8])).unwrap();
        read_page(guest, 0).now_or_never().unwrap() == [[9; 8], [7; 8]].as_flattened()
    });
}

#[test]
fn late_install_keeps_a_write() {
    assert_bug_is_caught("r15_late_install_overwrites_write", |guest| {
        run_around_install(guest, guest.pages().write_device(Device::Memory, 0, &[9; PAGE_BYTES]))
            .unwrap();
        read_page(guest, 0).now_or_never() == Some([9; PAGE_BYTES])
    });
}
