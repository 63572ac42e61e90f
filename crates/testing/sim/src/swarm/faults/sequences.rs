//! Drawing groups of faults with a fixed order.

use std::time::Duration;

use rand::RngExt;
use sandplane_host::RestoreMode;
use sandplane_lifecycle::LeaseState;
use sandplane_protocol::node::Register;
use sandplane_protocol::rpc::Rpc;
use sandplane_vm_sim::DiskLoss;

use super::{DRAIN_PATH, Generator, IDLE_TIMEOUT_PATH, RAFT_APPEND_PATH, TRIGGERS};
use crate::host_messages::{ASSIGNMENTS_PATH, HEARTBEAT_PATH, REPORT_PATH};
use crate::swarm::settings::Draw;
use crate::{DiskFault, Fault, FaultKind, MessageFault, Node, ObjectClass, Trigger};

/// A host repeats a call after one heartbeat interval, but not sooner than this.
const MIN_CALL_TIMEOUT: Duration = Duration::from_millis(500);

type GenerateSequence = fn(&mut Generator<'_>, Duration) -> Vec<Fault>;

/// Orders of faults that are dangerous, and that independent draws would hardly ever produce.
const FAULT_SEQUENCES: [GenerateSequence; 18] = [
    |it, start| it.draw_election_after_disk_loss(start),
    |it, start| it.draw_leader_change_near_expiry(start),
    |it, start| it.draw_total_power_loss(start),
    |it, start| it.draw_lapse_after_late_grant(start),
    |it, start| it.draw_host_with_deposed_leader(start),
    |it, start| it.draw_late_registration(start),
    |it, start| it.draw_replayed_node_messages(start),
    |it, start| it.draw_outage_during_transfers(start),
    |it, start| it.draw_replayed_settings(start),
    |it, start| it.draw_quorum_loss_in_one_term(start),
    |it, start| it.draw_latency_above_call_timeout(start),
    |it, start| it.draw_latency_near_half_of_lease(start),
    |it, start| it.draw_persistent_corrupt_reads(start),
    |it, start| it.draw_verified_damage(start),
    |it, start| it.draw_damage_after_lease_expiry(start),
    |it, start| it.draw_drain_of_silent_host(start),
    |it, start| it.draw_return_during_proposed_expiry(start),
    |it, start| it.draw_agent_restart_without_commits(start),
];
const SEQUENCE_PROBABILITY: f64 = 0.12;
/// Applies only to the few clusters whose restored VMs take their pages from the store.
const DAMAGE_AFTER_RESTORES_PROBABILITY: f64 = 0.3;

fn create_fault(start: Duration, duration: Duration, kind: FaultKind) -> Fault {
    Fault { start, trigger: None, duration, kind }
}

fn create_process_crash(node: Node) -> FaultKind {
    FaultKind::Crash { node, is_power_loss: false, disk: None, vm_loss: DiskLoss::Nothing }
}

fn create_power_loss(node: Node) -> FaultKind {
    FaultKind::Crash { node, is_power_loss: true, disk: None, vm_loss: DiskLoss::Nothing }
}

impl Generator<'_> {
    /// Returns the faults of a random subset of the sequences.
    pub(super) fn draw_sequences(&mut self, phase: Duration) -> Vec<Fault> {
        let mut faults = Vec::new();
        for draw_sequence in FAULT_SEQUENCES {
            if self.rng.random_bool(SEQUENCE_PROBABILITY) {
                let start = self.rng.random_range(0..phase.as_millis() as u64 * 2 / 3);
                faults.extend(draw_sequence(self, Duration::from_millis(start)));
            }
        }
        if (self.config.restore_mode, self.config.cache_bytes) == (RestoreMode::Lazy, 0)
            && self.rng.random_bool(DAMAGE_AFTER_RESTORES_PROBABILITY)
        {
            faults.extend(self.draw_damage_after_restores(phase));
        }
        faults.extend(self.draw_silence_of_slow_host(phase));
        if self.rng.random_bool(SEQUENCE_PROBABILITY) {
            faults.extend(self.draw_early_template_damage());
        }
        if self.rng.random_bool(SEQUENCE_PROBABILITY) {
            faults.push(self.draw_wrong_store(phase));
        }
        if self.rng.random_bool(SEQUENCE_PROBABILITY) {
            faults.extend(self.draw_power_loss_after_failed_sync(phase));
        }
        if self.rng.random_bool(SEQUENCE_PROBABILITY) {
            faults.extend(self.draw_reboot_before_reports(phase));
        }
        faults
    }

    /// A replica and a host share a wrong setting, or all nodes see an empty volume. Half of the time
    /// that precedes the first save.
    fn draw_wrong_store(&mut self, phase: Duration) -> Fault {
        let mut nodes = vec![self.draw_replica(), self.draw_host()];
        if self.rng.random_bool(0.25) {
            nodes = self.list_replicas();
            nodes.extend((1..=self.config.host_count).map(Node::Host));
        }
        let late_start = self.rng.draw_millis(1..=phase.as_millis() as u64 * 2 / 3);
        let start = self.rng.draw_one(&[Duration::ZERO, late_start]);
        create_fault(start, self.rng.draw_millis(2000..=20_000), FaultKind::WrongStore(nodes))
    }

    /// One follower lags. The other, which stored the latest commits, loses its disk, and an
    /// election follows before the leader has replicated them again.
    fn draw_election_after_disk_loss(&mut self, start: Duration) -> Vec<Fault> {
        let lag = self.rng.draw_millis(500..=4000);
        let lagging = self.draw_partition(vec![Node::Leader], vec![Node::Follower(1)]);
        let crash = self.draw_crash(|_| Node::Follower(2), true);
        let (crash_start, downtime) = (start + lag, self.rng.draw_millis(10..=300));
        let no_appends =
            FaultKind::Messages(RAFT_APPEND_PATH.to_owned(), MessageFault::DropRequest);
        let isolation_delay = self.rng.draw_millis(1..=600);
        let isolation = self.draw_partition(vec![Node::Leader], self.list_replicas());
        vec![
            create_fault(start, lag, lagging),
            create_fault(crash_start, downtime, crash),
            create_fault(crash_start, downtime + isolation_delay, no_appends),
            create_fault(
                crash_start + isolation_delay,
                self.rng.draw_millis(1000..=8000),
                isolation,
            ),
        ]
    }

    /// One follower lags or is down while the other shuts down cleanly. The disk of that one may be rolled
    /// back before it restarts, and an election follows.
    pub(super) fn draw_clean_restart(&mut self, phase: Duration) -> Vec<Fault> {
        if !self.rng.random_bool(SEQUENCE_PROBABILITY) {
            return Vec::new();
        }
        let start = phase.mul_f64(self.rng.random_range(0.1..0.6));
        let (lag, downtime) = (self.rng.draw_millis(1000..=4000), self.rng.draw_millis(200..=600));
        let (node, restart_time) = (Node::Follower(2), start + lag + downtime);
        let mut faults = vec![create_fault(start + lag, downtime, FaultKind::Shutdown(node))];
        if self.rng.random_bool(0.3) {
            faults.push(create_fault(start, lag * 4, create_power_loss(Node::Follower(1))));
            return faults;
        }
        let disk = Some(DiskFault::RolledBack(lag));
        let rollback =
            FaultKind::Crash { node, is_power_loss: false, disk, vm_loss: DiskLoss::Nothing };
        let cut_off_leader = |destinations| FaultKind::Partition {
            sources: vec![Node::Leader],
            destinations,
            is_one_way: false,
        };
        let isolation = cut_off_leader(self.list_replicas());
        faults.extend([
            create_fault(start, restart_time - start, cut_off_leader(vec![Node::Follower(1)])),
            create_fault(restart_time - downtime / 2, downtime / 2, rollback),
            create_fault(restart_time - downtime / 4, self.rng.draw_millis(2000..=8000), isolation),
        ]);
        faults
    }

    /// A host is cut off for about one of its timeouts, and the leader fails near the end.
    fn draw_leader_change_near_expiry(&mut self, start: Duration) -> Vec<Fault> {
        let timeouts = self.config.timeouts;
        let timeout = self.rng.draw_one(&[timeouts.lease_duration, timeouts.host_lost_timeout]);
        let mut draw_near_timeout =
            || (timeout + self.rng.draw_millis(250..=2500)).saturating_sub(Duration::from_secs(1));
        let (silence, leader_delay) = (draw_near_timeout(), draw_near_timeout());
        let leader_fault = match self.rng.random_range(0..3) {
            0 => FaultKind::Pause(Node::Leader),
            1 => FaultKind::StalledSync(Node::Leader),
            _ => self.draw_partition(vec![Node::Leader], self.list_replicas()),
        };
        vec![
            create_fault(start, silence, self.draw_host_partition()),
            create_fault(start + leader_delay, self.rng.draw_millis(500..=16_000), leader_fault),
        ]
    }

    /// Grants arrive just before their heartbeats time out, and then not at all. Meanwhile a host
    /// may be unable to freeze its VMs.
    fn draw_lapse_after_late_grant(&mut self, start: Duration) -> Vec<Fault> {
        let timeouts = self.config.timeouts;
        let interval = timeouts.heartbeat_interval();
        let late_grants =
            MessageFault::DelayResponse(interval * self.rng.draw_one(&[0, 9, 9]) / 10);
        let affect_heartbeats = |fault| FaultKind::Messages(HEARTBEAT_PATH.to_owned(), fault);
        let silence_start = start + 3 * interval;
        let silence = timeouts.lease_duration + self.rng.draw_millis(250..=4000);
        let number = self.draw_host_number();
        let vm_fault = match self.rng.random() {
            true => FaultKind::VmErrors(number, 0.6),
            false => FaultKind::StoppedVms(number),
        };
        vec![
            create_fault(start, 3 * interval, affect_heartbeats(late_grants)),
            create_fault(silence_start, silence, affect_heartbeats(MessageFault::DropRequest)),
            create_fault(silence_start, silence + 2 * interval, vm_fault),
        ]
    }

    /// A host reaches only a leader that the other replicas replace, for longer than its lease.
    fn draw_host_with_deposed_leader(&mut self, start: Duration) -> Vec<Fault> {
        let partition = FaultKind::Partition {
            sources: vec![self.draw_host(), Node::Leader],
            destinations: vec![Node::Follower(1), Node::Follower(2)],
            is_one_way: false,
        };
        let duration = self.config.timeouts.lease_duration + self.rng.draw_millis(1000..=8000);
        vec![create_fault(start, duration, partition)]
    }

    /// An agent restarts twice, and a copy of the first registration arrives after the second.
    fn draw_late_registration(&mut self, start: Duration) -> Vec<Fault> {
        let (node, interval) = (self.draw_host(), self.rng.draw_millis(100..=2000));
        let crash = create_process_crash(node);
        let duplication = MessageFault::DuplicateRequest(2 * interval);
        vec![
            create_fault(
                start,
                interval,
                FaultKind::Messages(Register::PATH.to_owned(), duplication),
            ),
            create_fault(start, interval / 4, crash.clone()),
            create_fault(start + interval, interval / 4, crash),
        ]
    }

    /// Reports and assignments arrive again, late enough for their session to have changed.
    fn draw_replayed_node_messages(&mut self, start: Duration) -> Vec<Fault> {
        self.draw_replays(start, [REPORT_PATH, ASSIGNMENTS_PATH])
    }

    /// Idle timeouts, drains and undrains arrive again, late enough for a later one to be applied.
    fn draw_replayed_settings(&mut self, start: Duration) -> Vec<Fault> {
        self.draw_replays(start, [IDLE_TIMEOUT_PATH, DRAIN_PATH])
    }

    fn draw_replays(&mut self, start: Duration, paths: [&str; 2]) -> Vec<Fault> {
        let replay = MessageFault::DuplicateRequest(self.rng.draw_millis(1000..=8000));
        let duration = self.rng.draw_millis(8000..=32_000);
        paths
            .map(|path| create_fault(start, duration, FaultKind::Messages(path.to_owned(), replay)))
            .into()
    }

    /// A congested store delivers manifests but no packs, and then fails until restores give up.
    fn draw_outage_during_transfers(&mut self, start: Duration) -> Vec<Fault> {
        let congestion = self.rng.draw_millis(2000..=8000);
        let outage = self.config.engine.stall_timeout + 2 * self.config.store.stall_timeout;
        vec![
            create_fault(start, congestion, FaultKind::StoreCongestion(1000)),
            create_fault(start + congestion, outage, FaultKind::StoreOutage),
        ]
    }

    /// All replicas lose power at one instant, and return one after another.
    fn draw_total_power_loss(&mut self, start: Duration) -> Vec<Fault> {
        let trigger = Some(self.rng.draw_one(&TRIGGERS));
        let draw_fault = |node| {
            let kind = create_power_loss(node);
            Fault { start, trigger, duration: self.rng.draw_millis(50..=4000), kind }
        };
        (1..=self.config.replica_count).map(Node::Replica).map(draw_fault).collect()
    }

    /// A replica stops at a failed sync and restarts with its page cache. Later all lose power.
    fn draw_power_loss_after_failed_sync(&mut self, phase: Duration) -> Vec<Fault> {
        let start = phase.mul_f64(self.rng.random_range(0.05..0.5));
        let duration = self.rng.draw_millis(100..=2000);
        let power_loss_start = start + duration + self.rng.draw_millis(500..=6000);
        let mut faults = self.draw_total_power_loss(power_loss_start);
        faults.push(create_fault(start, duration, FaultKind::FailedSync(self.draw_replica())));
        faults
    }

    /// A host loses power while its reports are lost, so that stored snapshots are not recorded.
    fn draw_reboot_before_reports(&mut self, phase: Duration) -> Vec<Fault> {
        let start = phase.mul_f64(self.rng.random_range(0.1..0.7));
        let duration = self.rng.draw_millis(1000..=6000);
        let no_reports = FaultKind::Messages(REPORT_PATH.to_owned(), MessageFault::DropRequest);
        let power_loss = create_power_loss(self.draw_host());
        vec![
            create_fault(start, duration, no_reports),
            create_fault(start + duration, self.rng.draw_millis(10..=1000), power_loss),
        ]
    }

    /// Both followers stop for longer than a lease or `host_lost_timeout`, and their leader stays.
    fn draw_quorum_loss_in_one_term(&mut self, start: Duration) -> Vec<Fault> {
        let timeouts = self.config.timeouts;
        let timeout = self.rng.draw_one(&[timeouts.lease_duration, timeouts.host_lost_timeout]);
        let draw_fault = |node| {
            let kind = match self.rng.random_bool(0.7) {
                true => create_process_crash(node),
                false => FaultKind::Pause(node),
            };
            create_fault(start, timeout + self.rng.draw_millis(500..=4000), kind)
        };
        (1..self.config.replica_count).map(Node::Follower).map(draw_fault).collect()
    }

    /// An agent restarts while the followers confirm their leader but store nothing, for longer than a lease.
    fn draw_agent_restart_without_commits(&mut self, start: Duration) -> Vec<Fault> {
        let duration = self.config.timeouts.lease_duration + self.rng.draw_millis(2000..=8000);
        let (crash, downtime) =
            (create_process_crash(self.draw_host()), self.rng.draw_millis(10..=300));
        let stalls = (1..self.config.replica_count).map(|rank| {
            create_fault(start, duration, FaultKind::StalledSync(Node::Follower(rank)))
        });
        stalls.chain([create_fault(start, downtime, crash)]).collect()
    }

    /// For longer than its lease, a host's round trips take slightly longer than it waits before it
    /// repeats a call. No message is lost.
    fn draw_latency_above_call_timeout(&mut self, start: Duration) -> Vec<Fault> {
        let timeouts = self.config.timeouts;
        let call_timeout = timeouts.heartbeat_interval().max(MIN_CALL_TIMEOUT);
        let round_trip_time = call_timeout.mul_f64(self.rng.draw_one(&[1.04, 1.04, 1.5]));
        let duration = timeouts.lease_duration + self.rng.draw_millis(2000..=16_000);
        vec![create_fault(
            start,
            duration,
            FaultKind::Latency(self.draw_host(), round_trip_time / 2),
        )]
    }

    /// A host's round trips are so long that only its existing connections can keep its lease.
    fn draw_latency_near_half_of_lease(&mut self, start: Duration) -> Vec<Fault> {
        let lease_duration = self.config.timeouts.lease_duration;
        let kind = FaultKind::Latency(self.draw_host(), lease_duration * 18 / 100);
        vec![create_fault(start, lease_duration + self.rng.draw_millis(2000..=16_000), kind)]
    }

    /// A host's reads are corrupt for long enough that it gets several restores.
    fn draw_persistent_corrupt_reads(&mut self, start: Duration) -> Vec<Fault> {
        let kind = FaultKind::CorruptHostReads(self.draw_host_number());
        vec![create_fault(start, self.rng.draw_millis(4000..=16_000), kind)]
    }

    /// Objects are damaged, often just after a restore, and an operator looks for the damage.
    fn draw_verified_damage(&mut self, start: Duration) -> Vec<Fault> {
        let duration = self.rng.draw_millis(4000..=32_000);
        let trigger = self.rng.draw_one(&[None, Some(Trigger::Restore)]);
        let delay = self.rng.draw_millis(100..=8000);
        vec![
            Fault { start, trigger, duration, kind: self.draw_object_damage() },
            create_fault(start + delay, duration, FaultKind::Verification),
        ]
    }

    /// Packs are damaged while a host that is cut off holds their pages, and clients can roll back.
    fn draw_damage_after_lease_expiry(&mut self, start: Duration) -> Vec<Fault> {
        let lease_duration = self.config.timeouts.lease_duration;
        let duration = self.rng.draw_millis(4000..=12_000);
        let damage = FaultKind::DamagedObjects(ObjectClass::Packs, 0.3);
        vec![
            create_fault(start, lease_duration + duration, self.draw_host_partition()),
            create_fault(start + lease_duration, duration, damage),
        ]
    }

    /// The agent of a draining host is down until its lease is lost, while its VMs survive.
    fn draw_drain_of_silent_host(&mut self, start: Duration) -> Vec<Fault> {
        let number = self.draw_host_number();
        let downtime = self.config.timeouts.host_lost_timeout + self.rng.draw_millis(1000..=4000);
        let drain_duration = downtime + self.rng.draw_millis(1000..=4000);
        vec![
            create_fault(start, downtime, create_process_crash(Node::Host(number))),
            create_fault(start, drain_duration, FaultKind::Drain(number)),
        ]
    }

    /// A host returns after the leader has proposed its expiry, and before that is committed. In
    /// between, the leader may lose its quorum.
    fn draw_return_during_proposed_expiry(&mut self, start: Duration) -> Vec<Fault> {
        let (timeouts, stall) = (self.config.timeouts, self.config.tuning.request_timeout);
        let mut proposal_delay = timeouts.silence_before(LeaseState::Suspect);
        while proposal_delay < timeouts.silence_before(LeaseState::Expired) {
            proposal_delay += stall + timeouts.heartbeat_interval() / 4;
        }
        let mut faults = vec![
            create_fault(start, proposal_delay + stall, FaultKind::StalledLeaseProposals),
            create_fault(start, proposal_delay + stall / 4, self.draw_host_partition()),
        ];
        if self.rng.random_bool(0.7) {
            let crashes =
                (1..self.config.replica_count).map(Node::Follower).map(create_process_crash);
            let outage_start = start + proposal_delay + stall / 20;
            faults.extend(crashes.map(|crash| create_fault(outage_start, stall / 2, crash)));
        }
        faults
    }

    /// A host is cut off for its whole lease, if its clock is slow enough that the lease outlasts
    /// the leader's delay in noticing an expiry.
    fn draw_silence_of_slow_host(&mut self, phase: Duration) -> Option<Fault> {
        let (timeouts, host) = (self.config.timeouts, self.draw_host());
        let get_drift = |node| self.config.clock_drifts_ppm.get(&node).copied().unwrap_or(0);
        let replica_drift = self.list_replicas().into_iter().map(get_drift).min()?;
        let lag_ppm = u32::try_from(replica_drift - get_drift(host)).ok()?;
        let lag = timeouts.lease_duration * lag_ppm / 1_000_000;
        (self.config.has_bounded_drift() && lag > timeouts.heartbeat_interval() / 4).then(|| {
            let start = phase.mul_f64(self.rng.random_range(0.05..0.3));
            let (sources, destinations) = (vec![host], self.list_replicas());
            let partition = FaultKind::Partition { sources, destinations, is_one_way: false };
            create_fault(start, timeouts.lease_duration + 2 * lag, partition)
        })
    }

    /// The template is damaged before sessions have overwritten its pages, and an operator looks for
    /// the damage several times.
    fn draw_early_template_damage(&mut self) -> Vec<Fault> {
        let (start, duration) =
            (self.rng.draw_millis(1000..=4000), self.rng.draw_millis(4000..=8000));
        let damage = FaultKind::DamagedObjects(ObjectClass::TemplateFrames, 1.0);
        let create_verification =
            |index| create_fault(start + duration * index / 3, duration, FaultKind::Verification);
        [create_fault(start, duration, damage)]
            .into_iter()
            .chain((0..3).map(create_verification))
            .collect()
    }

    /// Packs are damaged just after several restores, so that VMs hold some of their pages and lack
    /// others.
    fn draw_damage_after_restores(&mut self, phase: Duration) -> Vec<Fault> {
        let draw_fault = |number| Fault {
            start: phase * number / 5,
            trigger: Some(Trigger::Restore),
            duration: self.rng.draw_millis(4000..=8000),
            kind: FaultKind::DamagedObjects(ObjectClass::Packs, self.rng.draw_one(&[0.6, 1.0])),
        };
        (1..5).map(draw_fault).collect()
    }
}
