//! The HTTP API of the stand-in VM's guest.

pub use sandplane_vm::Device;
use serde::{Deserialize, Serialize};

/// Maximum length of one read or write.
pub const MAX_TRANSFER_BYTES: u64 = 64 << 20;
/// Response header of a read: the number of writes applied before it.
pub const WRITE_SEQUENCE_HEADER: &str = "write-sequence";
/// Set by the host on every response of a guest: the `rollback_count` of the VM that has answered.
pub const ROLLBACK_COUNT_HEADER: &str = "sandplane-rollback-count";
/// Set by a Linux guest's agent on every response, also on one that it forwards from a guest's
/// server. A response with it is no refusal by a proxy, whatever else it contains.
pub const GUEST_AGENT_HEADER: &str = "sandplane-guest-agent";

/// Response of a write and of `GET status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestStatus {
    /// Number of writes applied.
    pub write_sequence: u64,
}

/// A range of bytes of one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ByteRange {
    /// The device that holds the range.
    pub device: Device,
    /// Offset of the first byte.
    pub offset: u64,
    /// Number of bytes.
    pub length: u64,
}

/// Body of `POST digest`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DigestRequest {
    /// Text that is hashed first, as UTF-8.
    pub nonce: String,
    /// Ranges that are hashed next, in order.
    pub ranges: Vec<ByteRange>,
}

/// Response of `POST digest`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// SHA-256 in lower-case hexadecimal.
    pub sha256: String,
    /// Number of writes applied.
    pub write_sequence: u64,
}

/// Body of `PUT background-writes`: writes that the guest makes by itself while it runs, to
/// pseudo-random pages of `range`. They do not count in `write_sequence`, and the setting is saved
/// with the snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackgroundWrites {
    /// The bytes that may be overwritten.
    pub range: ByteRange,
    /// Write rate; 0 stops the writes.
    pub bytes_per_minute: u64,
}
