//! Finding, watching and killing VM processes.

use std::fs;
use std::io;
use std::os::fd::{AsFd, OwnedFd};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal,
    test_kill_process, waitid,
};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::directory::ERROR_LOG_FILE;
use crate::hardware::HardwareAddresses;
use crate::identity::{HostTag, VmName};

/// A reference to one process, which a reuse of its pid cannot redirect.
pub(crate) struct Process {
    pub(crate) pid: Pid,
    pidfd: AsyncFd<OwnedFd>,
    /// The signal that ended a child that has been reaped.
    pub(crate) terminating_signal: Mutex<Option<i32>>,
}

impl Process {
    pub(crate) fn open(pid: Pid) -> io::Result<Self> {
        let pidfd = pidfd_open(pid, PidfdFlags::empty())?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing closes or replaces it.
        let pidfd = unsafe { AsyncFd::register_with_interest(pidfd, Interest::READABLE) }?;
        Ok(Self { pid, pidfd, terminating_signal: Mutex::default() })
    }

    /// Opens `pid` if it still is the VM `name`.
    pub(crate) fn open_vm(pid: Pid, name: &VmName) -> io::Result<Option<Self>> {
        let Some(process) = ignore_missing_process(Self::open(pid))? else { return Ok(None) };
        Ok((read_vm_name(pid)?.as_ref() == Some(name)).then_some(process))
    }

    pub(crate) fn has_exited(&self) -> bool {
        let mut descriptors = [PollFd::new(self.pidfd.get_ref(), PollFlags::IN)];
        poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
    }

    /// Completes when the process has ended, and reaps it if it is a child.
    pub(crate) async fn wait_for_exit(&self) {
        if self.pidfd.readable().await.is_err() {
            // The tokio runtime is shutting down, which is not evidence of an exit.
            return std::future::pending().await;
        }
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
        let mut signal = self.terminating_signal.lock();
        // This fails for an adopted process, which its new parent reaps.
        if let Ok(Some(status)) = waitid(WaitId::PidFd(self.pidfd.get_ref().as_fd()), options) {
            *signal = status.terminating_signal();
        }
    }

    pub(crate) fn kill(&self) -> io::Result<()> {
        self.send_signal(Signal::KILL)
    }

    pub(crate) fn send_signal(&self, signal: Signal) -> io::Result<()> {
        let result = pidfd_send_signal(self.pidfd.get_ref(), signal);
        ignore_missing_process(result.map_err(io::Error::from)).map(drop)
    }
}

fn ignore_missing_process<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::SRCH)) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Reads `/proc/PID/NAME`. Returns `None` if there is no such process, or if it is hidden.
fn read_process_file(pid: i32, name: &str) -> io::Result<Option<String>> {
    match ignore_missing_process(fs::read(format!("/proc/{pid}/{name}"))) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(None),
        result => Ok(result?.map(|bytes| String::from_utf8_lossy(&bytes).into_owned())),
    }
}

/// Returns `false` if `pid` is no VM of this user, without accessing its memory. Reading `cmdline` or
/// `status` can block on the memory of an unrelated process, or have to free all of it.
///
/// A VM leads a session, unlike any fork of it, and is found by its record until it does. It runs in
/// `/`. Its standard error is its error log, or `/dev/null` if the first release started it.
fn may_be_vm(pid: Pid) -> bool {
    let read_link = |name| {
        let target = fs::read_link(format!("/proc/{pid}/{name}")).ok()?;
        Some(target.to_string_lossy().into_owned())
    };
    // SAFETY: the call takes no pointer. That of `rustix` cannot return the session 0 of a kernel thread.
    let session = unsafe { libc::getsid(pid.as_raw_pid()) };
    session == pid.as_raw_pid()
        && test_kill_process(pid) != Err(Errno::PERM)
        && read_link("cwd").is_none_or(|it| it == "/")
        && read_link("fd/2").is_none_or(|it| it == "/dev/null" || it.contains(ERROR_LOG_FILE))
}

/// Returns the last argument of `pid` if it is the name of a VM.
fn read_name_argument(pid: Pid) -> io::Result<Option<VmName>> {
    let command_line = read_process_file(pid.as_raw_pid(), "cmdline")?.unwrap_or_default();
    Ok(command_line.split_terminator('\0').next_back().and_then(VmName::parse))
}

/// Returns the name of `pid` if it is a VM process of this user.
fn read_vm_name(pid: Pid) -> io::Result<Option<VmName>> {
    let Some(name) = read_name_argument(pid)? else { return Ok(None) };
    let status = read_process_file(pid.as_raw_pid(), "status")?.unwrap_or_default();
    let uid_prefix = format!("Uid:\t{}\t", rustix::process::getuid().as_raw());
    Ok(status.lines().any(|line| line.starts_with(&uid_prefix)).then_some(name))
}

/// Returns every VM process of `host`.
pub(crate) fn scan_vm_processes(host: &HostTag) -> io::Result<Vec<(Pid, VmName)>> {
    let mut processes = Vec::new();
    for entry in fs::read_dir("/proc")? {
        let pid = entry?.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        if let Some(pid) = pid.filter(|&pid| may_be_vm(pid))
            && let Some(name) = read_vm_name(pid)?
            && name.host == *host
        {
            processes.push((pid, name));
        }
    }
    Ok(processes)
}

