//! Retries and hedging of idempotent requests, for clients, nodes and the object store.

mod backoff;
mod call;
mod policy;

pub use backoff::Backoff;
pub use call::HedgedCall;
pub use policy::{HedgeConfig, HedgePolicy};
