//! Running the binary.

use std::process::{Command, Output, Stdio};

use super::PROGRAM;

pub(crate) struct CommandResult {
    pub(crate) code: Option<i32>,
    pub(crate) stdout: Vec<u8>,
    pub(crate) stderr: String,
}

/// Returns the binary with space-separated `arguments` and an empty environment.
pub(crate) fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split_whitespace()).env_clear().stdin(Stdio::null());
    command
}

pub(crate) fn run_command(command: &mut Command) -> CommandResult {
    command.output().unwrap().into()
}

impl From<Output> for CommandResult {
    fn from(output: Output) -> Self {
        let stderr = String::from_utf8(output.stderr).unwrap();
        Self { code: output.status.code(), stdout: output.stdout, stderr }
    }
}

impl CommandResult {
    #[track_caller]
    pub(crate) fn expect_bytes(self) -> Vec<u8> {
        let stdout = String::from_utf8_lossy(&self.stdout[..self.stdout.len().min(4096)]);
        assert_eq!(self.code, Some(0), "{}{stdout}", self.stderr);
        self.stdout
    }

    #[track_caller]
    pub(crate) fn expect_text(self) -> String {
        String::from_utf8(self.expect_bytes()).unwrap()
    }

    #[track_caller]
    pub(crate) fn expect_json(self) -> serde_json::Value {
        serde_json::from_slice(&self.expect_bytes()).unwrap()
    }

    /// Checks the exit code, and that the error message contains each of `expected_parts`.
    #[track_caller]
    pub(crate) fn expect_failure(self, expected_code: i32, expected_parts: &[&str]) {
        assert_eq!(self.code, Some(expected_code), "{}", self.stderr);
        for part in expected_parts {
            assert!(self.stderr.contains(part), "{part:?} is not in: {}", self.stderr);
        }
    }
}