/// What `/proc/PID/stat` shows.
#[derive(Debug, PartialEq, Eq)]
enum ProcessState {
    Ended,
    /// The process exists, but `hidepid` or a security module hides its files.
    Hidden,
    /// The start time, in clock ticks since boot.
    StartedAt(u64),
}

/// `stat` is `None` if the file is missing or unreadable.
fn parse_process_state(pid: i32, stat: Option<String>) -> io::Result<ProcessState> {
    let Some(stat) = stat else {
        let has_ended = Pid::from_raw(pid.max(0)).map(test_kill_process) == Some(Err(Errno::SRCH));
        return Ok(if has_ended { ProcessState::Ended } else { ProcessState::Hidden });
    };
    // Field 2, the command name, may contain spaces. The state is field 3, the start time field 22.
    let mut fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    match (fields.next(), fields.nth(18).map(str::parse)) {
        (Some("Z" | "X"), _) => Ok(ProcessState::Ended),
        (_, Some(Ok(start_time))) => Ok(ProcessState::StartedAt(start_time)),
        _ => Err(io::Error::other(format!("cannot parse /proc/{pid}/stat: {stat:?}"))),
    }
}

/// Returns the start time of `pid`, unless it has ended or is hidden.
fn read_start_time(pid: i32) -> io::Result<Option<u64>> {
    match parse_process_state(pid, read_process_file(pid, "stat")?)? {
        ProcessState::StartedAt(start_time) => Ok(Some(start_time)),
        ProcessState::Ended | ProcessState::Hidden => Ok(None),
    }
}

/// The scope within which a pid and a start time identify a process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PidScope {
    /// Empty on a machine that has no `/etc/machine-id`.
    machine_id: String,
    boot_id: String,
    pid_namespace: String,
    #[serde(default)]
    hardware_addresses: HardwareAddresses,
}

impl PidScope {
    pub(crate) fn read() -> io::Result<Self> {
        Ok(Self {
            machine_id: fs::read_to_string("/etc/machine-id").unwrap_or_default().trim().into(),
            boot_id: fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().into(),
            pid_namespace: fs::read_link("/proc/self/ns/pid")?.display().to_string(),
            hardware_addresses: HardwareAddresses::read(),
        })
    }

    /// Returns whether this looks like another boot of the machine of `current`. It can also be the
    /// running original of which that machine is a clone.
    pub(crate) fn is_earlier_boot_of(&self, current: &Self) -> bool {
        self.boot_id != current.boot_id
            && !self.machine_id.is_empty()
            && self.machine_id == current.machine_id
            && !self.hardware_addresses.is_other_machine(&current.hardware_addresses)
    }
}

/// Stored beside a VM's files, so that a later agent can verify that its process has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "version")]
pub(crate) enum ProcessRecord {
    #[serde(rename = "1")]
    V1 { scope: PidScope, pid: i32, start_time: u64 },
}

impl ProcessRecord {
    /// Describes `process`, unless it has ended.
    pub(crate) fn describe(process: &Process, scope: &PidScope) -> io::Result<Option<Self>> {
        let pid = process.pid.as_raw_pid();
        let start_time = read_start_time(pid)?.filter(|_| !process.has_exited());
        Ok(start_time.map(|start_time| Self::V1 { scope: scope.clone(), pid, start_time }))
    }

    /// Returns the recorded process and its name, if it is a live VM of any host or user.
    pub(crate) fn find_vm(&self, current: &PidScope) -> io::Result<Option<(Pid, VmName)>> {
        let Self::V1 { scope, pid, start_time } = self;
        let is_alive = scope == current && read_start_time(*pid)? == Some(*start_time);
        let Some(pid) = Pid::from_raw((*pid).max(0)).filter(|_| is_alive) else { return Ok(None) };
        Ok(read_name_argument(pid)?.map(|name| (pid, name)))
    }

    /// See [`PidScope::is_earlier_boot_of`].
    pub(crate) fn is_from_earlier_boot(&self, current: &PidScope) -> bool {
        let Self::V1 { scope, .. } = self;
        scope.is_earlier_boot_of(current)
    }

    /// Returns whether the recorded process ran in this boot of this machine and has verifiably ended.
    pub(crate) fn has_ended(&self, current: &PidScope) -> io::Result<bool> {
        self.verify_exit(current, read_process_file)
    }

