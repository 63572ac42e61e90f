//! Probing several hosts at once, to find one that is healthy and how long its answer takes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{self, BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sandplane_lifecycle::{Host, HostFaults, HostId};
use sandplane_scheduler::health::{MIN_VERDICT_DELAY, NO_ANSWER, PROBE_TIMEOUT, SLOWNESS_FACTOR};

use super::{Observer, ProbeScope};

pub(super) struct Search<'a> {
    observer: &'a Observer<'a>,
    has_started: bool,
    /// Each yields its host, the reply and the reply's latency.
    probes: FuturesUnordered<BoxFuture<'a, (HostId, HostFaults, Duration)>>,
    /// The probed hosts, as unresponsive until they answer.
    candidates: BTreeMap<HostId, (Host, HostFaults)>,
    /// The latency of the first healthy reply.
    latency: Option<Duration>,
}

impl<'a> Search<'a> {
    pub(super) fn new(observer: &'a Observer<'a>) -> Self {
        let (has_started, probes, candidates, latency) = Default::default();
        Self { observer, has_started, probes, candidates, latency }
    }

    /// Probes those of `hosts` that were not probed yet. With `awaits_disk`, a healthy reply also
    /// shows that a write to the host's disk has ended.
    pub(super) fn add_candidates(&mut self, hosts: Vec<Host>, awaits_disk: bool) {
        self.has_started = true;
        let (observer, sent_at) = (self.observer, self.observer.cluster.runtime.now());
        for host in hosts {
            if self.candidates.contains_key(host.id()) {
                continue;
            }
            self.candidates.insert(host.id().clone(), (host.clone(), NO_ANSWER));
            let probe = async move {
                let scope = ProbeScope { restoring_vm: None, awaits_disk };
                let faults = observer.probe_host(&host, scope, PROBE_TIMEOUT).await;
                (host.id().clone(), faults, observer.cluster.runtime.now() - sent_at)
            };
            self.probes.push(probe.boxed());
        }
    }

    pub(super) fn has_started(&self) -> bool {
        self.has_started
    }

    pub(super) fn has_target(&self) -> bool {
        self.latency.is_some()
    }

    /// Returns the hosts that have answered that they are healthy.
    pub(super) fn list_targets(&self) -> Vec<HostId> {
        let targets = self.candidates.iter().filter(|(_, (_, faults))| faults.is_empty());
        targets.map(|(id, _)| id.clone()).collect()
    }

    /// Receives replies until the first healthy one, and returns its latency. Returns `None` once
    /// every probe has ended. Cancelling it loses no reply.
    pub(super) async fn receive_replies(&mut self) -> Option<Duration> {
        while let Some((id, faults, latency)) = self.probes.next().await {
            self.candidates.entry(id).and_modify(|candidate| candidate.1 = faults);
            if faults.is_empty() && self.latency.is_none() {
                return Some(*self.latency.insert(latency));
            }
        }
        None
    }

    /// Like [`Self::receive_replies`], but does not complete without a first healthy reply.
    pub(super) async fn wait_for_first_target(&mut self) -> Duration {
        match self.receive_replies().await {
            Some(latency) => latency,
            None => future::pending().await,
        }
    }

    /// Waits for the remaining replies until they are much slower than the first healthy one, and
    /// commits the faults of the hosts without a healthy reply.
    pub(super) async fn record_unhealthy_hosts(mut self) {
        let Some(latency) = self.latency else { return };
        let observer = self.observer;
        let timeout = MIN_VERDICT_DELAY.max(latency * SLOWNESS_FACTOR);
        observer.cluster.runtime.timeout(timeout, self.receive_replies()).await.ok();
        let hosts = self.candidates.values().filter(|(_, faults)| !faults.is_empty());
        join_all(hosts.map(|(host, faults)| observer.record_faults(host, *faults))).await;
    }
}
