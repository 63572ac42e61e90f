//! Stale evictions, resumes and collections on the same sessions, each through another replica.
//!
//! Each round overwrites a session's data and evicts it, so that its previous snapshot becomes
//! garbage when the new one is recorded. Around that instant one replica gets a resume and a second
//! gets a delayed copy of the eviction, while the replica that collects the session examines it.

use std::time::Duration;

use futures::future::{join, join_all};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_client::{Client, ClientConfig, ClientError};
use sandplane_lifecycle::VmSize;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, ResumeSession, Session};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_runtime_sim::World;
use sandplane_workload::history::GuestRequest;
use sandplane_workload::{Entropy, Extent, Fill, RecordedSession, Recorder};

use super::Scenario;
use super::file::Race;
use crate::Cluster;

/// Covers a small upload, its record and the collection that follows.
const MAX_RESUME_DELAY: Duration = Duration::from_millis(1500);
/// Upper bound of the time by which the delayed eviction precedes or follows the resume.
const MAX_EVICTION_SKEW: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const SIZE: VmSize =
    VmSize { memory_bytes: VmSize::ALIGNMENT_BYTES, disk_bytes: VmSize::ALIGNMENT_BYTES };

/// Runs `race` on the timeline that starts now. Returns the number of rejected stale evictions.
pub(super) async fn run_race(
    scenario: &Scenario,
    cluster: &Cluster,
    recorder: &Recorder,
    race_index: usize,
    race: &Race,
) -> u64 {
    let (world, runtime) = (cluster.world(), cluster.client_runtime());
    world.sleep(race.at.0).await;
    let description = format_args!("race on {} sessions", race.session_count);
    cluster.monitor().annotate("race", race.duration.0, description);
    let create_client = |node: crate::Node| {
        let config = ClientConfig {
            coordinator_urls: vec![node.to_url()],
            timeout: CALL_TIMEOUT,
            transfer_timeout: CALL_TIMEOUT,
            guest_timeout: CALL_TIMEOUT,
            ..cluster.create_client_config()
        };
        Client::new(runtime.clone(), config).expect("replica URLs are valid")
    };
    let clients: Vec<_> = cluster.list_replicas().map(create_client).collect();
    let mut rng = world.create_rng(&format!("race {race_index} of {}", scenario.workload.seed));
    let start_racer = |index| {
        let id = format!("race{race_index}-{index}").parse().expect("the id is valid");
        let open_session =
            |client| RecordedSession::new(recorder, &runtime, client, Clone::clone(&id));
        let racer = Racer {
            handles: clients.iter().map(open_session).collect(),
            request: CreateSession {
                memory_bytes: Some(SIZE.memory_bytes),
                disk_bytes: Some(SIZE.disk_bytes),
                ..CreateSession::new(id)
            },
            range: ByteRange {
                device: Device::Memory,
                offset: 0,
                length: cluster.config().page_bytes.into(),
            },
            world: world.clone(),
            rng: ChaCha8Rng::seed_from_u64(rng.random()),
            rejected_count: 0,
        };
        runtime.spawn(racer.run_rounds(world.now() + race.duration.0, race.max_round_delay.0))
    };
    join_all((0..race.session_count.get()).map(start_racer)).await.into_iter().sum()
}

struct Racer {
    /// One for each replica.
    handles: Vec<RecordedSession>,
    request: CreateSession,
    /// The bytes that each round overwrites.
    range: ByteRange,
    world: World,
    rng: ChaCha8Rng,
    rejected_count: u64,
}

impl Racer {
    async fn run_rounds(mut self, end: Duration, max_round_delay: Duration) -> u64 {
        loop {
            let delay = self.rng.random_range(Duration::ZERO..=max_round_delay);
            if self.world.now() + delay >= end {
                return self.rejected_count;
            }
            self.world.sleep(delay).await;
            self.handles.rotate_left(1);
            // The history checker judges every outcome, and faults can fail any call.
            self.run_round().await.ok();
        }
    }

    async fn run_round(&mut self) -> Result<(), ClientError> {
        let (first, second, third) = (&self.handles[0], &self.handles[1], &self.handles[2]);
        let resume = ResumeSession::default();
        first.create(&self.request).await?;
        let session = first.resume(&resume).await?;
        let fill = Fill { key: self.rng.random(), entropy: Entropy::MAX };
        send_to_guest(first, &session, GuestRequest::Read(self.range)).await?;
        let write = GuestRequest::Write(Extent { range: self.range, fill });
        send_to_guest(first, &session, write).await?;
        first.evict(session.epoch).await?;

        self.world.sleep(self.rng.random_range(Duration::ZERO..=MAX_RESUME_DELAY)).await;
        let [eviction_delay, resume_delay] =
            [(); 2].map(|()| self.rng.random_range(Duration::ZERO..=MAX_EVICTION_SKEW));
        let evict_again = async {
            self.world.sleep(eviction_delay).await;
            second.evict(session.epoch).await
        };
        let resume_again = async {
            self.world.sleep(resume_delay).await;
            third.resume(&resume).await
        };
        let (eviction, resumed) = join(evict_again, resume_again).await;
        let is_rejected = eviction.is_err_and(|error| error.code() == Some(ErrorCode::StaleEpoch));
        self.rejected_count += u64::from(is_rejected);
        send_to_guest(third, &resumed?, GuestRequest::Read(self.range)).await
    }
}

async fn send_to_guest(
    handle: &RecordedSession,
    session: &Session,
    request: GuestRequest,
) -> Result<(), ClientError> {
    let route = handle.open_bound_route(session).expect("a resume returns a binding");
    handle.send_guest_request(&route, request).await.map(drop)
}
