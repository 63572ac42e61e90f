//! One client of the random load.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::num::NonZeroU16;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_client::{Client, ClientError, Outcome};
use sandplane_lifecycle::{DeadReason, Epoch, Generation, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, ListSessions, ResumeSession, Session};
use sandplane_protocol::guest::{BackgroundWrites, ByteRange, Device};
use sandplane_runtime::Runtime;
use sandplane_vm::PAGE_BYTES;

use super::{RandomLoad, SessionNotes};
use crate::audit::list_all_ranges;
use crate::content::{Entropy, Extent, Fill, mix};
use crate::file::Number;
use crate::generator::draw_zipf_rank;
use crate::history::GuestRequest;
use crate::recorded_session::{GuestRoute, RecordedSession};

/// Number of bindings kept per session, as a source of stale tokens and epochs.
const MAX_BINDINGS: usize = 4;
/// Each unfenced write of unknown outcome multiplies the checker's candidates, so past this number
/// a session is written only with the token of a known epoch.
const MAX_UNFENCED_WRITES: u32 = 6;
const STALE_PROBABILITY: f64 = 0.1;
const REPEATED_DRAIN_PROBABILITY: f64 = 0.3;
/// Probability of choosing among all sessions, dead ones included, instead of those in use.
const ANY_SESSION_PROBABILITY: f64 = 0.04;

#[derive(Clone, Copy)]
enum Action {
    Write,
    Read,
    Digest,
    Status,
    Create,
    Get,
    Resume,
    Evict,
    Checkpoint,
    Delete,
    Pause,
    ToggleDrain,
    List,
    SetIdleTimeout,
    SetBackgroundWrites,
}

const ACTION_WEIGHTS: [(Action, u32); 15] = [
    (Action::Write, 64),
    (Action::Read, 20),
    (Action::Digest, 20),
    (Action::Status, 4),
    (Action::Create, 2),
    (Action::Get, 20),
    (Action::Resume, 16),
    (Action::Evict, 20),
    (Action::Checkpoint, 12),
    (Action::Delete, 2),
    (Action::Pause, 5),
    (Action::ToggleDrain, 3),
    (Action::List, 2),
    (Action::SetIdleTimeout, 16),
    (Action::SetBackgroundWrites, 8),
];

pub(super) struct Actor<'a> {
    load: &'a RandomLoad,
    runtime: &'a Runtime,
    client: &'a Client,
    rng: ChaCha8Rng,
    /// By session index. Each keeps the binding that the client library last resolved.
    resolving_routes: BTreeMap<usize, GuestRoute>,
}

/// The session of one operation.
struct Target {
    index: usize,
    session: RecordedSession,
}

