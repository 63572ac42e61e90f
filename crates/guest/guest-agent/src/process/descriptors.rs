//! The descriptors that are a command's whole state in the agent. Process 1 keeps copies, from
//! which a restarted agent adopts the command.
//!
//! The first is a memory file with the [`Record`]. It is followed by the terminal, or by stdout,
//! stderr and, while it is open, stdin.

use std::fs::File;
use std::io::{self, BufReader, Seek, Write};
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::net::unix::pipe::{Receiver, Sender};

use super::messages::StartRequest;

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) request: StartRequest,
    pub(super) timeout: Duration,
    /// On the monotonic clock.
    start_time: Duration,
}

impl Record {
    pub(super) fn new(request: StartRequest, timeout: Option<Duration>) -> Self {
        Self { request, timeout: timeout.unwrap_or(Duration::MAX), start_time: read_clock() }
    }

    pub(super) fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(read_clock().saturating_sub(self.start_time))
    }

    pub(super) fn write_file(&self) -> io::Result<OwnedFd> {
        let mut file = File::from(memfd_create("command", MemfdFlags::CLOEXEC)?);
        file.write_all(&serde_json::to_vec(self)?)?;
        Ok(file.into())
    }

    pub(super) fn from_descriptors(descriptors: &[OwnedFd]) -> io::Result<Self> {
        let descriptor = descriptors.first().ok_or(io::ErrorKind::InvalidData)?;
        let mut file = File::from(descriptor.try_clone()?);
        file.rewind()?;
        Ok(serde_json::from_reader(BufReader::new(file))?)
    }
}

fn read_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("monotonic time is not negative")
}

/// The agent's ends of a command's standard streams.
pub(super) struct Streams {
    pub(super) input: Option<Sender>,
    /// Each with its field name in a data event.
    pub(super) outputs: Vec<(&'static str, Receiver)>,
    pub(super) terminal: Option<OwnedFd>,
}

impl Streams {
    pub(super) fn from_descriptors(record: &Record, descriptors: Vec<OwnedFd>) -> io::Result<Self> {
        let mut descriptors = descriptors.into_iter().skip(1);
        let mut take_descriptor = || descriptors.next().ok_or(io::ErrorKind::InvalidData);
        if record.request.pty.is_some() {
            let terminal = take_descriptor()?;
            return Ok(Self {
                input: Some(Sender::from_owned_fd_unchecked(terminal.try_clone()?)?),
                outputs: vec![("pty", Receiver::from_owned_fd_unchecked(terminal.try_clone()?)?)],
                terminal: Some(terminal),
            });
        }
        let outputs = vec![
            ("stdout", Receiver::from_owned_fd(take_descriptor()?)?),
            ("stderr", Receiver::from_owned_fd(take_descriptor()?)?),
        ];
        let input = descriptors.next().map(Sender::from_owned_fd).transpose()?;
        Ok(Self { input, outputs, terminal: None })
    }
}
