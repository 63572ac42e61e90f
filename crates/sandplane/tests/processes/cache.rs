//! The host cache: deleted sessions and a full disk.