impl<'a> Actor<'a> {
    pub(super) fn new(
        load: &'a RandomLoad,
        client_index: u64,
        runtime: &'a Runtime,
        client: &'a Client,
    ) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(mix(load.config.seed, client_index));
        Self { load, runtime, client, rng, resolving_routes: BTreeMap::new() }
    }

    pub(super) async fn run(mut self) -> Infallible {
        loop {
            let think_time =
                self.rng.random_range(Duration::ZERO..=self.load.config.max_think_time);
            self.runtime.sleep(think_time).await;
            let target = self.choose_target();
            let action = self.choose_action(&target);
            if let Err(error) = self.perform(action, &target).await {
                // The checker has seen the outcome of the recovery too.
                self.recover(&target, error.code()).await.ok();
            }
        }
    }

    fn update_notes<T>(&self, target: &Target, update: impl FnOnce(&mut SessionNotes) -> T) -> T {
        update(&mut self.load.state.lock().sessions[target.index])
    }

    fn choose_target(&mut self) -> Target {
        let state = self.load.state.lock();
        let index = if self.rng.random_bool(ANY_SESSION_PROBABILITY) {
            self.rng.random_range(0..state.sessions.len())
        } else {
            let skew = Number(self.load.config.popularity_skew);
            state.slots[draw_zipf_rank(state.slots.len() as u32, skew, &mut self.rng) as usize]
        };
        drop(state);
        Target { index, session: self.load.open_session(index, self.runtime, self.client) }
    }

    fn choose_action(&mut self, target: &Target) -> Action {
        let config = &self.load.config;
        let get_weight = |&(action, weight): &(Action, u32)| match action {
            Action::SetIdleTimeout if config.max_idle_timeout_seconds == 0 => 0,
            Action::SetBackgroundWrites if config.background_bytes == 0 => 0,
            _ => weight,
        };
        let (action, _) = *ACTION_WEIGHTS
            .choose_weighted(&mut self.rng, get_weight)
            .expect("the sum of the weights is positive");
        self.update_notes(target, |notes| match action {
            _ if !notes.is_created => Action::Create,
            Action::ToggleDrain | Action::List => action,
            _ if self.runtime.now() < notes.paused_until => Action::Get,
            _ => action,
        })
    }

    async fn perform(&mut self, action: Action, target: &Target) -> Result<(), ClientError> {
        let config = &self.load.config;
        let session = &target.session;
        let response = match action {
            Action::Write
            | Action::Read
            | Action::Digest
            | Action::Status
            | Action::SetBackgroundWrites => {
                return self.use_guest(action, target).await;
            }
            Action::Create => {
                let request = CreateSession {
                    template: self.load.get_template(target.index).map(|(name, _)| name.clone()),
                    memory_bytes: Some(config.size.memory_bytes),
                    disk_bytes: Some(config.size.disk_bytes),
                    metadata: Some([("owner".to_owned(), target.index.to_string())].into()),
                    ..CreateSession::new(session.id.clone())
                };
                session.create(&request).await?
            }
            Action::Get => session.get().await?,
            Action::Resume => session.resume(&self.choose_resume_request(target)).await?,
            Action::Evict => session.evict(self.choose_epoch(target)).await?,
            Action::Checkpoint => session.checkpoint(self.choose_epoch(target)).await?,
            Action::SetIdleTimeout => {
                let seconds = self.rng.random_range(0..=config.max_idle_timeout_seconds);
                session.set_idle_timeout(Some(seconds).filter(|&it| it > 0)).await?
            }
            Action::Delete => {
                let epoch = self.rng.random_bool(0.7).then(|| self.choose_epoch(target));
                session.delete(epoch).await?;
                // The old token must fail at once.
                if let Some(route) = self.choose_bound_route(target) {
                    session.send_guest_request(&route, GuestRequest::Status).await.ok();
                }
                session.get().await?
            }
            Action::Pause => {
                let pause = config.idle_timeout.mul_f64(self.rng.random_range(0.8..1.6));
                self.update_notes(target, |notes| notes.paused_until = self.runtime.now() + pause);
                return Ok(());
            }
            Action::ToggleDrain => return self.toggle_drain().await,
            Action::List => {
                let query = ListSessions { limit: Some(10), ..ListSessions::default() };
                return self.client.list_sessions(&query).await.map(drop);
            }
        };
        self.note_response(target, response);
        Ok(())
    }

    /// Reacts to a refusal as an application would.
    async fn recover(
        &mut self,
        target: &Target,
        code: Option<ErrorCode>,
    ) -> Result<(), ClientError> {
        let session = &target.session;
        let response = match code {
            Some(ErrorCode::NotServing | ErrorCode::StaleEpoch) if self.rng.random_bool(0.7) => {
                session.resume(&self.choose_resume_request(target)).await?
            }
            _ => session.get().await?,
        };
        let epoch = response.epoch;
        let rolls_back = response.rollback_required
            && self.rng.random_bool(self.load.config.rollback_probability);
        self.note_response(target, response);
        if rolls_back {
            self.update_notes(target, |notes| notes.rollback_epoch = Some(epoch));
            self.note_response(target, session.roll_back(epoch).await?);
        }
        Ok(())
    }

    fn note_response(&mut self, target: &Target, response: Session) {
        let mut state = self.load.state.lock();
        // A repair revives a session with a snapshot, and so can the return of a lost host.
        let is_replaced = response
            .dead_reason
            .filter(|_| response.saved_snapshot.is_none())
            .is_some_and(|reason| reason != DeadReason::HostLost || self.rng.random_bool(0.2));
        if is_replaced && let Some(rank) = state.slots.iter().position(|it| *it == target.index) {
            state.slots[rank] = state.sessions.len();
            state.sessions.push(SessionNotes::default());
        }
        let notes = &mut state.sessions[target.index];
        notes.is_created |= response.state != SessionState::Resuming;
        let is_newest = notes.bound_sessions.last().is_none_or(|last| last.epoch < response.epoch);
        if is_newest && response.binding.is_some() {
            if notes.bound_sessions.len() == MAX_BINDINGS {
                notes.bound_sessions.remove(0);
            }
            notes.bound_sessions.push(response);
        }
    }

    /// Applies `read` to the newest known binding, or sometimes to an older one.
    fn choose_binding<T>(
        &mut self,
        target: &Target,
        read: impl FnOnce(&Session) -> T,
    ) -> Option<T> {
        let state = self.load.state.lock();
        let bound_sessions = &state.sessions[target.index].bound_sessions;
        match self.rng.random_bool(STALE_PROBABILITY) {
            true => bound_sessions.choose(&mut self.rng).map(read),
            false => bound_sessions.last().map(read),
        }
    }

    fn choose_epoch(&mut self, target: &Target) -> Epoch {
        self.choose_binding(target, |session| session.epoch).unwrap_or_default()
    }

    fn choose_bound_route(&mut self, target: &Target) -> Option<GuestRoute> {
        self.choose_binding(target, |session| target.session.open_bound_route(session)).flatten()
    }

    fn choose_resume_request(&mut self, target: &Target) -> ResumeSession {
        let epoch = self.rng.random_bool(0.25).then(|| self.choose_epoch(target));
        // Such a request needs no rollback when it is sent. `recover` requests the real ones.
        let allow_rollback = epoch.is_some() && self.rng.random_bool(0.6);
        let rollback_epoch = self.update_notes(target, |notes| notes.rollback_epoch);
        if let Some(epoch) = rollback_epoch.filter(|_| self.rng.random_bool(STALE_PROBABILITY)) {
            return ResumeSession {
                allow_rollback: true,
                epoch: Some(epoch),
                ..Default::default()
            };
        }
        let host = self.load.state.lock().hosts.choose(&mut self.rng).cloned();
        ResumeSession {
            allow_rollback,
            epoch,
            host: host.filter(|_| self.rng.random_bool(0.25)),
            ..Default::default()
        }
    }

    fn choose_range(&mut self) -> ByteRange {
        let config = &self.load.config;
        let size = config.get_checked_size();
        let (device, device_bytes) = match self.rng.random() {
            true => (Device::Memory, size.memory_bytes),
            false => (Device::Disk, size.disk_bytes),
        };
        let mut offset = self.rng.random_range(0..device_bytes);
        let mut length = self.rng.random_range(1..=config.max_transfer_bytes);
        if self.rng.random_bool(0.3) {
            offset -= offset % u64::from(PAGE_BYTES);
            length = length.next_multiple_of(PAGE_BYTES.into());
        }
        ByteRange { device, offset, length: length.min(device_bytes - offset) }
    }

    fn choose_fill(&mut self) -> Fill {
        // Pages that become zero again take a separate path through a snapshot.
        let key = if self.rng.random_bool(0.1) { 0 } else { self.rng.random() };
        let page_words = NonZeroU16::new(PAGE_BYTES as u16 / 8).expect("a page has several words");
        Fill {
            key,
            entropy: Entropy {
                page_words,
                random_pages: 51,
                random_words: 16,
                structured_words: 0,
            },
        }
    }

    async fn use_guest(&mut self, action: Action, target: &Target) -> Result<(), ClientError> {
        let session = &target.session;
        let (needs_digest, unfenced_write_count) =
            self.update_notes(target, |notes| (notes.needs_digest, notes.unfenced_write_count));
        let nonce = format!("{:x}", self.rng.random::<u64>());
        let is_full_digest = match action {
            Action::Write => needs_digest,
            Action::Digest => needs_digest || self.rng.random(),
            _ => false,
        };
        let request = match action {
            _ if is_full_digest => {
                let ranges = list_all_ranges(self.load.config.get_checked_size());
                GuestRequest::Digest { nonce, ranges }
            }
            Action::Write => {
                GuestRequest::Write(Extent { range: self.choose_range(), fill: self.choose_fill() })
            }
            Action::Read => GuestRequest::Read(self.choose_range()),
            Action::Digest => GuestRequest::Digest {
                nonce,
                ranges: vec![self.choose_range(), self.choose_range()],
            },
            Action::SetBackgroundWrites => {
                let range = self.load.config.get_background_range();
                let bytes_per_minute = range.length * self.rng.random_range(0..=60);
                GuestRequest::BackgroundWrites(BackgroundWrites { range, bytes_per_minute })
            }
            _ => GuestRequest::Status,
        };
        let is_write = matches!(request, GuestRequest::Write(_));
        let is_bound =
            self.rng.random_bool(0.6) || (is_write && unfenced_write_count >= MAX_UNFENCED_WRITES);
        let route = if is_bound {
            let Some(route) = self.choose_bound_route(target) else {
                return self.recover(target, Some(ErrorCode::NotServing)).await;
            };
            route
        } else if self.rng.random() {
            session.open_proxied_route()
        } else {
            let route = self.resolving_routes.entry(target.index);
            route.or_insert_with(|| session.open_resolving_route()).clone()
        };

        let result = session.send_guest_request(&route, request).await;
        self.update_notes(target, |notes| match &result {
            Ok(_) if is_full_digest && needs_digest => notes.needs_digest = false,
            Err(error) if is_write && error.outcome == Outcome::Unknown => {
                notes.needs_digest = true;
                notes.unfenced_write_count += u32::from(!is_bound);
            }
            _ => {}
        });
        result.map(drop)
    }

    async fn toggle_drain(&mut self) -> Result<(), ClientError> {
        if !self.load.state.lock().drained_hosts.is_empty() {
            return self.load.undrain_hosts(self.client).await;
        }
        let hosts = self.client.list_hosts().await?;
        let host = {
            let mut state = self.load.state.lock();
            state.hosts = hosts.iter().map(|host| host.id.clone()).collect();
            let may_drain =
                self.load.config.drains_hosts && hosts.len() > 1 && state.drained_hosts.is_empty();
            let Some(host) = hosts.choose(&mut self.rng).filter(|_| may_drain) else {
                return Ok(());
            };
            state.drained_hosts.insert(host.id.clone());
            host
        };
        let age = u64::from(self.rng.random_bool(STALE_PROBABILITY));
        let generation = Generation(host.generation.0.saturating_sub(age));
        let drain = || self.load.recorder.set_draining(self.client, &host.id, generation, true);
        if self.rng.random_bool(REPEATED_DRAIN_PROBABILITY) {
            drain().await?;
        }
        drain().await
    }
}
