//! Child processes that run the supervisor's own executable.

use std::ffi::OsStr;

use tokio::process::Command;

/// Returns a command with the supervisor's arguments, of which `last_arguments` replace the last three.
pub(super) fn create_helper_command(last_arguments: [&OsStr; 3]) -> Command {
    let mut arguments: Vec<_> = std::env::args_os().skip(1).collect();
    arguments.truncate(arguments.len().saturating_sub(last_arguments.len()));
    // This path stays valid when the executable is replaced or removed.
    let mut command = Command::new("/proc/self/exe");
    command.args(arguments).args(last_arguments);
    command
}