    fn verify_exit(
        &self,
        current: &PidScope,
        read_file: fn(i32, &str) -> io::Result<Option<String>>,
    ) -> io::Result<bool> {
        let Self::V1 { scope, pid, start_time } = self;
        if scope.boot_id != current.boot_id || scope.pid_namespace != current.pid_namespace {
            return Ok(false);
        }
        match parse_process_state(*pid, read_file(*pid, "stat")?)? {
            ProcessState::StartedAt(actual) if actual == *start_time => {}
            state => return Ok(state != ProcessState::Hidden),
        }
        if read_file(*pid, "cmdline")?.is_none_or(|text| text.is_empty()) {
            return Err(io::Error::other(format!("process {pid} is starting or exiting")));
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    use super::*;

    /// Returns a record of another boot with `recorded_addresses`, and the current scope.
    fn create_other_boot(
        recorded_addresses: &[&str],
        current_addresses: &[&str],
    ) -> (ProcessRecord, PidScope) {
        let create_scope = |boot_id, addresses| {
            let scope = serde_json::json!({
                "machine_id": "m", "boot_id": boot_id, "pid_namespace": "n", "hardware_addresses": addresses,
            });
            serde_json::from_value(scope).unwrap()
        };
        let scope = create_scope("recorded", recorded_addresses);
        (
            ProcessRecord::V1 { scope, pid: 1, start_time: 1 },
            create_scope("current", current_addresses),
        )
    }

    #[test]
    fn clone_with_other_network_devices_verifies_no_exit() {
        for (recorded, current, is_reboot) in [
            (&["a", "b"][..], &["c"][..], false),
            (&["a", "b"], &["b", "c"], true),
            (&[], &["c"], true),
        ] {
            let (record, scope) = create_other_boot(recorded, current);
            assert!(!record.has_ended(&scope).unwrap());
            assert_eq!(record.is_from_earlier_boot(&scope), is_reboot);
        }
    }

    #[test]
    fn clone_with_the_same_network_devices_verifies_no_exit() {
        let (record, scope) = create_other_boot(&["a"], &["a"]);
        assert!(!record.has_ended(&scope).unwrap(), "the clone verified an exit");
    }

    #[test]
    fn scan_reads_the_command_line_only_of_a_process_that_can_be_a_vm() {
        let name = format!("sandplane-vm-v1/{}/c/s/1/4096/4096", std::process::id());
        let (tag, scope) = (VmName::parse(&name).unwrap().host, PidScope::read().unwrap());
        for case @ (is_leader, directory, has_error_pipe, is_read) in [
            (true, "/", false, true),
            (false, "/", false, false),
            (true, "/proc", false, false),
            (true, "/", true, false),
        ] {
            let mut command = Command::new("sh");
            command.args(["-c", "echo; read line", &name]).current_dir(directory);
            command.stdin(Stdio::piped());
            command.stderr(if has_error_pipe { Stdio::piped() } else { Stdio::null() });
            if is_leader {
                // SAFETY: `setsid` is one system call, which is allowed between fork and exec.
                unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
            }
            let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
            child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            let scanned_count = scan_vm_processes(&tag).unwrap().len();
            let pid = Pid::from_child(&child).as_raw_pid();
            let start_time = read_start_time(pid).unwrap().unwrap();
            let record = ProcessRecord::V1 { scope: scope.clone(), pid, start_time };
            let is_found_by_record = record.find_vm(&scope).unwrap().is_some();
            child.kill().and_then(|()| child.wait()).unwrap();
            assert_eq!((scanned_count, is_found_by_record), (is_read.into(), true), "{case:?}");
        }
    }

    #[test]
    fn hidden_process_has_not_ended() {
        let scope = PidScope::read().unwrap();
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let pid = Pid::from_child(&child).as_raw_pid();
        let start_time = read_start_time(pid).unwrap().unwrap();
        let record = ProcessRecord::V1 { scope: scope.clone(), pid, start_time };
        let has_ended = || record.verify_exit(&scope, |_, _| Ok(None)).unwrap();
        let has_ended_while_alive = has_ended();
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!((has_ended_while_alive, has_ended()), (false, true));
    }

    #[test]
    fn only_a_record_of_this_machine_proves_an_exit() {
        let current = PidScope { machine_id: "a".into(), ..PidScope::read().unwrap() };
        let pid = rustix::process::getpid().as_raw_pid();
        let own_start_time = read_start_time(pid).unwrap().unwrap();
        let has_ended = |scope: &PidScope, start_time, current: &PidScope| {
            ProcessRecord::V1 { scope: scope.clone(), pid, start_time }.has_ended(current).unwrap()
        };
        assert!(!has_ended(&current, own_start_time, &current));
        assert!(has_ended(&current, own_start_time + 1, &current), "the pid was reused");

        let earlier_boot = PidScope { boot_id: "earlier".into(), ..current.clone() };
        assert!(!has_ended(&earlier_boot, own_start_time + 1, &current));
        assert!(earlier_boot.is_earlier_boot_of(&current));
        let other_machine = PidScope { machine_id: "b".into(), ..earlier_boot.clone() };
        assert!(!has_ended(&other_machine, own_start_time + 1, &current));
        assert!(!other_machine.is_earlier_boot_of(&current));
        let other_namespace = PidScope { pid_namespace: "other".into(), ..current.clone() };
        assert!(!has_ended(&other_namespace, own_start_time + 1, &current));
        let remove_id = |scope: &PidScope| PidScope { machine_id: String::new(), ..scope.clone() };
        assert!(!remove_id(&earlier_boot).is_earlier_boot_of(&remove_id(&current)));
    }
}
