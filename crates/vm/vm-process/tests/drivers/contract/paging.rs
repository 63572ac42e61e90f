//! Missing pages, page faults and access tracking.

use std::sync::Arc;

use bytes::Bytes;
use sandplane_vm::{
    AccessedPages, Device, MissingPages, PageFault, PageSets, Pager, RoaringBitmap, Vm, VmDriver,
    VmError,
};
use tokio::task::JoinHandle;

use crate::machines::Machine;
use crate::support::*;

test_both_drivers!(
    read_waits_for_each_missing_page,
    only_a_partial_write_waits,
    blocked_vm_can_be_frozen_and_captured,
    restarted_agent_continues_loading,
    failed_install_leaves_pages_missing,
    failed_write_leaves_a_page_missing,
    install_ignores_a_page_that_was_never_missing,
    restore_that_starts_over_keeps_no_earlier_install,
    writes_win_against_concurrent_installs,
    exit_ends_the_wait_for_a_fault,
    capture_survives_an_install_and_a_crash,
    concurrent_large_installs_write_each_page_at_its_index,
    accessed_pages_separate_the_first_answer,
);

const SOURCE: Bytes = Bytes::from_static(b"source");

fn create_memory_set<const N: usize>(pages: [u32; N]) -> PageSets {
    [pages.into(), RoaringBitmap::new()]
}

fn create_fault(page: u32) -> PageFault {
    PageFault { device: Device::Memory, page }
}

/// Returns the running VM `create_key(1)`, restored from snapshot 1 with memory `pages` missing.
async fn start_lazy_vm<M: Machine, const N: usize>(
    pages: [u32; N],
) -> (M, Arc<dyn VmDriver>, Arc<dyn Vm>, Arc<dyn Pager>) {
    start_vm_with_missing_pages(create_memory_set(pages)).await
}

async fn start_vm_with_missing_pages<M: Machine>(
    pages: PageSets,
) -> (M, Arc<dyn VmDriver>, Arc<dyn Vm>, Arc<dyn Pager>) {
    let machine = M::default();
    let driver = machine.open_driver().await;
    grant_lease(&*driver, PERIOD);
    let vm = driver.create_vm(&create_key(1), SMALL.into()).await.unwrap();
    let pager = vm.get_pager().unwrap();
    let missing = MissingPages { pages, source: SOURCE };
    pager.mark_missing(missing).await.unwrap();
    vm.finish_restore(Bytes::new(), Some(create_snapshot_id(1))).await.unwrap();
    vm.run(PERIOD).await.unwrap();
    (machine, driver, vm, pager)
}

/// Installs memory `pages`, each filled with its own index.
async fn install<const N: usize>(pager: &dyn Pager, pages: [u32; N]) -> Result<(), VmError> {
    let data = create_pages(pages.map(|page| page as u8));
    pager.install_pages(Device::Memory, &pages.into(), data.into()).await
}

fn spawn_call(
    vm: &Arc<dyn Vm>,
    method: &'static str,
    uri: String,
    body: Vec<u8>,
) -> JoinHandle<Result<Bytes, VmError>> {
    let vm = vm.clone();
    tokio::spawn(async move { call(&*vm, method, &uri, body).await })
}

fn spawn_read(vm: &Arc<dyn Vm>, page_count: usize) -> JoinHandle<Result<Bytes, VmError>> {
    spawn_call(vm, "GET", format!("/memory?offset=0&length={}", page_count * PAGE), Vec::new())
}

fn create_pages<const N: usize>(fill_bytes: [u8; N]) -> Vec<u8> {
    fill_bytes.map(|byte| vec![byte; PAGE]).concat()
}

