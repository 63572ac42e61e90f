//! Finds the processes of a cluster that are not children of the launcher.

use std::fs;
use std::io;
use std::path::Path;

/// Returns the live processes whose arguments satisfy `predicate`, in ascending order.
pub(crate) fn find_pids(predicate: impl Fn(&[&str]) -> bool) -> io::Result<Vec<u32>> {
    let mut pids = Vec::new();
    for entry in fs::read_dir("/proc")? {
        let entry = entry?;
        let Some(pid) = entry.file_name().to_str().and_then(|name| name.parse().ok()) else {
            continue;
        };
        // The process may have exited since the listing. A zombie's command line is empty.
        let command_line = fs::read_to_string(entry.path().join("cmdline")).unwrap_or_default();
        if predicate(&command_line.split_terminator('\0').collect::<Vec<_>>()) {
            pids.push(pid);
        }
    }
    pids.sort_unstable();
    Ok(pids)
}

/// Returns the live VM processes of the host whose data directory is `data_dir`.
pub fn find_vm_pids(data_dir: &Path) -> io::Result<Vec<u32>> {
    find_pids(|arguments| matches!(arguments, [_, "vm", path, _] if Path::new(path) == data_dir))
}
