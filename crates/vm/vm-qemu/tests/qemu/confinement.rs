//! What a QEMU process can read.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::io::{FdFlags, fcntl_setfd};
use sandplane_vm_qemu::{QemuSettings, build_template};
use tempfile::TempDir;

use crate::guests::run_shell;
use crate::machines::QemuMachine;
use crate::support::create_key;
use crate::template::{create_inputs, get_settings, get_template};

test_both_modes!(
    qemu_reads_no_file_of_its_host => check_file_access(Mode::default(), true, "allowed"),
    unconfined_qemu_reads_the_files_of_its_host =>
        check_file_access(Mode::default(), false, "allowed secret secret"),
);

/// Returns settings whose program is in `directory`, runs the shell `commands` and executes QEMU.
fn create_wrapper(directory: &Path, commands: &str) -> QemuSettings {
    let (program, settings) = (directory.join("wrapper"), get_settings());
    let script = format!("#!/bin/bash\n{commands}\nexec '{}' \"$@\"\n", settings.program.display());
    // A file that this process had written could still be open in a child of another test.
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", r#"printf %s "$1" > "$0""#]).arg(&program).arg(script);
    assert!(shell.status().unwrap().success());
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    QemuSettings { program, ..settings }
}

/// The wrapper reads one file by its path and through this process's `/proc` entry, and puts what it
/// has read into QEMU's environment.
async fn check_file_access<const IS_LAZY: bool>(
    machine: QemuMachine<IS_LAZY>,
    is_confined: bool,
    expected_contents: &str,
) {
    let directory = TempDir::new().unwrap();
    let [allowed_path, secret_path] = ["allowed", "secret"].map(|name| {
        fs::write(directory.path().join(name), format!("{name}\n")).unwrap();
        directory.path().join(name)
    });
    let secret = File::open(&secret_path).unwrap();
    let (pid, descriptor) = (std::process::id(), secret.as_raw_fd());
    let paths = format!("{allowed_path:?} {secret_path:?} /proc/{pid}/fd/{descriptor}");
    let commands = format!(r#"export CONTENTS="$(echo $(cat {paths} 2> /dev/null))""#);
    let readable_paths = vec![allowed_path, get_settings().program.parent().unwrap().into()];
    let settings = create_wrapper(directory.path(), &commands);
    let settings = QemuSettings { is_confined, readable_paths, ..settings };
    let driver = machine.open_configured_driver(&[], settings).await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    assert_eq!(run_shell(&*vm, "echo guest").await, "guest");

    let qemu_pid = machine.find_pids().await[1];
    let environment = fs::read_to_string(format!("/proc/{qemu_pid}/environ")).unwrap();
    let contents = environment.split('\0').find_map(|it| it.strip_prefix("CONTENTS="));
    assert_eq!(contents, Some(expected_contents));
    let status = fs::read_to_string(format!("/proc/{qemu_pid}/status")).unwrap();
    let capabilities = status.lines().find_map(|it| it.strip_prefix("CapPrm:\t")).unwrap();
    let dac_override = 1 << 1;
    assert!(!is_confined || u64::from_str_radix(capabilities, 16).unwrap() & !dac_override == 0);
}

#[tokio::test]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn qemu_of_a_build_gets_no_other_file_and_the_error_names_the_flag() {
    let (inputs, directory) = create_inputs();
    let path = directory.path().join("needed");
    fs::write(&path, "").unwrap();
    let file = File::open(&path).unwrap();
    fcntl_setfd(&file, FdFlags::empty()).unwrap();
    let commands = format!("cat <&{}; cat {path:?} || exit", file.as_raw_fd());
    let settings = create_wrapper(directory.path(), &commands);
    let error = build_template(settings, &inputs, drop).await.err().unwrap().to_string();
    let expected_texts =
        ["--qemu-readable-path", "Bad file descriptor", "needed: Permission denied"];
    assert!(expected_texts.iter().all(|text| error.contains(text)), "{error}");
}
