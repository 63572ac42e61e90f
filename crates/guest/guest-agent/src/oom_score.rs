//! Makes the kernel kill a command rather than the agent, unless the agent itself is large.

use std::ffi::CStr;

use rustix::fs::{Mode, OFlags, open};

const PATH: &CStr = c"/proc/self/oom_score_adj";

/// Discounts this process's size by a tenth of the guest's memory.
pub fn protect_from_oom_killer() {
    write_adjustment(b"-100");
}

/// Undoes the inherited discount. It may be called between `fork` and `exec`.
pub(crate) fn reset_oom_score() {
    write_adjustment(b"0");
}

/// Only root may lower the value, and the agent also works without that.
fn write_adjustment(text: &[u8]) {
    let file = open(PATH, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
    file.and_then(|file| rustix::io::write(file, text)).ok();
}
