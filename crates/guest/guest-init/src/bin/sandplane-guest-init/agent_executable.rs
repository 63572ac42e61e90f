//! The agent's executable, which stays usable after a command has removed or replaced its path, or
//! changed its mode.

use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

pub(crate) struct AgentExecutable {
    path: PathBuf,
    file: File,
}

impl AgentExecutable {
    pub(crate) fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self { file: File::open(&path)?, path })
    }

    /// Prefers the path, from which the kernel derives the name of the process.
    pub(crate) fn create_command(&self) -> Command {
        // Even root needs an execute bit.
        if self.file.metadata().is_ok_and(|it| it.mode() & 0o111 == 0)
            && let Err(error) = self.file.set_permissions(Permissions::from_mode(0o755))
        {
            eprintln!("cannot make {} executable: {error}", self.path.display());
        }
        let get_identity = |metadata: Metadata| (metadata.dev(), metadata.ino());
        let identity = self.file.metadata().map(get_identity).ok();
        if self.path.metadata().map(get_identity).ok() == identity {
            return Command::new(&self.path);
        }
        let mut command = Command::new(format!("/proc/self/fd/{}", self.file.as_raw_fd()));
        command.arg0(&self.path);
        command
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn executable_runs_after_its_path_is_removed_or_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("agent");
        std::os::unix::fs::symlink("/bin/sh", &path).unwrap();
        let executable = AgentExecutable::open(path.clone()).unwrap();
        let run_agent = || executable.create_command().args(["-c", "exit 7"]).status().unwrap();
        assert_eq!(executable.create_command().get_program(), path);
        std::fs::remove_file(&path).unwrap();
        assert_eq!(run_agent().code(), Some(7));
        std::fs::write(&path, "").unwrap();
        assert_eq!(run_agent().code(), Some(7));
    }

    #[test]
    fn executable_runs_after_its_execute_bits_are_cleared() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("agent");
        // A descriptor that this process had open for writing could leak into another test's child.
        assert!(Command::new("cp").arg("/bin/sh").arg(&path).status().unwrap().success());
        let executable = AgentExecutable::open(path.clone()).unwrap();
        std::fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        let status = executable.create_command().args(["-c", "exit 7"]).status().unwrap();
        assert_eq!(status.code(), Some(7));
    }
}
