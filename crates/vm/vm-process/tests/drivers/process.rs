//! What only the process driver does.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use futures::FutureExt;
use rustix::process::{Pid, Signal, kill_process_group};
use sandplane_lifecycle::VmSize;
use sandplane_protocol::guest::ByteRange;
use sandplane_vm::{Device, StorageNeeds, Vm, VmDriver, VmError};
use sandplane_vm_process::{ProcessDriver, require_adoptable_vms, terminate_all_vms};

use crate::machines::{Machine, ProcessMachine, create_driver_config, get_test_arguments};
use crate::support::*;

const DATA_DIR_VARIABLE: &str = "SANDPLANE_TEST_DATA_DIR";

/// An agent that starts a VM, reports that, and waits to be killed.
#[tokio::test]
#[ignore = "vm_survives_its_agent_and_inherits_nothing runs this in a child process"]
async fn run_as_agent() {
    let Some(data_dir) = std::env::var_os(DATA_DIR_VARIABLE) else { return };
    // `dup` clears `FD_CLOEXEC`.
    let _inheritable = rustix::io::dup(fs::File::open("/dev/zero").unwrap()).unwrap();
    let driver = ProcessDriver::open(create_driver_config(data_dir.as_ref())).await.unwrap();
    let vm = boot_vm(&driver, &create_key(1), SMALL).await;
    fill_memory_page(&*vm, 1, 1).await;
    let _uploading = capture(&*vm, 1, None).await;
    fill_memory_page(&*vm, 2, 2).await;
    println!("\nready");
    vm.wait_for_exit().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vm_refuses_an_agent_of_an_earlier_release() {
    let machine = ProcessMachine::default();
    let mut config = create_driver_config(&machine.data_dir);
    // Those agents start a VM without this variable.
    let program = std::mem::replace(&mut config.program, "/usr/bin/env".into());
    let arguments = ["--unset=VM_AGENT_REVISION".into(), program.into_os_string()];
    config.leading_arguments.splice(..0, arguments);
    let driver = ProcessDriver::open(config).await.unwrap();
    let error = driver.create_vm(&create_key(1), SMALL.into()).await.err().unwrap();
    assert!(error.to_string().contains("restart the agent"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vm_survives_its_agent_and_inherits_nothing() {
    let machine = ProcessMachine::default();
    let mut agent = Command::new(std::env::current_exe().unwrap())
        .args(get_test_arguments("process::run_as_agent"))
        .env(DATA_DIR_VARIABLE, &machine.data_dir)
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()
        .unwrap();
    let mut output = BufReader::new(agent.stdout.take().unwrap()).lines();
    let is_ready = output.any(|line| line.unwrap() == "ready");
    kill_process_group(Pid::from_child(&agent), Signal::KILL).unwrap();
    agent.wait().unwrap();
    assert!(is_ready);
    assert_eq!(output.count(), 0, "the VM does not hold the agent's standard output open");

    let pid = machine.find_pid(&create_key(1)).unwrap().as_raw_pid();
    assert_eq!(
        fs::read(format!("/proc/{pid}/environ")).unwrap(),
        b"MIMALLOC_ALLOW_THP=0\0VM_AGENT_REVISION=3\0"
    );
    for entry in fs::read_dir(format!("/proc/{pid}/fd")).unwrap() {
        assert_ne!(fs::read_link(entry.unwrap().path()).ok(), Some("/dev/zero".into()));
    }
    let driver = machine.open_driver().await;
    let vm = adopt_vm(&*driver, &create_key(1)).await;
    assert_eq!(get_write_sequence(&*vm).await, Ok(2));
    assert_eq!(summarize(&*capture(&*vm, 2, Some(1)).await), (true, vec![2]));
    destroy_vm(&*driver, &create_key(1)).await;
    assert_eq!(machine.find_pid(&create_key(1)), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_are_sparse_and_private_and_destroy_leaves_nothing() {
    let (machine, key) = (ProcessMachine::default(), create_key(1));
    let driver = machine.open_driver().await;
    let vm = boot_vm(&*driver, &key, VmSize::DEFAULT).await;
    call(&*vm, "PUT", "/disk?offset=10737418239", "x").await.unwrap();
    let directory = machine.get_vm_directory(&key);
    let metadata = fs::metadata(directory.join("disk")).unwrap();
    assert_eq!((metadata.len(), metadata.mode() & 0o077), (10 << 30, 0));
    assert!(metadata.blocks() * 512 <= 4 << 20);
    assert!(!directory.join("memory").exists(), "memory must not wait for the disk");
    let pid = machine.find_pid(&key).unwrap().as_raw_pid();
    let is_memory = |path: &std::path::PathBuf| {
        fs::read_link(path).is_ok_and(|it| it.to_string_lossy().contains("sandplane-memory"))
    };
    let mut descriptors =
        fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten().map(|it| it.path());
    let metadata = fs::metadata(descriptors.find(is_memory).unwrap()).unwrap();
    assert_eq!(metadata.len(), 2 << 30);
    assert!(metadata.blocks() * 512 <= 4 << 20);
    destroy_vm(&*driver, &key).await;
    assert!(!directory.exists());
    assert!(!Path::new(&format!("/proc/{pid}")).exists(), "the process is a zombie");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn destroy_succeeds_although_the_files_are_removed_only_later() {
    let ((machine, driver, _vm), key) = (start_machine::<ProcessMachine>().await, create_key(1));
    let (directory, moved) = (machine.get_vm_directory(&key), machine.root.path().join("moved"));
    // The removal of a file as a directory fails for root too.
    fs::rename(&directory, &moved).unwrap();
    fs::write(&directory, "").unwrap();
    assert!(destroy_vm(&*driver, &key).await);
    fs::remove_file(&directory).unwrap();
    fs::rename(moved, &directory).unwrap();
    wait_until(async || !directory.exists()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn agent_record_of_another_scope_proves_no_exit_and_shows_a_reboot() {
    let ((machine, driver, _vm), agent) =
        (start_machine::<ProcessMachine>().await, create_agent_key(1));
    driver.record_agent(&agent).await.unwrap();
    let path = machine.data_dir.join("agents.json");
    let record = fs::read_to_string(&path).unwrap();
    let has_machine_id = !record.contains(r#""machine_id":"""#);
    for (fields, is_reboot) in [
        (&[][..], false),
        (&["boot_id"], has_machine_id),
        (&["boot_id", "machine_id"], false),
        (&["pid_namespace"], false),
        (&["network_namespace"], false),
        (&["tag"], false),
    ] {
        let change_field = |record: String, field: &&str| {
            record.replace(&format!(r#""{field}":""#), &format!(r#""{field}":"other"#))
        };
        fs::write(&path, fields.iter().fold(record.clone(), change_field)).unwrap();
        let key = create_key(2);
        assert_eq!(driver.verify_exit(&key, &agent).await, fields.is_empty(), "{fields:?}");
        assert_eq!(driver.has_rebooted_since(&key, Some(&agent)).await, is_reboot, "{fields:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn crashed_vm_is_reaped_without_a_waiter() {
    let (machine, _, _) = start_machine::<ProcessMachine>().await;
    let pid = machine.find_pid(&create_key(1)).unwrap().as_raw_pid();
    machine.crash_vm(&create_key(1));
    wait_until(async || !Path::new(&format!("/proc/{pid}")).exists()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopped_vm_blocks_nothing_else() {
    let (machine, _, vm) = start_machine::<ProcessMachine>().await;
    fill_memory_page(&*vm, 0, 1).await;
    let captured = capture(&*vm, 1, None).await;
    let pid = machine.find_pid(&create_key(1)).unwrap().as_raw_pid();
    machine.signal_vm(&create_key(1), Signal::STOP);
    let status_path = format!("/proc/{pid}/status");
    wait_until(async || fs::read_to_string(&status_path).unwrap().contains("(stopped)")).await;
    assert_eq!(read_captured(&*captured, Device::Memory).await.unwrap(), vec![1; PAGE]);

    machine.erase_disk();
    let driver = machine.open_driver().await;
    let adopted = adopt_vm(&*driver, &create_key(1)).await;
    let mut freezing = adopted.freeze();
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut freezing).await.is_err());
    let other = boot_vm(&*driver, &create_key(2), SMALL).await;
    assert_eq!(get_write_sequence(&*other).await, Ok(0));
    assert_eq!(driver.list_vms().await.unwrap(), [1, 2].map(create_key));
    assert!(adopted.wait_for_exit().now_or_never().is_none());
    destroy_vm(&*driver, &create_key(1)).await;
    assert_eq!(freezing.await, Err(VmError::Exited));
}

/// Copies like `cp -r`: existing files are overwritten in place.
fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap() {
        let entry = entry.unwrap();
        let target = destination.join(entry.file_name());
        if entry.file_type().unwrap().is_dir() {
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn older_copy_of_the_data_directory_is_never_read() {
    let (machine, driver, vm) = start_machine::<ProcessMachine>().await;
    let (key, copy) = (create_key(1), machine.root.path().join("copy"));
    fill_memory_page(&*vm, 0, 1).await;
    copy_directory(&machine.data_dir, &copy);
    // The copy now describes an ended process of a VM that is alive.
    destroy_vm(&*driver, &key).await;
    fill_memory_page(&*boot_vm(&*driver, &key, SMALL).await, 0, 2).await;
    machine.erase_disk();
    fs::rename(copy, &machine.data_dir).unwrap();

    let vm = adopt_vm(&*machine.open_driver().await, &key).await;
    assert_eq!(read_memory(&*vm, PAGE).await, vec![2; PAGE]);
    let captured = capture(&*vm, 1, None).await;
    assert_eq!(read_captured(&*captured, Device::Memory).await.unwrap(), vec![2; PAGE]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vm_exits_if_its_files_are_overwritten_in_place() {
    let (machine, driver, serving) = start_machine::<ProcessMachine>().await;
    let uploading = boot_vm(&*driver, &create_key(2), SMALL).await;
    let copy = machine.root.path().join("copy");
    copy_directory(&machine.data_dir, &copy);
    for vm in [&serving, &uploading] {
        call(&**vm, "PUT", "/disk?offset=0", "x").await.unwrap();
    }
    let captured = capture(&*uploading, 1, None).await;
    copy_directory(&copy, &machine.data_dir);
    assert_eq!(call(&*serving, "GET", "/disk?offset=0&length=1", ()).await, Err(VmError::Exited));
    assert_eq!(read_captured(&*captured, Device::Disk).await, Err(VmError::Exited));
    let reason = machine.open_driver().await.read_exit_reason(&create_key(1)).await;
    assert!(reason.unwrap().contains("another process has changed the file"));
}

/// Changes a page without a trace in the file's metadata, as the loss of a writeback does.
fn replace_page(path: &Path, page: usize, byte: u8) {
    let file = fs::File::options().write(true).open(path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&[byte; PAGE], (page * PAGE) as u64).unwrap();
    file.set_modified(modified).unwrap();
}

/// Tells `vm` that an agent serves its needs, and returns them.
async fn announce_agent(vm: &dyn Vm) -> StorageNeeds {
    let unknown = StorageNeeds { space_request_count: 1, ..StorageNeeds::default() };
    vm.wait_for_storage_needs(&unknown).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_page_is_repaired_only_with_the_bytes_that_were_written() {
    let (machine, _driver, vm) = start_machine::<ProcessMachine>().await;
    call(&*vm, "PUT", "/disk?offset=0", vec![2; 3 * PAGE]).await.unwrap();
    let no_needs = announce_agent(&*vm).await;
    for (offered_byte, expected) in [(2, Ok(vec![2; 2].into())), (3, Err(VmError::Exited))] {
        replace_page(&machine.get_vm_directory(&create_key(1)).join("disk"), 1, 0);
        let repair = async {
            let needs =
                tokio::time::timeout(Duration::from_secs(60), vm.wait_for_storage_needs(&no_needs));
            let [_, pages] = needs.await.expect("the VM reports no lost page").lost_pages;
            assert_eq!(pages, [1].into());
            vm.repair_pages(Device::Disk, &pages, vec![offered_byte; PAGE].into()).await
        };
        let (read, repair) =
            tokio::join!(call(&*vm, "GET", "/disk?offset=4095&length=2", ()), repair);
        assert_eq!(repair, expected.clone().map(drop));
        assert_eq!(read, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_read_of_a_capture_reports_all_of_its_lost_pages() {
    let (machine, _driver, vm) = start_machine::<ProcessMachine>().await;
    let (no_needs, lost_pages) = (announce_agent(&*vm).await, [0, 2, 140, 142]);
    for page in (0..150).step_by(2) {
        call(&*vm, "PUT", &format!("/disk?offset={}", page * PAGE), "x").await.unwrap();
    }
    let captured = capture(&*vm, 1, None).await;
    for page in lost_pages {
        replace_page(&machine.get_vm_directory(&create_key(1)).join("disk"), page as usize, 0);
    }
    assert!(matches!(read_captured(&*captured, Device::Disk).await, Err(VmError::Failed(_))));
    let [_, pages] = vm.wait_for_storage_needs(&no_needs).await.lost_pages;
    assert_eq!(pages, lost_pages.into());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_preserved_page_fails_only_its_capture() {
    let (machine, _driver, vm) = start_machine::<ProcessMachine>().await;
    announce_agent(&*vm).await;
    call(&*vm, "PUT", "/disk?offset=0", "old").await.unwrap();
    let captured = capture(&*vm, 1, None).await;
    call(&*vm, "PUT", "/disk?offset=0", "new").await.unwrap();
    // The preserved pages are in files without a name.
    let directory = machine.get_vm_directory(&create_key(1));
    let pid = machine.find_pid(&create_key(1)).unwrap().as_raw_pid();
    for entry in fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten() {
        let target = fs::read_link(entry.path()).unwrap_or_default();
        if target.starts_with(&directory) && target.to_string_lossy().ends_with("(deleted)") {
            replace_page(&entry.path(), 0, 0);
        }
    }
    assert!(matches!(read_captured(&*captured, Device::Disk).await, Err(VmError::Failed(_))));
    let recaptured = capture(&*vm, 2, None).await;
    assert!(read_captured(&*recaptured, Device::Disk).await.unwrap().starts_with(b"new"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn page_that_the_disk_has_lost_is_neither_served_nor_captured() {
    let machine = ProcessMachine::default();
    let driver = machine.open_driver().await;
    for (index, access) in (1..).zip(["read", "partial write", "capture", "preserved capture"]) {
        let vm = boot_vm(&*driver, &create_key(index), SMALL).await;
        call(&*vm, "PUT", "/disk?offset=0", vec![2; 3 * PAGE]).await.unwrap();
        let captured = capture(&*vm, 1, None).await;
        if access == "preserved capture" {
            call(&*vm, "PUT", "/disk?offset=0", "x").await.unwrap();
        }
        let stale_byte = index as u8 % 2;
        replace_page(&machine.get_vm_directory(&create_key(index)).join("disk"), 1, stale_byte);
        let result = match access {
            "read" => call(&*vm, "GET", "/disk?offset=4100&length=1", ()).await,
            "partial write" => call(&*vm, "PUT", "/disk?offset=4100", "x").await,
            _ => read_captured(&*captured, Device::Disk).await,
        };
        assert_eq!(result.map(drop), Err(VmError::Exited), "{access}");
        let reason = driver.read_exit_reason(&create_key(index)).await.unwrap();
        assert!(reason.contains("Disk file: the page at offset 4096 differs"), "{reason}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn changed_modification_time_loses_nothing() {
    let (machine, _driver, vm) = start_machine::<ProcessMachine>().await;
    call(&*vm, "PUT", "/disk?offset=0", vec![1; PAGE]).await.unwrap();
    let captured = capture(&*vm, 1, None).await;
    let file = fs::File::open(machine.get_vm_directory(&create_key(1)).join("disk")).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(call(&*vm, "GET", "/disk?offset=0&length=1", ()).await, Ok(vec![1].into()));
    machine.crash_vm(&create_key(1));
    vm.wait_for_exit().await;
    assert_eq!(read_captured(&*captured, Device::Disk).await.unwrap(), vec![1; PAGE]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vms_belong_to_one_data_directory() {
    let (machine, _, vm) = start_machine::<ProcessMachine>().await;
    let other_machine = ProcessMachine::default();
    copy_directory(&machine.data_dir, &other_machine.data_dir);
    let other_driver = other_machine.open_driver().await;
    assert_eq!(describe_lookup(&*other_driver, &create_key(1)).await, "unknown");
    assert_eq!(other_driver.list_vms().await.unwrap(), [create_key(1)]);
    assert!(!destroy_vm(&*other_driver, &create_key(1)).await);
    terminate_all_vms(&other_machine.data_dir).await.unwrap();
    assert_eq!(get_write_sequence(&*vm).await, Ok(0));

    let link = machine.root.path().join("link");
    std::os::unix::fs::symlink(&machine.data_dir, &link).unwrap();
    terminate_all_vms(&link).await.unwrap();
    assert_eq!(get_write_sequence(&*vm).await, Err(VmError::Exited));
    assert!(!machine.get_vm_directory(&create_key(1)).join("disk").exists());
    assert_eq!(describe_lookup(&*machine.open_driver().await, &create_key(1)).await, "exited");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn moved_data_directory_is_refused_while_its_vm_is_alive() {
    let (machine, _driver, vm) = start_machine::<ProcessMachine>().await;
    require_adoptable_vms(&machine.data_dir).await.unwrap();
    let new_path = machine.root.path().join("moved");
    fs::rename(&machine.data_dir, &new_path).unwrap();
    assert_failed(require_adoptable_vms(&new_path).await, "another data directory path");
    machine.crash_vm(&create_key(1));
    vm.wait_for_exit().await;
    require_adoptable_vms(&new_path).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn background_writes_reach_the_file_without_requests() {
    let (machine, _driver, vm) = start_machine::<ProcessMachine>().await;
    let range = ByteRange { device: Device::Disk, offset: 0, length: PAGE as u64 };
    set_background_writes(&*vm, range, 1 << 20).await;
    let path = machine.get_vm_directory(&create_key(1)).join("disk");
    wait_until(async || fs::read(&path).unwrap()[..PAGE] != [0; PAGE]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_start_names_its_cause() {
    let machine = ProcessMachine::default();
    let mut config = create_driver_config(&machine.data_dir);
    config.program = machine.root.path().join("missing-program");
    let driver = ProcessDriver::open(config).await.unwrap();
    assert_failed(driver.create_vm(&create_key(1), SMALL.into()).await, "missing-program");
    destroy_vm(&driver, &create_key(1)).await;
    assert_eq!(driver.list_vms().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn exit_reason_names_the_signal() {
    let (machine, driver, vm) = start_machine::<ProcessMachine>().await;
    assert_eq!(driver.read_exit_reason(&create_key(1)).await, None);
    machine.crash_vm(&create_key(1));
    vm.wait_for_exit().await;
    let reason = driver.read_exit_reason(&create_key(1)).await;
    assert_eq!(reason.as_deref(), Some("the VM's process was killed by signal 9"));
}
