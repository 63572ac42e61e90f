//! What a workload needs from its surroundings besides the HTTP API.

use async_trait::async_trait;
use sandplane_lifecycle::SessionId;
use sandplane_throttle::StoreProfile;
use serde::Serialize;

use crate::file::{Action, Fault};
use crate::generator::{Population, TemplateImage};

/// Why an [`Environment`] failed.
pub type EnvironmentError = Box<dyn std::error::Error + Send + Sync>;

/// Traffic of the object store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct StoreUsage {
    /// Number of PUTs.
    pub put_requests: u64,
    /// Number of GETs and HEADs.
    pub get_requests: u64,
    /// Bytes of all PUTs.
    pub uploaded_bytes: u64,
    /// Bytes of all GETs.
    pub downloaded_bytes: u64,
}

impl StoreUsage {
    /// Returns the traffic since `earlier`, or `None` if the store restarted its counters.
    pub(crate) fn subtract(self, earlier: Self) -> Option<Self> {
        Some(Self {
            put_requests: self.put_requests.checked_sub(earlier.put_requests)?,
            get_requests: self.get_requests.checked_sub(earlier.get_requests)?,
            uploaded_bytes: self.uploaded_bytes.checked_sub(earlier.uploaded_bytes)?,
            downloaded_bytes: self.downloaded_bytes.checked_sub(earlier.downloaded_bytes)?,
        })
    }
}

/// A real or simulated cluster.
#[async_trait]
pub trait Environment: Send + Sync {
    /// Fails if this environment cannot perform `action`. It is called for the whole timeline
    /// before anything else.
    fn check_action(&self, action: &Action) -> Result<(), EnvironmentError>;

    /// Uploads and registers `template`, unless one of its name exists.
    async fn add_template(&self, template: &TemplateImage) -> Result<(), EnvironmentError>;

    /// Puts every session of `population` into the cluster as an idle one, without the API, after
    /// the templates were added. The active sessions are then warmed up for one `idle_timeout`.
    /// Returns `false` to have them created and written through the API instead.
    async fn preload_sessions(&self, _population: &Population) -> Result<bool, EnvironmentError> {
        Ok(false)
    }

    /// The last step of the setup.
    async fn complete_setup(&self) -> Result<(), EnvironmentError> {
        Ok(())
    }

    /// Called after the setup. The timeline starts when it returns.
    async fn begin_load(&self) {}

    /// Called after the load and the timeline. The audit starts when it returns.
    async fn end_load(&self) {}

    /// Called when the audit finds `session` unsettled. An environment that knows the pending bytes
    /// waits until it has settled, and checks the settling bound. That time does not count toward
    /// `settle_timeout`.
    async fn wait_until_settled(&self, _session: &SessionId) {}

    /// Returns whether the environment itself checks that every session settles and none dies
    /// needlessly. Otherwise the audit also reads the sessions outside its sample.
    fn checks_all_sessions(&self) -> bool {
        false
    }

    /// Injects `fault`, and returns once it has healed. It returns at once if `fault` has no
    /// `duration`.
    async fn inject_fault(&self, fault: &Fault) -> Result<(), EnvironmentError>;

    /// Replaces the object store's profile.
    async fn set_store_profile(&self, profile: &StoreProfile) -> Result<(), EnvironmentError>;

    /// Returns the store's traffic since it started, if it is known.
    async fn read_store_usage(&self) -> Option<StoreUsage>;
}
