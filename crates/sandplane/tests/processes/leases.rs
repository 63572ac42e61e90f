//! Leases under quorum loss and slow heartbeats.
