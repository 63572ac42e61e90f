//! Compares the captures of a busy guest with all of its memory and disk.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use bytes::Bytes;
use rustix::process::{Signal, kill_process};
use sandplane_lifecycle::VmKey;
use sandplane_vm::{Device, MissingPages, PageSets, Vm};
use sandplane_vm_qemu::QemuSettings;

use crate::guests::{run_shell, serve_faults};
use crate::machines::QemuMachine;
use crate::support::*;
use crate::template::{GUEST_SIZE, Snapshot, get_settings, get_template, get_two_cpu_template};

test_both_modes!(
    captures_equal_the_guest_under_load => check_captures(Mode::default(), get_template().await, get_settings()),
    captures_equal_the_guest_with_two_cpus => check_captures(Mode::default(), get_two_cpu_template().await, get_settings()),
);

const GENERATION_COUNT: u64 = 3;
const RUNNING_CAPTURE_COUNT: u64 = 4;
const CAPTURE_INTERVAL: Duration = Duration::from_millis(300);

/// Two of these run at once. Each step writes one page, which then stays unchanged for a whole sweep,
/// so that no later write hides one that the dirty set has missed. The disk reads that page and writes
/// another. A process ends if a page differs from what it wrote in the previous sweep.
const LOAD: &str = r#"
import itertools, mmap, os
PAGE, PAGE_COUNT = 4096, 3072
disk = os.open(f"/load-{os.getpid()}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
stored, loaded = (memoryview(mmap.mmap(-1, PAGE * PAGE_COUNT)) for _ in range(2))
create_page = lambda step: (step + 1).to_bytes(8, "big") * (PAGE // 8)
for step in itertools.count():
    offset = step * 37 % PAGE_COUNT * PAGE
    source, target = stored[offset : offset + PAGE], loaded[offset : offset + PAGE]
    if step >= PAGE_COUNT:
        os.preadv(disk, [target], offset)
        assert source == target == create_page(step - PAGE_COUNT)
    source[:] = create_page(step)
    os.pwrite(disk, source, offset)
    os.preadv(disk, [target], offset)
    assert target == source
"#;

/// Reads the pages of a frozen guest from the files that hold them, except the `missing` ones.
async fn read_contents<const IS_LAZY: bool>(
    machine: &QemuMachine<IS_LAZY>,
    key: &VmKey,
    missing: &PageSets,
) -> Snapshot {
    let [_, qemu] = machine.find_pids().await;
    let open_qemu_file = |length| {
        let mut paths =
            fs::read_dir(format!("/proc/{qemu}/fd")).unwrap().flatten().map(|entry| entry.path());
        paths
            .find(|path| fs::metadata(path).is_ok_and(|metadata| metadata.len() == length))
            .unwrap()
    };
    let disk_path = format!("vms/{}/{}@{}/disk", key.cluster, key.session, key.vm);
    let disk_path = if IS_LAZY {
        machine.get_data_dir().join(disk_path)
    } else {
        open_qemu_file(GUEST_SIZE.disk_bytes)
    };
    let (mut contents, mut data) = (Snapshot::default(), [0; PAGE]);
    for (index, path) in [open_qemu_file(GUEST_SIZE.memory_bytes), disk_path].iter().enumerate() {
        let file = File::open(path).unwrap();
        let page_count = (file.metadata().unwrap().len() / PAGE as u64) as u32;
        for page in (0..page_count).filter(|&page| !missing[index].contains(page)) {
            file.read_exact_at(&mut data, u64::from(page) * PAGE as u64).unwrap();
            if data != [0; PAGE] {
                contents.pages[index].insert(page, Bytes::copy_from_slice(&data));
            }
        }
    }
    contents
}

fn assert_equal_contents(actual: &Snapshot, expected: &Snapshot, missing: &PageSets) {
    for (index, device) in Device::ALL.into_iter().enumerate() {
        let pages =
            (&actual.get_page_sets()[index] | &expected.get_page_sets()[index]) - &missing[index];
        let is_different =
            |page: &u32| actual.pages[index].get(page) != expected.pages[index].get(page);
        let different_pages: Vec<_> = pages.iter().filter(is_different).take(20).collect();
        assert_eq!(different_pages, [0; 0], "pages of {device:?} differ from the guest's");
    }
}

/// Adds a chain of captures of the running `vm` to `snapshot`, and one of the frozen `vm`. Each is read
/// after the guest has continued.
async fn capture_generation<const IS_LAZY: bool>(
    machine: &QemuMachine<IS_LAZY>,
    key: &VmKey,
    vm: &dyn Vm,
    snapshot: &mut Snapshot,
) {
    let start = format!("for _ in 1 2; do python3 -c '{LOAD}' >> /run/errors 2>&1 & done");
    run_shell(vm, &format!("[ -e /run/errors ] || {{ : > /run/errors; {start}; }}")).await;
    for sequence in 1..=RUNNING_CAPTURE_COUNT {
        let captured = capture(vm, sequence, (sequence > 1).then(|| sequence - 1)).await;
        tokio::time::sleep(CAPTURE_INTERVAL).await;
        snapshot.apply_capture(&*captured).await;
    }
    vm.freeze().await.unwrap();
    let captured = capture(vm, RUNNING_CAPTURE_COUNT + 1, Some(RUNNING_CAPTURE_COUNT)).await;
    let missing = match vm.get_pager() {
        Some(pager) => pager.get_missing_pages().await.unwrap().pages,
        None => PageSets::default(),
    };
    let expected = read_contents(machine, key, &missing).await;
    vm.run(PERIOD).await.unwrap();
    let status = "cat /run/errors; pgrep --count --full '^python3 -c'";
    assert_eq!(run_shell(vm, status).await, "2");
    snapshot.apply_capture(&*captured).await;
    assert_equal_contents(snapshot, &expected, &missing);
}

async fn check_captures<const IS_LAZY: bool>(
    machine: QemuMachine<IS_LAZY>,
    template: &Snapshot,
    settings: QemuSettings,
) {
    let driver = machine.open_configured_driver(&[], settings).await;
    grant_lease(&*driver, PERIOD);
    let mut snapshot = template.clone();
    for key in (1..=GENERATION_COUNT).map(create_key) {
        let (parent, vm) =
            (snapshot.clone(), driver.create_vm(&key, GUEST_SIZE.into()).await.unwrap());
        let run_guest = async {
            vm.finish_restore(parent.device_state.clone(), None).await.unwrap();
            vm.run(PERIOD).await.unwrap();
            capture_generation(&machine, &key, &*vm, &mut snapshot).await;
        };
        if let Some(pager) = vm.get_pager() {
            let missing = MissingPages { pages: parent.get_page_sets(), source: Bytes::new() };
            pager.mark_missing(missing).await.unwrap();
            serve_faults(&parent, &*pager, run_guest).await;
        } else {
            parent.write_pages(&*vm).await.unwrap();
            run_guest.await;
        }
        destroy_vm(&*driver, &key).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_captures_equal_the_guest_with_synchronous_write_protection() {
    let settings = QemuSettings { is_write_protection_synchronous: true, ..get_settings() };
    check_captures(QemuMachine::<true>::default(), get_two_cpu_template().await, settings).await;
}

/// The kernel closes a dying supervisor's descriptors before it kills QEMU.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_gets_no_zeros_for_a_missing_page_when_its_supervisor_dies() {
    let (machine, template) = (QemuMachine::<true>::default(), get_template().await);
    let driver = machine.open_qemu_driver().await;
    let vm = driver.create_vm(&create_key(1), GUEST_SIZE.into()).await.unwrap();
    let (pager, pages) = (vm.get_pager().unwrap(), template.get_page_sets());
    pager.mark_missing(MissingPages { pages, source: Bytes::new() }).await.unwrap();
    let kill_supervisor = async {
        pager.wait_for_fault(None).await.unwrap();
        let [supervisor, qemu] = machine.find_pids().await;
        let find_descriptor = |name: &str| {
            let mut paths = fs::read_dir(format!("/proc/{qemu}/fd"))
                .unwrap()
                .flatten()
                .map(|entry| entry.path());
            paths.find(|path| {
                fs::read_link(path).is_ok_and(|target| target.to_string_lossy().contains(name))
            })
        };
        assert!(
            find_descriptor("[userfaultfd]").is_some()
                && find_descriptor("/dev/userfaultfd").is_none()
        );
        let memory = File::open(find_descriptor("sandplane-memory").unwrap()).unwrap();
        let block_count = memory.metadata().unwrap().blocks();
        kill_process(supervisor, Signal::KILL).unwrap();
        wait_until(async || fs::read_link(format!("/proc/{qemu}/exe")).is_err()).await;
        assert_eq!(memory.metadata().unwrap().blocks(), block_count);
    };
    let (result, ()) =
        tokio::join!(vm.finish_restore(template.device_state.clone(), None), kill_supervisor);
    assert!(result.is_err());
}
