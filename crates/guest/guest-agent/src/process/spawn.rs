//! Starting a command as a user, in a session of its own, on pipes or on a pseudo-terminal.

use std::io;
use std::os::fd::OwnedFd;
use std::process::Stdio;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::pty::{self, OpenptFlags};
use rustix::termios::{Winsize, tcsetwinsize};
use sandplane_guest_init::{CommandStore, HOST_NAME};
use tokio::process::{Child, Command};

use super::descriptors::{Files, Record, Streams};
use super::log_file::LogFile;
use super::messages::{ProcessConfig, TerminalSize};
use crate::account::Account;
use crate::environment::{Variables, validate_variables};
use crate::error::{AgentError, reject_argument};
use crate::login_shell::PATH_VARIABLE;
use crate::oom_score::reset_oom_score;

const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
/// A higher soft limit breaks programs that use `select`. Others can raise it to the hard limit.
const SOFT_DESCRIPTOR_LIMIT: u64 = 1024;

pub(super) fn create_command(
    config: &ProcessConfig,
    account: &Account,
    environment: &Variables,
) -> Result<Command, AgentError> {
    validate_variables(&config.envs)?;
    let directory = match config.cwd.as_deref().unwrap_or_default() {
        "" if !account.home.is_dir() => "/".into(),
        path => account.resolve_path(path),
    };
    if !directory.is_dir() {
        return Err(reject_argument(format_args!(
            "cwd {} is not a directory",
            directory.display()
        )));
    }
    let mut command = Command::new(&config.cmd);
    command
        .args(&config.args)
        .current_dir(directory)
        .env_clear()
        .env("HOME", &account.home)
        .envs([("PATH", DEFAULT_PATH), ("USER", &account.name), ("LOGNAME", &account.name)])
        .envs([("SHELL", &*account.shell), ("LANG", "C.UTF-8"), ("HOSTNAME", HOST_NAME)])
        .envs(environment)
        .envs(&config.envs);
    if let Some(path) = config.envs.get("PATH").or(environment.get("PATH")) {
        command.env(PATH_VARIABLE, path);
    }
    Ok(command)
}

/// Starts `command`. Before `exec`, the child adds itself to `store` under `key`.
pub(super) fn spawn_command(
    mut command: Command,
    record: &Record,
    account: Account,
    store: Option<Arc<CommandStore>>,
    key: u64,
) -> io::Result<(Child, Files, Streams)> {
    let request = &record.request;
    let mut descriptors = vec![record.write_file()?, LogFile::create_descriptor()?];
    match request.pty {
        Some(terminal) => descriptors.push(attach_terminal(&mut command, terminal.size, &account)?),
        None => descriptors.extend(attach_pipes(&mut command, request.has_input(), &account)?),
    }
    let copies = descriptors.iter().map(OwnedFd::try_clone).collect::<io::Result<Vec<_>>>()?;
    let mut copies = copies.into_iter();
    let files = Files::from_descriptors(&mut copies)?;
    let streams = Streams::from_descriptors(record, copies)?;
    let has_terminal = request.pty.is_some();
    let prepare_child = move || {
        if let Some(store) = &store {
            store.store_current_process(key, &descriptors)?;
        }
        enter_session(&account, has_terminal)
    };
    // SAFETY: the closure only makes system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(prepare_child) };
    Ok((command.spawn()?, files, streams))
}

/// Returns the agent's ends of stdout, stderr and, if `has_input`, stdin.
fn attach_pipes(
    command: &mut Command,
    has_input: bool,
    account: &Account,
) -> io::Result<Vec<OwnedFd>> {
    let (stdout, stdout_writer) = io::pipe()?;
    let (stderr, stderr_writer) = io::pipe()?;
    command.stdin(Stdio::null()).stdout(stdout_writer).stderr(stderr_writer);
    let mut descriptors = vec![stdout.into(), stderr.into()];
    if has_input {
        let (reader, writer) = io::pipe()?;
        command.stdin(reader);
        descriptors.push(writer.into());
    }
    // Opening `/dev/stdout` checks the permissions of the pipe.
    for pipe in &descriptors {
        std::os::unix::fs::fchown(pipe, Some(account.user_id), None)?;
    }
    Ok(descriptors)
}

fn attach_terminal(
    command: &mut Command,
    size: TerminalSize,
    account: &Account,
) -> io::Result<OwnedFd> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = pty::openpt(flags)?;
    pty::unlockpt(&terminal)?;
    resize_terminal(&terminal, size)?;
    rustix::io::ioctl_fionbio(&terminal, true)?;
    let peer = pty::ioctl_tiocgptpeer(&terminal, flags)?;
    std::os::unix::fs::fchown(&peer, Some(account.user_id), None)?;
    if command.as_std().get_envs().all(|(name, _)| name != "TERM") {
        command.env("TERM", "xterm");
    }
    command.stdin(peer.try_clone()?).stdout(peer.try_clone()?).stderr(peer);
    Ok(terminal)
}

pub(super) fn resize_terminal(terminal: &OwnedFd, size: TerminalSize) -> io::Result<()> {
    let size = Winsize { ws_row: size.rows, ws_col: size.cols, ws_xpixel: 0, ws_ypixel: 0 };
    Ok(tcsetwinsize(terminal, size)?)
}

/// Runs in the child between `fork` and `exec`.
fn enter_session(account: &Account, has_terminal: bool) -> io::Result<()> {
    let limit = getrlimit(Resource::Nofile);
    let current = limit.current.map(|count| count.min(SOFT_DESCRIPTOR_LIMIT));
    setrlimit(Resource::Nofile, Rlimit { current, ..limit })?;
    reset_oom_score();
    rustix::process::setsid()?;
    if has_terminal {
        rustix::process::ioctl_tiocsctty(rustix::stdio::stdin())?;
    }
    if rustix::process::geteuid().as_raw() == account.user_id {
        return Ok(());
    }
    let groups = &account.supplementary_group_ids;
    // SAFETY: the pointer and the length describe `groups`, which outlives the call.
    let has_failed = unsafe {
        libc::setgroups(groups.len(), groups.as_ptr()) != 0
            || libc::setgid(account.group_id) != 0
            || libc::setuid(account.user_id) != 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}
