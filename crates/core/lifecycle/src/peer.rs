//! The host from whose cache a restore may read (R32).

use std::fmt;

use sandplane_encoding::Numbered;
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Host, HostHealth, LeaseState, Session, VmId};

/// Opens the objects of one snapshot in the cache of one host. `Debug` does not show it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadToken(pub [u8; 32]);

impl fmt::Debug for ReadToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReadToken(..)")
    }
}

/// A host that may have cached an assignment's saved snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct PeerGrant {
    /// The host's base URL.
    #[tag(1)]
    pub url: String,
    /// Is valid for that host and that snapshot.
    #[tag(2, required)]
    pub token: ReadToken,
}

impl ClusterState {
    /// Returns the host that probably has the snapshot that the starting VM `vm` of `session` restores. For
    /// a fork that has never run, that is the host of its parent.
    pub fn find_peer(&self, session: &Session, vm: VmId) -> Option<&Host> {
        let (placement, skips_peer) = match &session.starting {
            Some(starting) => (&starting.placement, starting.skips_peer),
            None => (&session.get_migration()?.destination, false),
        };
        let writer = session.saved()?.snapshot.origin.get_session()?;
        let host = match session.get_last_host() {
            Some(id) => self.get_host(id),
            None => self.get_host(self.get_session(writer)?.get_last_host()?),
        }?;
        let is_usable = placement.vm == vm
            && !skips_peer
            && placement.host != *host.id()
            && host.lease().state < LeaseState::Suspect
            && !host.faults().contains(HostHealth::Unresponsive);
        is_usable.then_some(host)
    }
}
