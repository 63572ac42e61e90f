//! `fsync` of a FUSE file, in a child that runs the supervisor's own executable.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::Path;

use super::helper::create_helper_command;

const FLUSH_ARGUMENT: &str = "flush-file";

/// Returns once the kernel has written back every dirty page of the file `name` in `directory`.
pub(super) async fn flush_file(directory: &Path, name: &str) -> io::Result<()> {
    let arguments = [FLUSH_ARGUMENT.as_ref(), directory.as_os_str(), name.as_ref()];
    let output = create_helper_command(arguments).output().await?;
    if output.status.success() {
        return Ok(());
    }
    let (status, cause) = (output.status, String::from_utf8_lossy(&output.stderr));
    Err(io::Error::other(format!("the flush of {name} ended with {status}: {}", cause.trim())))
}

/// Flushes the file and exits, if `arguments` are the last ones of a child of [`flush_file`].
pub(super) fn run_flush_if_requested(arguments: &[OsString; 3]) -> io::Result<()> {
    let [command, directory, name] = arguments;
    if command == FLUSH_ARGUMENT {
        File::open(Path::new(directory).join(name))?.sync_all()?;
        std::process::exit(0);
    }
    Ok(())
}
