//! Starting a command as a user, in a session of its own, on pipes or on a pseudo-terminal.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Stdio;

use rustix::pty::{self, OpenptFlags};
use rustix::termios::{Winsize, tcsetwinsize};
use tokio::net::unix::pipe::{Receiver, Sender};
use tokio::process::{Child, Command};

use super::messages::{StartRequest, TerminalSize};
use crate::account::Account;
use crate::error::{AgentError, IoContext, reject_argument};

const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// The agent's ends of a command's standard streams.
pub(super) struct Streams {
    pub(super) input: Option<Sender>,
    /// Each with its field name in a data event.
    pub(super) outputs: Vec<(&'static str, Receiver)>,
    pub(super) terminal: Option<OwnedFd>,
}

pub(crate) fn validate_environment(variables: &BTreeMap<String, String>) -> Result<(), AgentError> {
    let is_invalid = |(name, value): &(&String, &String)| {
        name.is_empty() || name.contains(['=', '\0']) || value.contains('\0')
    };
    variables.iter().find(is_invalid).map_or(Ok(()), |(name, _)| {
        Err(reject_argument(format_args!(
            "environment variable {name:?} has an empty name, `=` in its name, or a NUL byte"
        )))
    })
}

pub(super) fn spawn_command(
    request: &StartRequest,
    account: Account,
    environment: &BTreeMap<String, String>,
) -> Result<(Child, Streams), AgentError> {
    let config = &request.process;
    validate_environment(&config.envs)?;
    let directory = account.resolve_path(config.cwd.as_deref().unwrap_or_default());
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
        .envs(environment)
        .envs(&config.envs);
    let streams = match request.pty {
        Some(terminal) => attach_terminal(&mut command, terminal.size, &account),
        None => attach_pipes(&mut command, request.stdin.unwrap_or(true)),
    };
    let has_terminal = request.pty.is_some();
    // SAFETY: the closure only makes system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(move || enter_session(&account, has_terminal)) };
    streams
        .and_then(|streams| Ok((command.spawn()?, streams)))
        .with_path("start", Path::new(&config.cmd))
}

fn attach_pipes(command: &mut Command, has_input: bool) -> io::Result<Streams> {
    let (stdout, stdout_writer) = io::pipe()?;
    let (stderr, stderr_writer) = io::pipe()?;
    command.stdin(Stdio::null()).stdout(stdout_writer).stderr(stderr_writer);
    let input = has_input.then(io::pipe).transpose()?.map(|(reader, writer)| {
        command.stdin(reader);
        Sender::from_owned_fd(writer.into())
    });
    let outputs = vec![
        ("stdout", Receiver::from_owned_fd(stdout.into())?),
        ("stderr", Receiver::from_owned_fd(stderr.into())?),
    ];
    Ok(Streams { input: input.transpose()?, outputs, terminal: None })
}

fn attach_terminal(
    command: &mut Command,
    size: TerminalSize,
    account: &Account,
) -> io::Result<Streams> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = pty::openpt(flags)?;
    pty::unlockpt(&terminal)?;
    resize_terminal(&terminal, size)?;
    rustix::io::ioctl_fionbio(&terminal, true)?;
    let peer = pty::ioctl_tiocgptpeer(&terminal, flags)?;
    std::os::unix::fs::fchown(&peer, Some(account.user_id), None)?;
    command.stdin(peer.try_clone()?).stdout(peer.try_clone()?).stderr(peer);
    Ok(Streams {
        input: Some(Sender::from_owned_fd_unchecked(terminal.try_clone()?)?),
        outputs: vec![("pty", Receiver::from_owned_fd_unchecked(terminal.try_clone()?)?)],
        terminal: Some(terminal),
    })
}

pub(super) fn resize_terminal(terminal: &OwnedFd, size: TerminalSize) -> io::Result<()> {
    let size = Winsize { ws_row: size.rows, ws_col: size.cols, ws_xpixel: 0, ws_ypixel: 0 };
    Ok(tcsetwinsize(terminal, size)?)
}

/// Runs in the child between `fork` and `exec`.
fn enter_session(account: &Account, has_terminal: bool) -> io::Result<()> {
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
