//! Translating a scenario's faults to the injector's.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join, join_all};
use sandplane_vm_sim::DiskLoss;
use sandplane_workload::file::{self, Action, FaultTarget, InvalidWorkload, Time, require};

use super::Scenario;
use super::file::{HostEffect, HostFault, MessageEffect};
use super::scale::Scale;
use crate::{Cluster, DiskFault, Fault, FaultKind, MessageFault, Node, inject_faults};

/// Returns what `action` must be, if the simulator cannot perform it.
pub(super) fn check_action(action: &Action) -> Result<(), &'static str> {
    match action {
        Action::Fault(file::Fault { target: FaultTarget::Store, kind, .. })
            if !matches!(kind, file::FaultKind::Kill | file::FaultKind::Pause) =>
        {
            Err("be `kill` or `pause` if its target is the store")
        }
        _ => Ok(()),
    }
}

fn stops_node(kind: file::FaultKind) -> bool {
    matches!(kind, file::FaultKind::Kill | file::FaultKind::PowerLoss | file::FaultKind::EraseDisk)
}

/// Returns the numbers of `count` hosts from `first_index` on, in ascending order of id.
pub(super) fn select_hosts(cluster: &Cluster, first_index: u32, count: u32) -> Vec<usize> {
    let mut numbers: Vec<_> = (1..=cluster.config().host_count).collect();
    numbers.sort_by_cached_key(|&number| cluster.get_host_id(number));
    numbers.drain(first_index as usize..(first_index + count) as usize).collect()
}

impl Scenario {
    /// Returns the timeline's faults, each with its start.
    pub(super) fn list_node_faults(&self) -> impl Iterator<Item = (Duration, &file::Fault)> {
        self.workload.timeline.iter().filter_map(|entry| match &entry.action {
            Action::Fault(fault) => Some((entry.at.0, fault)),
            _ => None,
        })
    }

    /// Refuses a fault that never heals if sessions need not settle during it. The run would report
    /// that as a violation.
    pub fn check_endless_faults(&self) -> Result<(), InvalidWorkload> {
        self.workload.timeline.iter().enumerate().try_for_each(|(index, entry)| {
            let Action::Fault(fault) = &entry.action else { return Ok(()) };
            let can_settle = match fault.target {
                FaultTarget::Store => false,
                FaultTarget::Host => fault.kind != file::FaultKind::PartitionStore,
                FaultTarget::Coordinator | FaultTarget::Leader => stops_node(fault.kind),
            };
            require(
                can_settle || fault.duration.is_some(),
                format_args!("timeline[{index}]"),
                "have a `duration`, unless it stops a coordinator or takes a host from the fleet",
            )
        })
    }

    /// Describes each `lost_responses` whose path has selected no message.
    pub(super) fn list_unmatched_faults(&self, cluster: &Cluster) -> Vec<String> {
        let matched_paths = cluster.monitor().matched_paths.lock();
        let faults = self.settings.message_faults.iter().enumerate();
        let descriptions = faults.filter_map(|(index, fault)| match &fault.effect {
            MessageEffect::LostResponses(path) if !matched_paths.contains(path) => Some(format!(
                "`simulation.message_fault[{index}]`: no response to a path with {path:?} was sent \
                 during the fault"
            )),
            _ => None,
        });
        descriptions.collect()
    }
}

/// Injects every fault of `scenario`, whose timeline starts now.
pub(super) async fn inject_scenario_faults(scenario: &Scenario, cluster: &Cluster) -> Infallible {
    let mut faults = Vec::new();
    for (start, fault) in scenario.list_node_faults() {
        let duration = fault.duration.map_or(Duration::MAX, |duration| duration.0);
        if fault.duration.is_none() && fault.target == FaultTarget::Host {
            let numbers = select_hosts(cluster, fault.first_index, fault.count.get());
            let start_time = cluster.world().now() + start;
            let mut start_times = cluster.monitor().endless_fault_starts.lock();
            for number in numbers {
                let earliest = start_times.entry(number).or_insert(start_time);
                *earliest = start_time.min(*earliest);
            }
        }
        let kinds = translate_fault(cluster, fault).into_iter();
        faults.extend(kinds.map(|kind| Fault { start, trigger: None, duration, kind }));
    }
    faults.extend(
        scenario.settings.host_faults.iter().flat_map(|it| translate_host_fault(cluster, it)),
    );
    for fault in &scenario.settings.message_faults {
        let kind = match &fault.effect {
            MessageEffect::Loss(share) => FaultKind::MessageLoss(share.get()),
            MessageEffect::Duplication(share) => FaultKind::MessageDuplication(share.get()),
            MessageEffect::Delay(share) => FaultKind::LateMessages(share.get()),
            MessageEffect::LostResponses(path) => {
                FaultKind::Messages(path.clone(), MessageFault::DropResponse)
            }
        };
        faults.push(Fault { start: fault.at.0, trigger: None, duration: fault.duration.0, kind });
    }
    let injection = async {
        if let Some(end) = faults.iter().map(|it| it.start.saturating_add(it.duration)).max() {
            inject_faults(cluster, &faults, end).await;
        }
    };
    let host_faults = scenario.settings.host_faults.iter();
    join(injection, join_all(host_faults.map(|it| throttle_disks(scenario, cluster, it)))).await;
    futures::future::pending().await
}

