//! The descriptors that are a command's whole state in the agent. Process 1 keeps copies, from
//! which a restarted agent adopts the command.
//!
//! The first two are the [`Files`]. While the command runs, they are followed by the terminal, or by
//! stdout, stderr and, while it is open, stdin.

use std::fs::File;
use std::io::{self, BufReader, Seek, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::vec::IntoIter;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::net::unix::pipe::{Receiver, Sender};

use super::log_file::{LogFile, Source};
use super::messages::{Outcome, ProcessConfig, StartRequest};

pub(super) const COUNT_AFTER_END: usize = 2;
pub(super) const COUNT_WITHOUT_INPUT: usize = 4;
/// Includes two for the exit status, and two connections.
pub(super) const MAX_COUNT_PER_COMMAND: u64 = 9;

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
}

/// The JSON of a [`Record`], followed by that of an [`Outcome`] once the command has ended.
pub(super) struct RecordFile(File);

impl RecordFile {
    pub(super) fn read_contents(&self) -> io::Result<(Record, Option<Outcome>)> {
        let mut file = &self.0;
        file.rewind()?;
        let mut deserializer = serde_json::Deserializer::from_reader(BufReader::new(file));
        let record = Record::deserialize(&mut deserializer)?;
        Ok((record, deserializer.into_iter().next().transpose()?))
    }

    /// Replaces the contents by `outcome` and by `record` without its command line and environment.
    pub(super) fn write_outcome(&self, record: &Record, outcome: &Outcome) -> io::Result<()> {
        let (process, tag) = (ProcessConfig::default(), record.request.tag.clone());
        let record = Record { request: StartRequest { process, tag, ..record.request }, ..*record };
        let bytes = [serde_json::to_vec(&record)?, serde_json::to_vec(outcome)?].concat();
        // If the agent dies between these calls, `read_contents` ignores the trailing bytes.
        self.0.write_all_at(&bytes, 0)?;
        self.0.set_len(bytes.len() as u64)
    }
}

/// The descriptors that outlive a command.
pub(super) struct Files {
    pub(super) record: RecordFile,
    pub(super) log: LogFile,
}

impl Files {
    pub(super) fn from_descriptors(descriptors: &mut IntoIter<OwnedFd>) -> io::Result<Self> {
        let (record, log) =
            descriptors.next().zip(descriptors.next()).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { record: RecordFile(record.into()), log: LogFile::from_descriptor(log)? })
    }
}

pub(super) fn read_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("monotonic time is not negative")
}

/// The agent's ends of a command's standard streams.
pub(super) struct Streams {
    pub(super) input: Option<Sender>,
    pub(super) outputs: Vec<(Source, Receiver)>,
    pub(super) terminal: Option<OwnedFd>,
}

impl Streams {
    pub(super) fn from_descriptors(
        record: &Record,
        mut descriptors: IntoIter<OwnedFd>,
    ) -> io::Result<Self> {
        let mut take_descriptor = || descriptors.next().ok_or(io::ErrorKind::InvalidData);
        if record.request.pty.is_some() {
            let terminal = take_descriptor()?;
            return Ok(Self {
                input: Some(Sender::from_owned_fd_unchecked(terminal.try_clone()?)?),
                outputs: vec![(
                    Source::Terminal,
                    Receiver::from_owned_fd_unchecked(terminal.try_clone()?)?,
                )],
                terminal: Some(terminal),
            });
        }
        let outputs = vec![
            (Source::Stdout, Receiver::from_owned_fd(take_descriptor()?)?),
            (Source::Stderr, Receiver::from_owned_fd(take_descriptor()?)?),
        ];
        let input = descriptors.next().map(Sender::from_owned_fd).transpose()?;
        Ok(Self { input, outputs, terminal: None })
    }
}