async fn read_waits_for_each_missing_page<M: Machine>() {
    let (_machine, _driver, vm, pager) = start_lazy_vm::<M, 3>([1, 3, 9]).await;
    let read = spawn_read(&vm, 4);
    assert_eq!(pager.wait_for_fault(None).await, Ok(create_fault(1)));
    assert_eq!(pager.wait_for_fault(None).await, Ok(create_fault(1)));
    let (next_fault, installed) =
        tokio::join!(pager.wait_for_fault(Some(create_fault(1))), install(&*pager, [1]));
    assert_eq!((next_fault, installed), (Ok(create_fault(3)), Ok(())));
    install(&*pager, [2, 3]).await.unwrap();
    assert!(read.await.unwrap().unwrap() == create_pages([0, 1, 0, 3]));
    assert_eq!(pager.get_missing_pages().await.unwrap().pages, create_memory_set([9]));
    assert_failed(pager.mark_missing(MissingPages::default()).await, "has run");
}

async fn only_a_partial_write_waits<M: Machine>() {
    let (_machine, _driver, vm, pager) = start_lazy_vm::<M, 5>([1, 2, 3, 4, 5]).await;
    fill_memory_page(&*vm, 4, 40).await;
    let uri = format!("/memory?offset={}", 2 * PAGE - 1);
    let write = spawn_call(&vm, "PUT", uri, vec![20; PAGE + 2]);
    for page in [1, 3] {
        assert_eq!(pager.wait_for_fault(None).await, Ok(create_fault(page)));
        install(&*pager, [page]).await.unwrap();
    }
    write.await.unwrap().unwrap();
    install(&*pager, [1, 2, 3, 4, 5]).await.unwrap();
    let mut expected = create_pages([0, 1, 2, 3, 40, 5]);
    expected[2 * PAGE - 1..][..PAGE + 2].fill(20);
    assert!(read_memory(&*vm, 6 * PAGE).await == expected);
}

async fn blocked_vm_can_be_frozen_and_captured<M: Machine>() {
    let (_machine, _driver, vm, pager) = start_lazy_vm::<M, 3>([1, 2, 3]).await;
    let (base, untracked) = (Some(create_snapshot_id(1)), Some(create_snapshot_id(9)));
    fill_memory_page(&*vm, 2, 20).await;
    let write = spawn_call(&vm, "PUT", format!("/memory?offset={PAGE}"), vec![10]);
    pager.wait_for_fault(None).await.unwrap();
    assert_eq!(vm.count_dirty_pages(base).await, Ok(Some(1)));
    assert_eq!(vm.count_dirty_pages(untracked).await, Ok(Some(3)));
    assert_eq!(summarize(&*capture(&*vm, 2, Some(1)).await), (true, vec![2]));
    vm.freeze().await.unwrap();
    assert_eq!(write.await.unwrap(), Err(VmError::Frozen));

    let partial = vm.capture(create_snapshot_id(8), Some(create_snapshot_id(2)), true).await;
    assert_eq!(summarize(&*partial.unwrap()), (true, vec![2]), "page 2 is clean and present");

    let incremental = capture(&*vm, 3, Some(1)).await;
    let error = vm.capture(create_snapshot_id(4), untracked, false).await.err().unwrap();
    assert_eq!(error, VmError::MissingPages { page_count: 2 });
    install(&*pager, [1, 2, 3]).await.unwrap();
    assert!(read_captured(&*incremental, Device::Memory).await.unwrap() == create_pages([20]));
    assert_eq!(summarize(&*capture(&*vm, 4, Some(3)).await), (true, vec![]));
    let full = vm.capture(create_snapshot_id(5), base, true).await.unwrap();
    assert!(read_captured(&*full, Device::Memory).await.unwrap() == create_pages([1, 20, 3]));
}

