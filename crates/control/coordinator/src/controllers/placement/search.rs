//! Probing several hosts at once, to find one that is healthy and how long its answer takes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{self, BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sandplane_lifecycle::{Host, HostHealth, HostId};

use super::{
    MIN_VERDICT_DELAY, PROBE_TIMEOUT, ProbeScope, SLOWNESS_FACTOR, probe_host, record_health,
};
use crate::node::Node;

pub(super) struct Search<'a> {
    node: &'a Node,
    has_started: bool,
    /// Each yields its host, the reply and the reply's latency.
    probes: FuturesUnordered<BoxFuture<'a, (HostId, HostHealth, Duration)>>,
    /// The probed hosts, as unresponsive until they answer.
    candidates: BTreeMap<HostId, (Host, HostHealth)>,
    /// The latency of the first healthy reply.
    latency: Option<Duration>,
}

impl<'a> Search<'a> {
    pub(super) fn new(node: &'a Node) -> Self {
        let (has_started, probes, candidates, latency) = Default::default();
        Self { node, has_started, probes, candidates, latency }
    }

    /// Probes those of `hosts` that were not probed yet. With `awaits_disk`, a healthy reply also
    /// shows that a write to the host's disk has ended.
    pub(super) fn add_candidates(&mut self, hosts: Vec<Host>, awaits_disk: bool) {
        self.has_started = true;
        let (node, sent_at) = (self.node, self.node.runtime.now());
        for host in hosts {
            if self.candidates.contains_key(host.id()) {
                continue;
            }
            self.candidates.insert(host.id().clone(), (host.clone(), HostHealth::Unresponsive));
            let probe = async move {
                let scope = ProbeScope { restoring_vm: None, awaits_disk };
                let health = probe_host(node, &host, scope, PROBE_TIMEOUT).await;
                (host.id().clone(), health, node.runtime.now() - sent_at)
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
        let targets = self.candidates.iter().filter(|(_, it)| it.1 == HostHealth::Healthy);
        targets.map(|(id, _)| id.clone()).collect()
    }

    /// Receives replies until the first healthy one, and returns its latency. Returns `None` once
    /// every probe has ended. Cancelling it loses no reply.
    pub(super) async fn receive_replies(&mut self) -> Option<Duration> {
        while let Some((id, health, latency)) = self.probes.next().await {
            self.candidates.entry(id).and_modify(|candidate| candidate.1 = health);
            if health == HostHealth::Healthy && self.latency.is_none() {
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
    /// commits the health of the hosts without a healthy reply.
    pub(super) async fn record_unhealthy_hosts(mut self) {
        let Some(latency) = self.latency else { return };
        let node = self.node;
        let timeout = MIN_VERDICT_DELAY.max(latency * SLOWNESS_FACTOR);
        node.runtime.timeout(timeout, self.receive_replies()).await.ok();
        let hosts = self.candidates.values().filter(|(_, health)| *health != HostHealth::Healthy);
        join_all(hosts.map(|(host, health)| record_health(node, host, *health))).await;
    }
}
