//! Rust client of Sandplane.
//!
//! [`Client`] has one method per API route. These requests are idempotent, so it retries them and
//! fails over between coordinators. [`Guest`] sends requests to a session's VM, and repeats one
//! only when it is known not to have been applied.
//!
//! ```no_run
//! use sandplane_client::{Client, ClientConfig, Device};
//!
//! # async fn run(runtime: sandplane_runtime::Runtime) -> Result<(), Box<dyn std::error::Error>> {
//! let api_token = std::fs::read_to_string("api-token")?.trim().parse()?;
//! let config = ClientConfig::new(vec!["http://127.0.0.1:7401".into()], api_token);
//! let client = Client::new(runtime, config)?;
//!
//! let session = client.create_default_session().await?;
//! let guest = client.open_guest(&session.id);
//! guest.write(Device::Disk, 0, "hello".into()).await?;
//!
//! client.evict_session(&session.id, session.epoch).await?;
//! client.wait_for_eviction(&session.id, session.epoch).await?;
//!
//! // The handle finds its binding outdated, resumes the session and reads from the new host.
//! assert_eq!(guest.read(Device::Disk, 0, 5).await?.data, "hello");
//! # Ok(())
//! # }
//! ```

mod batch;
mod catalog;
mod cells;
mod client;
mod config;
mod download;
mod error;
mod exchange;
mod failover;
mod fleet;
mod guest;
mod guest_route;
mod inspection;
mod known_fields;
mod network;
mod resume;
mod rollback;
mod rollback_watch;
mod settings;
mod store;
mod tenants;
mod wait;

pub use client::Client;
pub use config::{ClientConfig, InvalidConfig, parse_base_url};
pub use error::{Cause, ClientError, Outcome};
pub use guest::{Guest, GuestRead};
#[doc(hidden)]
pub use resume::CompletedResume;
pub use rollback_watch::RollbackWatch;
pub use sandplane_protocol::guest::Device;