async fn restarted_agent_continues_loading<M: Machine>() {
    let (machine, _driver, vm, old_pager) = start_lazy_vm::<M, 2>([1, 2]).await;
    install(&*old_pager, [1]).await.unwrap();
    let read = spawn_read(&vm, 3);
    old_pager.wait_for_fault(None).await.unwrap();

    let driver = machine.open_driver().await;
    let pager = adopt_vm(&*driver, &create_key(1)).await.get_pager().unwrap();
    let expected = MissingPages { pages: create_memory_set([2]), source: SOURCE };
    assert_eq!(pager.get_missing_pages().await, Ok(expected));
    assert_eq!(pager.wait_for_fault(None).await, Ok(create_fault(2)));
    assert_failed(install(&*old_pager, [2]).await, "a later driver instance");
    install(&*pager, [2]).await.unwrap();
    assert!(read.await.unwrap().unwrap() == create_pages([0, 1, 2]));
}

async fn failed_install_leaves_pages_missing<M: Machine>() {
    let missing_pages: PageSets = [[20, 21].into(), [20, 21].into()];
    let (machine, _driver, vm, pager) =
        start_vm_with_missing_pages::<M>(missing_pages.clone()).await;
    assert_failed(install(&*pager, [20, 256]).await, "page 256 is outside");
    let truncated = pager.install_pages(Device::Memory, &[20].into(), vec![1].into()).await;
    assert_failed(truncated, "data has 1 bytes");
    let install_disk =
        || pager.install_pages(Device::Disk, &missing_pages[1], create_pages([20, 21]).into());
    machine.set_disk_full(&create_key(1), true);
    assert_failed(install_disk().await, "cannot install pages");
    machine.set_disk_full(&create_key(1), false);
    assert_eq!(pager.get_missing_pages().await.unwrap().pages, missing_pages);
    tokio::try_join!(install(&*pager, [20, 21]), install_disk()).unwrap();
    assert!(read_memory(&*vm, 22 * PAGE).await[20 * PAGE..] == create_pages([20, 21]));
    let disk = call(&*vm, "GET", "/disk?offset=81920&length=8192", ()).await.unwrap();
    assert!(disk == create_pages([20, 21]));
}

/// The write fails beyond the first 64 KiB, or at the first page that needs space.
async fn failed_write_leaves_a_page_missing<M: Machine>() {
    let (machine, _driver, vm, pager) = start_lazy_vm::<M, 3>([14, 15, 17]).await;
    install(&*pager, [14, 17]).await.unwrap();
    machine.set_disk_full(&create_key(1), true);
    let write = create_request("PUT", "/memory?offset=57344", vec![9; 4 * PAGE]);
    assert_eq!(send(&*vm, write).await.unwrap().0, 503);
    machine.set_disk_full(&create_key(1), false);
    assert_eq!(pager.get_missing_pages().await.unwrap().pages, create_memory_set([15]));
    install(&*pager, [15]).await.unwrap();
    assert!(read_memory(&*vm, 18 * PAGE).await[14 * PAGE..] == create_pages([14, 15, 0, 17]));
}

async fn install_ignores_a_page_that_was_never_missing<M: Machine>() {
    let (_machine, _driver, vm, pager) = start_lazy_vm::<M, 1>([2]).await;
    install(&*pager, [1, 2, 3]).await.unwrap();
    assert!(read_memory(&*vm, 4 * PAGE).await == create_pages([0, 0, 2, 0]));
}

/// An earlier agent's install is refused, or changes no page, although its VM has not run.
async fn restore_that_starts_over_keeps_no_earlier_install<M: Machine>() {
    let machine = M::default();
    let start_restore = async |pages| {
        let driver = machine.open_driver().await;
        let vm = driver.create_vm(&create_key(1), SMALL.into()).await.unwrap();
        let pager = vm.get_pager().unwrap();
        pager.mark_missing(MissingPages { pages, source: SOURCE }).await.unwrap();
        (driver, vm, pager)
    };
    let install_old = async |pager: &dyn Pager, pages: RoaringBitmap| {
        pager
            .install_pages(Device::Memory, &pages, vec![9; pages.len() as usize * PAGE].into())
            .await
    };
    let (_old_driver, _, old_pager) = start_restore(create_memory_set([1, 2, 3])).await;
    install_old(&*old_pager, [1].into()).await.unwrap();
    let (driver, vm, pager) = start_restore(create_memory_set([1, 2])).await;
    assert_failed(install_old(&*old_pager, [2, 3].into()).await, "a later driver instance");
    install(&*pager, [1, 2]).await.unwrap();
    grant_lease(&*driver, PERIOD);
    vm.finish_restore(Bytes::new(), None).await.unwrap();
    vm.run(PERIOD).await.unwrap();
    assert!(read_memory(&*vm, 4 * PAGE).await == create_pages([0, 1, 2, 0]));
}

