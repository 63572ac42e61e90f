//! What clients sent and received, and its file format.
//!
//! A history file is JSON lines: a header with the format version, one [`Event`] per line, and an
//! end marker. Version 1 has no end marker.
//! The events of a session are in real-time order: a request is recorded before it is sent, and
//! its response after it has arrived. The checker relies on this order, not on `time_ns`.

use std::io::{self, BufRead, Read, Write};

use sandplane_lifecycle::{DeadReason, Epoch, Generation, HostId, SessionId, SessionState, VmSize};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::Session;
use sandplane_protocol::guest::{BackgroundWrites, ByteRange};
use serde::{Deserialize, Serialize};

use crate::content::Extent;

const FORMAT_VERSION: u32 = 2;
const END_MARKER: &str = r#"{"sandplane_history_end":true}"#;
const MAX_LINE_BYTES: u64 = 16 << 20;

#[derive(Serialize, Deserialize)]
struct Header {
    sandplane_history: u32,
}

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Event {
    /// A step in the history of one session.
    Session {
        /// The session.
        id: SessionId,
        /// Nanoseconds since the recording began.
        time_ns: u64,
        /// What happened.
        step: Step,
    },
    /// A completed drain or undrain. It explains evictions and is not checked.
    Drain {
        /// The host.
        host: HostId,
        /// When the request was sent.
        start_ns: u64,
        /// When the response arrived.
        time_ns: u64,
        /// `true` for drain, `false` for undrain.
        is_draining: bool,
        /// The generation in the request.
        generation: Generation,
        /// The response.
        outcome: Outcome,
    },
}

/// A step in the history of one session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    /// The first step: the contents at `write_sequence` 0. Without it they are all zeros.
    Declare(Vec<Extent>),
    /// From here on, the session's stored objects may be damaged. They are repaired before the audit.
    AllowDamage,
    /// A request is about to be sent.
    Invoke {
        /// Unique within the session.
        request: u64,
        /// The request.
        operation: Operation,
    },
    /// A request has ended.
    Complete {
        /// As in [`Step::Invoke`].
        request: u64,
        /// The response.
        outcome: Outcome,
    },
    /// Faults have healed. Unless the session is dead without a saved snapshot or was never created,
    /// a digest of each of these ranges must succeed before the history ends.
    Audit(Vec<ByteRange>),
}

/// A client's request, with all of its retries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "variants and fields are named as in the HTTP API")]
pub enum Operation {
    Create,
    Get,
    Resume {
        allow_rollback: bool,
        epoch: Option<Epoch>,
        host: Option<HostId>,
    },
    Evict {
        epoch: Epoch,
    },
    Checkpoint {
        epoch: Epoch,
    },
    SetIdleTimeout {
        seconds: Option<u64>,
    },
    Delete {
        epoch: Option<Epoch>,
    },
    /// Sent to the host with the token of `epoch`, or without one through a coordinator.
    Guest {
        epoch: Option<Epoch>,
        request: GuestRequest,
    },
}

/// A request to the stand-in guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "variants and fields are named as in the guest's API")]
pub enum GuestRequest {
    Write(Extent),
    Read(ByteRange),
    Digest { nonce: String, ranges: Vec<ByteRange> },
    Status,
    BackgroundWrites(BackgroundWrites),
}

/// How a request ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Outcome {
    /// Success with a session.
    Session(SessionView),
    /// Success of a guest request.
    Answer {
        /// Number of writes applied.
        write_sequence: u64,
        /// The digest, or the SHA-256 of the bytes that were read.
        sha256: Option<String>,
    },
    /// Success without a body.
    Done,
    /// Nothing was applied: every attempt got a 4xx or was never sent.
    Refused(ErrorCode),
    /// The request may have been applied, or may still be.
    Unknown(String),
}

/// The checked fields of a [`Session`]. It contains no token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "fields are named as in the HTTP API")]
pub struct SessionView {
    pub state: SessionState,
    pub epoch: Epoch,
    pub binding_host: Option<HostId>,
    pub saved_snapshot: Option<String>,
    pub rollback_required: bool,
    pub rollback_count: u64,
    pub dead_reason: Option<DeadReason>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idle_timeout_seconds: Option<u64>,
}

impl From<&Session> for SessionView {
    fn from(session: &Session) -> Self {
        Self {
            state: session.state,
            epoch: session.epoch,
            binding_host: session.binding.as_ref().map(|binding| binding.host.clone()),
            saved_snapshot: session.saved_snapshot.as_ref().map(|snapshot| snapshot.id.clone()),
            rollback_required: session.rollback_required,
            rollback_count: session.rollback_count,
            dead_reason: session.dead_reason,
            idle_timeout_seconds: session.idle_timeout_seconds,
        }
    }
}

