//! Measures the process driver. Run it with
//! `cargo test --release -p sandplane-vm-process -- --ignored --nocapture --test-threads=1 measure_`.

use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, stream};
use sandplane_lifecycle::VmSize;
use sandplane_vm::{Capture, Device, MissingPages, RoaringBitmap, VmDriver};

use crate::machines::{Machine, ProcessMachine};
use crate::support::*;

const BATCH_PAGES: u32 = 1024;
const BATCH_COUNT: u32 = 256;
const CONCURRENCY: usize = 4;

async fn measure_batches(label: &str, transfer: impl AsyncFn(u32, RoaringBitmap)) {
    let start = Instant::now();
    let transfer_batch =
        |index| transfer(index, (index * BATCH_PAGES..(index + 1) * BATCH_PAGES).collect());
    stream::iter(0..BATCH_COUNT).for_each_concurrent(CONCURRENCY, transfer_batch).await;
    let total_bytes = f64::from(BATCH_COUNT * BATCH_PAGES) * PAGE as f64;
    println!("{label}: {:.2} GB/s", total_bytes / start.elapsed().as_secs_f64() / 1e9);
}

async fn measure_reads(label: &str, captured: &dyn Capture, expected: &Bytes) {
    measure_batches(label, async |_, pages| {
        assert!(captured.read_pages(Device::Memory, &pages).await.unwrap() == expected);
    })
    .await;
}

/// Installs a working set of 24 MiB, in scattered runs of 128 KiB, into each of 40 new VMs.
async fn measure_install_batches(driver: &dyn VmDriver, batch_pages: usize) {
    let pages: Vec<u32> = (0..6144).map(|index| index / 32 * 2000 + index % 32).collect();
    let data = Bytes::from(vec![7; batch_pages * PAGE]);
    let mut install_times = Vec::new();
    for _ in 0..40 {
        let vm = driver.create_vm(&create_key(0), VmSize::DEFAULT.into()).await.unwrap();
        let pager = vm.get_pager().unwrap();
        let missing = [(0..500_000).collect(), RoaringBitmap::new()];
        pager.mark_missing(MissingPages { pages: missing, source: Bytes::new() }).await.unwrap();
        let install_batch = async |batch: &[u32]| {
            let batch = batch.iter().collect();
            pager.install_pages(Device::Memory, &batch, data.clone()).await.unwrap();
        };
        let start = Instant::now();
        stream::iter(pages.chunks(batch_pages)).for_each_concurrent(None, install_batch).await;
        install_times.push(start.elapsed());
        destroy_vm(driver, &create_key(0)).await;
    }
    install_times.sort();
    println!("install of 24 MiB in batches of {batch_pages} pages: p50 {:?}", install_times[20]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_installs() {
    let machine = ProcessMachine::default();
    let driver = machine.open_driver().await;
    for batch_pages in [16, 256, 2048] {
        measure_install_batches(&*driver, batch_pages).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_throughput() {
    let machine = ProcessMachine::default();
    let driver = machine.open_driver().await;
    let mut create_times = Vec::new();
    for index in 1..=200 {
        let start = Instant::now();
        boot_vm(&*driver, &create_key(index), VmSize::DEFAULT).await;
        create_times.push(start.elapsed());
    }
    create_times.sort();
    println!("create and run: p50 {:?}, p99 {:?}", create_times[100], create_times[198]);
    let pid = machine.find_pid(&create_key(1)).unwrap().as_raw_pid();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    println!("idle VM: {}", status.lines().find(|line| line.starts_with("RssAnon")).unwrap());

    let data = Bytes::from(vec![7; BATCH_PAGES as usize * PAGE]);
    let vm = driver.create_vm(&create_key(0), VmSize::DEFAULT.into()).await.unwrap();
    measure_batches("write_pages", async |_, pages| {
        vm.write_pages(Device::Memory, &pages, data.clone()).await.unwrap();
    })
    .await;
    vm.finish_restore(Bytes::new(), None).await.unwrap();
    vm.run(PERIOD).await.unwrap();
    let write_batch = async |index: u32, _| {
        let uri = format!("/memory?offset={}", index as usize * data.len());
        call(&*vm, "PUT", &uri, data.clone()).await.unwrap();
    };
    measure_batches("guest writes", &write_batch).await;

    let start = Instant::now();
    let captured = capture(&*vm, 1, None).await;
    println!("capture of 1 GiB: {:?}", start.elapsed());
    measure_reads("read_pages, unchanged VM", &*captured, &data).await;
    fill_memory_page(&*vm, 0, 1).await;
    measure_reads("read_pages, changed VM", &*captured, &data).await;
    measure_batches("guest writes over captured pages", &write_batch).await;

    let file = tempfile::tempfile_in(machine.root.path()).unwrap();
    measure_batches("plain pwrite to a new file", async |index, _| {
        let offset = u64::from(index) * data.len() as u64;
        std::os::unix::fs::FileExt::write_all_at(&file, &data, offset).unwrap();
    })
    .await;
}