async fn writes_win_against_concurrent_installs<M: Machine>() {
    let pages: [u32; 256] = std::array::from_fn(|index| index as u32);
    for _ in 0..10 {
        let (_machine, _driver, vm, pager) = start_lazy_vm::<M, 256>(pages).await;
        let write = |page| fill_memory_page(&*vm, page, 0xff);
        let writes = futures::future::join_all((1..256).step_by(2).map(write));
        let late_install = async {
            fill_memory_page(&*vm, 255, 0xff).await;
            install(&*pager, pages).await.unwrap();
        };
        tokio::join!(writes, late_install);
        let expected = pages.map(|page| if page % 2 == 1 { 0xff } else { page as u8 });
        assert!(read_memory(&*vm, 256 * PAGE).await == create_pages(expected));
    }
}

async fn concurrent_large_installs_write_each_page_at_its_index<M: Machine>() {
    let pages: [u32; 200] = std::array::from_fn(|index| index as u32);
    let (_machine, _driver, vm, pager) = start_lazy_vm::<M, 200>(pages).await;
    let [even, odd] = [0, 1].map(|parity| std::array::from_fn(|index| pages[2 * index + parity]));
    tokio::try_join!(install::<100>(&*pager, even), install::<100>(&*pager, odd)).unwrap();
    assert!(read_memory(&*vm, 200 * PAGE).await == create_pages(pages.map(|page| page as u8)));
}

async fn exit_ends_the_wait_for_a_fault<M: Machine>() {
    let (machine, _driver, vm, pager) = start_lazy_vm::<M, 1>([1]).await;
    let crash = async {
        machine.crash_vm(&create_key(1));
        vm.wait_for_exit().await;
    };
    assert!(tokio::join!(pager.wait_for_fault(None), crash).0.is_err());
    assert_eq!(pager.wait_for_fault(None).await, Err(VmError::Exited));
    assert_eq!(install(&*pager, [1]).await, Err(VmError::Exited));
}

async fn accessed_pages_separate_the_first_answer<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    fill_memory_page(&*vm, 7, 1).await;
    read_memory(&*vm, PAGE + 1).await;
    read_memory(&*vm, 3 * PAGE).await;
    let expected = AccessedPages {
        first_answer: create_memory_set([0, 1]),
        read: create_memory_set([0, 1, 2]),
        written: create_memory_set([7]),
    };
    assert_eq!(vm.take_accessed_pages().await, Ok(expected));
    read_memory(&*vm, 1).await;
    let expected = AccessedPages { read: create_memory_set([0]), ..AccessedPages::default() };
    assert_eq!(vm.take_accessed_pages().await, Ok(expected));
}

async fn capture_survives_an_install_and_a_crash<M: Machine>() {
    let (machine, _driver, vm, pager) = start_lazy_vm::<M, 1>([1]).await;
    fill_memory_page(&*vm, 0, 7).await;
    vm.freeze().await.unwrap();
    let captured = capture(&*vm, 2, Some(1)).await;
    install(&*pager, [1]).await.unwrap();
    machine.crash_vm(&create_key(1));
    vm.wait_for_exit().await;
    assert_eq!(read_captured(&*captured, Device::Memory).await, Ok(vec![7; PAGE].into()));
}