impl Step {
    fn list_ranges(&self) -> Vec<ByteRange> {
        match self {
            Self::Declare(extents) => extents.iter().map(|extent| extent.range).collect(),
            Self::Audit(ranges) => ranges.clone(),
            Self::Invoke { operation: Operation::Guest { request, .. }, .. } => match request {
                GuestRequest::Write(Extent { range, .. }) | GuestRequest::Read(range) => {
                    vec![*range]
                }
                GuestRequest::Digest { ranges, .. } => ranges.clone(),
                GuestRequest::Status | GuestRequest::BackgroundWrites(_) => Vec::new(),
            },
            Self::AllowDamage | Self::Invoke { .. } | Self::Complete { .. } => Vec::new(),
        }
    }
}

/// A history cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {message}")]
pub struct HistoryError {
    /// The line, counted from 1.
    pub line_number: u64,
    /// The cause.
    pub message: String,
}

/// Writes a history file.
pub struct HistoryWriter(Box<dyn Write + Send>);

impl HistoryWriter {
    /// Writes the header to `output`.
    pub fn new(output: impl Write + Send + 'static) -> io::Result<Self> {
        let mut writer = Self(Box::new(output));
        writer.write_line(&Header { sandplane_history: FORMAT_VERSION })?;
        Ok(writer)
    }

    /// Appends `event`.
    pub fn write_event(&mut self, event: &Event) -> io::Result<()> {
        self.write_line(event)
    }

    /// Writes the end marker, and flushes the output.
    pub fn finish(mut self) -> io::Result<()> {
        writeln!(self.0, "{END_MARKER}")?;
        self.0.flush()
    }

    fn write_line(&mut self, value: &impl Serialize) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, value)?;
        self.0.write_all(b"\n")
    }
}

/// Calls `visit` with each event of the history in `input`. Blank lines are ignored.
///
/// The inner result is an error if the history is valid, but lacks its end.
pub(crate) fn read_events<E: ToString>(
    mut input: impl BufRead,
    mut visit: impl FnMut(Event) -> Result<(), E>,
) -> Result<Result<(), HistoryError>, HistoryError> {
    let (mut has_header, mut needs_end_marker, mut has_ended) = (false, false, false);
    let mut line = String::new();
    for line_number in 1.. {
        let fail = |message: String| HistoryError { line_number, message };
        line.clear();
        let length = Read::take(&mut input, MAX_LINE_BYTES + 1)
            .read_line(&mut line)
            .map_err(|error| fail(error.to_string()))?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if length as u64 > MAX_LINE_BYTES {
            return Err(fail(format!("the line exceeds the limit of {MAX_LINE_BYTES} bytes")));
        } else if length == 0 && needs_end_marker && !has_ended {
            return Ok(Err(fail(format!("the history is truncated; expected {END_MARKER}"))));
        } else if length == 0 && has_header {
            break;
        } else if length > 0 && text.is_empty() {
            continue;
        } else if has_ended {
            return Err(fail("the history continues after its end marker".to_owned()));
        } else if has_header && text == END_MARKER {
            has_ended = true;
        } else if has_header {
            visit(parse_event(text).map_err(fail)?).map_err(|error| fail(error.to_string()))?;
        } else {
            needs_end_marker = parse_header(text).map_err(fail)? > 1;
            has_header = true;
        }
    }
    Ok(Ok(()))
}

/// Returns the format version.
fn parse_header(text: &str) -> Result<u32, String> {
    match serde_json::from_str(text) {
        Ok(Header { sandplane_history: version @ 1..=FORMAT_VERSION }) => Ok(version),
        Ok(Header { sandplane_history: version }) => {
            Err(format!("history version {version} is not supported; expected {FORMAT_VERSION}"))
        }
        Err(_) => Err(format!("expected the header {{\"sandplane_history\":{FORMAT_VERSION}}}")),
    }
}

fn parse_event(text: &str) -> Result<Event, String> {
    let event = serde_json::from_str(text).map_err(|error| format!("invalid event: {error}"))?;
    if let Event::Session { step, .. } = &event
        && let Some(ByteRange { offset, length, .. }) = step
            .list_ranges()
            .into_iter()
            .find(|range| range.offset.saturating_add(range.length) > VmSize::MAX_BYTES)
    {
        return Err(format!(
            "offset {offset} and length {length} exceed the maximum device size of {} bytes",
            VmSize::MAX_BYTES
        ));
    }
    Ok(event)
}
