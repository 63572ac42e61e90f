//! Process ids that a reboot or a rollback does not repeat. A client sees neither, and names a command
//! by its id.

use std::fs;

const LIMIT_PATH: &str = "/proc/sys/kernel/pid_max";
/// The highest limit that Linux accepts.
const MAX_LIMIT: u32 = 1 << 22;

pub(crate) fn raise_pid_limit() -> std::io::Result<()> {
    fs::write(LIMIT_PATH, MAX_LIMIT.to_string())
}

/// Makes the next process ids start at a position that `random_value` selects.
pub(crate) fn move_next_pid(random_value: u128) -> anyhow::Result<()> {
    let limit: u128 = fs::read_to_string(LIMIT_PATH)?.trim().parse()?;
    Ok(fs::write("/proc/sys/kernel/ns_last_pid", (random_value % limit).to_string())?)
}
