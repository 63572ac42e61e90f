//! A closed-loop load of random operations: several clients race on a few sessions.

mod actor;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{Epoch, HostId, SessionId, TemplateName, VmSize};
use sandplane_protocol::api::Session;
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_runtime::{Backoff, Instant, Runtime};

use crate::content::Extent;
use crate::recorded_session::RecordedSession;
use crate::recorder::Recorder;

/// Parameters of a [`RandomLoad`].
#[derive(Clone, Debug, PartialEq)]
pub struct RandomLoadConfig {
    /// Determines the operations and the data.
    pub seed: u64,
    /// Start of every session id. It must be a valid id, and unique within the cluster.
    pub id_prefix: SessionId,
    /// Number of sessions in use at a time, at least 1. A dead session is replaced.
    pub session_count: usize,
    /// Zipf exponent of the choice of a session; 0 is uniform.
    pub popularity_skew: f64,
    /// Size of each sandbox.
    pub size: VmSize,
    /// The template of every second session, and its contents. It must exist and have `size`.
    pub template: Option<(TemplateName, Vec<Extent>)>,
    /// Maximum length of a read or write, at least 1.
    pub max_transfer_bytes: u64,
    /// A client waits for a uniformly random time up to this between its operations.
    pub max_think_time: Duration,
    /// The cluster's `idle_timeout`. Sessions are sometimes unused for about this long.
    pub idle_timeout: Duration,
    /// Probability that a client accepts a required rollback instead of waiting for the host.
    pub rollback_probability: f64,
    /// Whether clients drain and undrain hosts, one at a time.
    pub drains_hosts: bool,
    /// Clients set idle timeouts of up to this many seconds. 0: they set none.
    pub max_idle_timeout_seconds: u64,
    /// Size of the end of memory to which guests write without requests, and which clients do not
    /// read. It must be less than the memory's size. 0: guests write only on request.
    pub background_bytes: u64,
    /// Whether stored objects may be damaged until the audit.
    pub allows_damage: bool,
}

impl RandomLoadConfig {
    /// Returns a configuration with 4 sessions of 16 KiB of memory and 16 KiB of disk.
    pub fn new(seed: u64, idle_timeout: Duration) -> Self {
        Self {
            seed,
            id_prefix: "s".parse().expect("a letter is a valid session id"),
            session_count: 4,
            popularity_skew: 1.0,
            size: VmSize { memory_bytes: 16 << 10, disk_bytes: 16 << 10 },
            template: None,
            max_transfer_bytes: 6000,
            max_think_time: Duration::from_millis(500),
            idle_timeout,
            rollback_probability: 0.3,
            drains_hosts: true,
            max_idle_timeout_seconds: 0,
            background_bytes: 0,
            allows_damage: false,
        }
    }

    /// Returns the range to which guests write without requests.
    pub fn get_background_range(&self) -> ByteRange {
        let offset = self.get_checked_size().memory_bytes;
        ByteRange { device: Device::Memory, offset, length: self.background_bytes }
    }

    /// Returns the size of the part of a sandbox that only clients write.
    fn get_checked_size(&self) -> VmSize {
        VmSize { memory_bytes: self.size.memory_bytes - self.background_bytes, ..self.size }
    }
}

/// What the clients share about one session.
#[derive(Default)]
struct SessionNotes {
    /// The epoch of the latest request for a required rollback, which later resumes repeat.
    rollback_epoch: Option<Epoch>,
    is_declared: bool,
    is_created: bool,
    /// Recent responses with a binding, by ascending epoch. The older ones have stale tokens.
    bound_sessions: Vec<Session>,
    /// No client uses the guest before this time, so that the session can become idle.
    paused_until: Instant,
    /// A write has an unknown outcome, and no digest of the whole sandbox has resolved it.
    needs_digest: bool,
    /// Number of writes with an unknown outcome that no later epoch fences.
    unfenced_write_count: u32,
}