/// Applies `fault` if it slows disks. The monitor is not told, so the fault excuses no violation.
async fn throttle_disks(scenario: &Scenario, cluster: &Cluster, fault: &HostFault) {
    let HostEffect::SlowDisk(limits) = fault.effect else { return };
    let numbers = select_hosts(cluster, fault.first_index, fault.count.get());
    for (delay, limits) in [(fault.at, Some(limits)), (fault.duration, None)] {
        cluster.world().sleep(delay.0).await;
        numbers.iter().for_each(|&it| Scale::new(scenario).set_disk_limits(cluster, it, limits));
    }
}

fn translate_host_fault(cluster: &Cluster, fault: &HostFault) -> Vec<Fault> {
    let numbers = select_hosts(cluster, fault.first_index, fault.count.get());
    let hosts: Vec<_> = numbers.iter().copied().map(Node::Host).collect();
    let (start, end) = (fault.at.0, fault.at.0 + fault.duration.0);
    let create_fault = |start, duration, kind| Fault { start, trigger: None, duration, kind };
    match fault.effect {
        HostEffect::Latency(Time(latency)) => {
            let kinds = hosts.into_iter().map(|host| FaultKind::Latency(host, latency));
            kinds.map(|kind| create_fault(start, end - start, kind)).collect()
        }
        HostEffect::ConfirmedLoss => {
            let kinds = numbers.into_iter().map(FaultKind::ConfirmedHostLoss);
            kinds.map(|kind| create_fault(start, end - start, kind)).collect()
        }
        HostEffect::SlowDisk(_) => Vec::new(),
        HostEffect::Flapping(Time(period)) => {
            let destinations = cluster.list_replicas().collect();
            let kind = FaultKind::Partition { sources: hosts, destinations, is_one_way: false };
            let starts = std::iter::successors(Some(start), |time| Some(*time + period));
            let starts = starts.take_while(|time| *time < end);
            starts
                .map(|time| create_fault(time, (period / 2).min(end - time), kind.clone()))
                .collect()
        }
    }
}

fn translate_fault(cluster: &Cluster, fault: &file::Fault) -> Vec<FaultKind> {
    let (first_index, count) = (fault.first_index, fault.count.get());
    let nodes: Vec<_> = match fault.target {
        FaultTarget::Host => {
            select_hosts(cluster, first_index, count).into_iter().map(Node::Host).collect()
        }
        FaultTarget::Coordinator => {
            cluster.list_replicas().skip(first_index as usize).take(count as usize).collect()
        }
        FaultTarget::Leader => vec![Node::Leader],
        FaultTarget::Store => return vec![FaultKind::StoreOutage],
    };
    let replicas: Vec<_> = cluster.list_replicas().filter(|it| !nodes.contains(it)).collect();
    let create_partition = |sources, destinations, is_one_way| {
        vec![FaultKind::Partition { sources, destinations, is_one_way }]
    };
    let create_crashes = |is_power_loss, disk| {
        let vm_loss = DiskLoss::Nothing;
        nodes.iter().map(|&node| FaultKind::Crash { node, is_power_loss, disk, vm_loss }).collect()
    };
    match fault.kind {
        file::FaultKind::Partition => create_partition(nodes, replicas, false),
        file::FaultKind::PartitionOutbound => create_partition(nodes, replicas, true),
        file::FaultKind::PartitionInbound => create_partition(replicas, nodes, true),
        file::FaultKind::PartitionStore => vec![FaultKind::StorePartition(nodes)],
        file::FaultKind::Pause => nodes.into_iter().map(FaultKind::Pause).collect(),
        file::FaultKind::Kill => create_crashes(false, None),
        file::FaultKind::PowerLoss => create_crashes(true, None),
        file::FaultKind::EraseDisk => create_crashes(true, Some(DiskFault::Emptied)),
    }
}
