//! Transferring a running VM's unsaved writes between two hosts (R33).
//!
//! The destination restores the saved snapshot, and pulls the pages written since in rounds. Each round is
//! a capture on top of the previous one. The last is that of the frozen VM.

pub(crate) mod destination;
pub(crate) mod source;

use std::time::Duration;

use bytes::Bytes;
use roaring::RoaringBitmap;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{Handover, UnsavedAges};
use sandplane_protocol::migration::MigrationAccess;
use sandplane_protocol::rpc::{decode_message, encode_message};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_vm::{Device, PageSets};

use crate::host::Host;

const PING_TIMEOUT: Duration = Duration::from_secs(3);
const PING_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Numbered)]
pub(crate) struct MigrationRequest {
    #[tag(1, required)]
    access: MigrationAccess,
    /// From 1. Only the source's latest round, and the start of the next, are valid.
    #[tag(2)]
    round_number: u32,
    #[tag(3, required)]
    step: Step,
}

#[derive(Clone, Debug, Numbered)]
enum Step {
    /// The reply is an `Option<Round>`. After `None` the request is repeated.
    #[tag(1)]
    Capture {
        #[tag(1)]
        is_last: bool,
    },
    /// The reply is the contents of these pages of the round. It is empty if a checkpoint has ended the round,
    /// and the next round then has every page written since the saved snapshot.
    #[tag(2)]
    Read(Device, RoaringBitmap),
}

#[derive(Clone, Debug, Default, Numbered)]
struct Round {
    /// The pages written since the previous round, or since the saved snapshot.
    #[tag(1)]
    pages: PageSets,
    /// Set if the VM is frozen, and runs no more unless the migration is aborted.
    #[tag(2)]
    handover: Option<UnsavedAges>,
    /// Empty without `handover`.
    #[tag(3)]
    device_state: Bytes,
    /// Set with `handover`, except by release 0cb8704b.
    #[tag(4, hint)]
    record: Option<Handover>,
}

fn encode_round(round: Option<&Round>) -> Bytes {
    encode_message(&round).into()
}

fn decode_round(data: &[u8]) -> Result<Option<Round>, ApiError> {
    decode_message(data)
}

/// No snapshot's hash covers the transferred pages, so each reply carries its checksum in this header.
const CHECKSUM_HEADER: &str = "sandplane-crc32";

/// Completes once a coordinator has just answered, and heartbeats succeed. Both hosts await this before the last
/// round, because only a commit ends the source's freeze.
async fn wait_for_coordinator(host: &Host) {
    while !host.link.ping_replica(PING_TIMEOUT).await || host.state.lock().is_heartbeat_failing {
        host.runtime.sleep(PING_RETRY_DELAY).await;
    }
}

fn create_error(message: impl std::fmt::Display) -> ApiError {
    ErrorCode::Unavailable.with_message(message)
}