struct SharedState {
    /// Every session that was ever used; its index is part of its id.
    sessions: Vec<SessionNotes>,
    /// Indexes of the sessions in use, most popular first.
    slots: Vec<usize>,
    /// Hosts that a drain was sent to, and no successful undrain since.
    drained_hosts: BTreeSet<HostId>,
    /// As of the last listing.
    hosts: Vec<HostId>,
}

/// A cheaply cloned handle to the load. Run [`Self::run_client`] several times concurrently, heal
/// all faults, run [`Self::audit`], and read the result from the [`Recorder`].
#[derive(Clone)]
pub struct RandomLoad {
    config: Arc<RandomLoadConfig>,
    recorder: Recorder,
    state: Arc<Mutex<SharedState>>,
}

impl RandomLoad {
    /// Creates the load. It sends no request.
    pub fn new(config: RandomLoadConfig, recorder: Recorder) -> Self {
        let state = SharedState {
            sessions: (0..config.session_count).map(|_| SessionNotes::default()).collect(),
            slots: (0..config.session_count).collect(),
            drained_hosts: BTreeSet::new(),
            hosts: Vec::new(),
        };
        Self { config: Arc::new(config), recorder, state: Arc::new(Mutex::new(state)) }
    }

    /// Sends one operation at a time for `duration`, then cancels the one in flight. Each
    /// `client_index` has its own random stream. Short timeouts in `client` keep the load going
    /// during faults.
    pub async fn run_client(
        &self,
        client_index: u64,
        runtime: &Runtime,
        client: &Client,
        duration: Duration,
    ) {
        let actor = actor::Actor::new(self, client_index, runtime, client);
        let Err(_) = runtime.timeout(duration, actor.run()).await;
    }

    /// Undrains the hosts that the load drained, then audits every session with
    /// [`RecordedSession::audit`]. It leaves the surviving sessions active.
    pub async fn audit(&self, runtime: &Runtime, client: &Client, settle_timeout: Duration) {
        let undrain_hosts = async {
            let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));
            while self.undrain_hosts(client).await.is_err() {
                backoff.wait(runtime).await;
            }
        };
        // A cluster that cannot undrain fails the sessions' audits.
        runtime.timeout(settle_timeout, undrain_hosts).await.ok();
        let sessions = self.open_sessions(runtime, client);
        let size = self.config.get_checked_size();
        join_all(sessions.iter().map(|session| session.audit(size, settle_timeout))).await;
    }

    /// Returns a handle to every session that the load has used.
    pub fn open_sessions(&self, runtime: &Runtime, client: &Client) -> Vec<RecordedSession> {
        let session_count = self.state.lock().sessions.len();
        (0..session_count).map(|index| self.open_session(index, runtime, client)).collect()
    }

    fn open_session(&self, index: usize, runtime: &Runtime, client: &Client) -> RecordedSession {
        let id = format!("{}-{index}", self.config.id_prefix);
        let id = id.parse().expect("id_prefix leaves room for the session's index");
        let session = RecordedSession::new(&self.recorder, runtime, client, id);
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.sessions[index].is_declared, true) {
            if let Some((_, extents)) = self.get_template(index) {
                session.declare_contents(extents.clone());
            }
            if self.config.allows_damage {
                session.allow_damage();
            }
        }
        session
    }

    fn get_template(&self, index: usize) -> Option<&(TemplateName, Vec<Extent>)> {
        self.config.template.as_ref().filter(|_| index.is_multiple_of(2))
    }

    async fn undrain_hosts(&self, client: &Client) -> Result<(), ClientError> {
        for host in client.list_hosts().await? {
            if self.state.lock().drained_hosts.contains(&host.id) {
                self.recorder.set_draining(client, &host.id, host.generation, false).await?;
                self.state.lock().drained_hosts.remove(&host.id);
            }
        }
        Ok(())
    }
}
