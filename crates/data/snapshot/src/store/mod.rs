//! Requests to the object store.

pub(crate) mod escaping;
pub(crate) mod hedging;
pub(crate) mod page_hashes;
pub(crate) mod reader;
pub(crate) mod requests;
pub(crate) mod suspects;
pub(crate) mod unreadable;
