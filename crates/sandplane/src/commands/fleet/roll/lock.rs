//! The locks that keep a second roll from using a state file.
//!
//! A command that outlives an interrupted roll may still reboot its host, so the roll must not
//! continue and return that host to service. Each command therefore inherits a lock of its own.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::process::Command;

pub(super) struct RollLock {
    _file: File,
    command_lock_path: PathBuf,
}

/// A shared lock, which lasts until it is dropped, or else as long as a process has inherited it.
pub(super) struct CommandLock(File);

/// Locks the empty file at `path` exclusively. `holder` describes who else can have it.
fn lock_file(path: &Path, holder: &str) -> anyhow::Result<File> {
    let describe_file = || format!("cannot lock {}", path.display());
    let file = File::create(path).with_context(describe_file)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("{} is locked: {holder} is still running", path.display())
        }
        result => result.with_context(describe_file).map(|()| file),
    }
}

impl RollLock {
    /// Uses files beside `state_file`, which is replaced at each step.
    pub(super) fn acquire(state_file: &Path) -> anyhow::Result<Self> {
        let file = lock_file(&state_file.with_added_extension("lock"), "another roll")?;
        let command_lock_path = state_file.with_added_extension("command.lock");
        let holder = "a command of an interrupted roll, or a process that it started,";
        lock_file(&command_lock_path, holder)?;
        Ok(Self { _file: file, command_lock_path })
    }

    pub(super) fn lock_for_command(&self) -> anyhow::Result<CommandLock> {
        let lock = || {
            let file = File::open(&self.command_lock_path)?;
            file.lock_shared()?;
            io::Result::Ok(CommandLock(file))
        };
        lock().with_context(|| format!("cannot lock {}", self.command_lock_path.display()))
    }
}

impl CommandLock {
    /// Makes `command`, and no other child, inherit the lock: as a descriptor, and as its empty input
    /// for programs such as `ssh` and `sudo` that close every other descriptor.
    pub(super) fn share_with(&self, command: &mut Command) -> io::Result<()> {
        let file = self.0.try_clone()?;
        command.stdin(self.0.try_clone()?);
        // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
        unsafe { command.pre_exec(move || Ok(fcntl_setfd(&file, FdFlags::empty())?)) };
        Ok(())
    }
}

impl Drop for CommandLock {
    /// The command has ended, so a daemon that it started must not keep the lock.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}
