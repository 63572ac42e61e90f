//! The lock that keeps a second roll from using a state file.
//!
//! Commands inherit it. One that outlives an interrupted roll may still reboot its host, so the roll
//! must not continue and return that host to service.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, bail};
use rustix::io::{FdFlags, fcntl_setfd};

pub(super) struct RollLock(File);

impl RollLock {
    /// Locks an empty file beside `state_file`, which is replaced at each step.
    pub(super) fn acquire(state_file: &Path) -> anyhow::Result<Self> {
        let path = state_file.with_added_extension("lock");
        let describe_file = || format!("cannot lock {}", path.display());
        File::create(&path).with_context(describe_file)?;
        let file = File::open(&path).with_context(describe_file)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(
                "{} is locked: another roll, or a command of an interrupted one, is still running",
                path.display()
            ),
            result => result.with_context(describe_file)?,
        }
        fcntl_setfd(&file, FdFlags::empty()).with_context(describe_file)?;
        Ok(Self(file))
    }

    /// Returns an empty input that holds the lock too, for programs such as `ssh` and `sudo` that
    /// close every other inherited descriptor.
    pub(super) fn create_standard_input(&self) -> io::Result<Stdio> {
        Ok(self.0.try_clone()?.into())
    }
}

impl Drop for RollLock {
    /// Every command has ended, so a daemon that one of them started must not keep the lock.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}
