//! The images of format versions 2 to 4: a preamble, a header and the sessions.
//!
//! Version 2 has an `Option<ClusterId>` as its preamble. Later versions took further tags there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use serde::Deserialize;
use serde::de::{self, SeqAccess};

use super::log::VmInventory;
use super::placement::RebalancingBudget;
use super::session::{Session, StoredRecord, Template};
use crate::cluster::encoding::{Header, read_part};
use crate::cluster::placement::AvailableHosts;
use crate::cluster::session::tombstones::Removals;
use crate::{
    CallId, Capacity, ClusterId, ClusterState, Generation, HostHealth, HostId, Incarnation, Lease,
    LogIndex, RecordHint, RecoveryPhase, RulesVersion, SessionId, StoreId, TemplateDamage,
    TemplateName, VmId, VmPlatform, VmSize,
};

/// Reads the `parts` of a state that follow its `preamble_tag`.
pub(crate) fn read_state<'de, A: SeqAccess<'de>>(
    preamble_tag: u32,
    mut parts: A,
) -> Result<ClusterState, A::Error> {
    let mut preamble = Preamble::default();
    match preamble_tag {
        0 => {}
        1 => preamble.header.id = Some(read_part(&mut parts)?),
        2 => preamble = read_part::<Version3Preamble, A>(&mut parts)?.into(),
        3 => preamble = read_part::<Version4Preamble, A>(&mut parts)?.into(),
        _ => {
            return Err(de::Error::custom(format_args!(
                "the state has the unknown format version {preamble_tag}"
            )));
        }
    }
    let header = preamble.merge_header(read_part(&mut parts)?);
    match preamble_tag {
        0 | 1 => ClusterState::read_sessions::<Session, A>(header, parts),
        _ => ClusterState::read_sessions::<StoredRecord, A>(header, parts),
    }
}

/// What the preamble of any version adds to [`Version2Header`].
#[derive(Default)]
struct Preamble {
    header: Header,
    health: BTreeMap<HostId, HostHealth>,
    host_fields: BTreeMap<HostId, Version4HostFields>,
}

impl Preamble {
    fn merge_header(mut self, header: Version2Header) -> Header {
        let hosts = header.hosts.into_iter().map(|(id, host)| {
            let health = self.health.remove(&id).unwrap_or_default();
            let mut host = crate::Host { faults: health.into(), ..host.into() };
            if let Some(fields) = self.host_fields.remove(&id) {
                fields.move_into(&mut host);
            }
            (id, Arc::new(host))
        });
        let templates = header.templates.into_iter();
        Header {
            hosts: hosts.collect(),
            templates: templates
                .map(|(name, template)| (name, Arc::new(crate::Template::from(template))))
                .collect(),
            available_hosts: header.available_hosts,
            lease_order: header.lease_order,
            recovery_phase: header.recovery_phase,
            counter_floor: header.counter_floor,
            ..self.header
        }
    }
}

#[derive(Deserialize)]
struct Version2Header {
    hosts: BTreeMap<HostId, Host>,
    templates: BTreeMap<TemplateName, Template>,
    available_hosts: AvailableHosts,
    lease_order: OrdSet<(LogIndex, HostId)>,
    recovery_phase: Option<RecoveryPhase>,
    counter_floor: u64,
}

define_frozen_struct! {
    Version3Preamble {
        id: Option<ClusterId>,
        rules_version: RulesVersion,
        damaged_templates: OrdMap<TemplateName, TemplateDamage>,
        health: BTreeMap<HostId, HostHealth>,
        unhealthy_hosts: AvailableHosts,
        rebalancing_budget: RebalancingBudget,
        removals: Removals,
    } => Preamble {
        let header = Header {
            id,
            rules_version,
            damaged_templates,
            unhealthy_hosts,
            rebalancing_budget,
            removals,
            ..Header::default()
        };
        Self { header, health, ..Self::default() }
    }
}

define_frozen_struct! {
    Version4Preamble {
        version3: Version3Preamble,
        store_id: Option<StoreId>,
        replaced_store_ids: OrdSet<StoreId>,
        store_addresses: OrdMap<u64, String>,
        backup_store_id: Option<StoreId>,
        is_store_unconfirmed: bool,
        is_store_accepted: bool,
        acceptance_counter_floor: u64,
        used_store_acceptances: OrdMap<u64, String>,
        lost_log_index: Option<LogIndex>,
        abandoned_uploads: OrdSet<(TemplateName, u64)>,
        unapplied_hints: OrdMap<SessionId, RecordHint>,
        retention_time: Duration,
        host_fields: BTreeMap<HostId, Version4HostFields>,
    } => Preamble {
        let Self { mut header, health, .. } = version3.into();
        header.store.store_id = store_id;
        header.store.replaced_store_ids = replaced_store_ids;
        header.store.store_addresses = store_addresses;
        header.store.backup_store_id = backup_store_id;
        header.store.is_store_unconfirmed = is_store_unconfirmed;
        header.store.is_store_accepted = is_store_accepted;
        header.store.acceptance_counter_floor = acceptance_counter_floor;
        drop(used_store_acceptances);
        header.recovery.lost_log_index = lost_log_index;
        header.recovery.unapplied_hints = unapplied_hints;
        header.catalog.abandoned_uploads = abandoned_uploads;
        header.retention_time = retention_time;
        Self { header, health, host_fields }
    }
}

define_frozen_struct! {
    Host {
        id: HostId,
        url: Arc<str>,
        capacity: Capacity,
        platform: Option<VmPlatform>,
        incarnation: Incarnation,
        start_nonce: u64,
        generation: Generation,
        is_draining: bool,
        leases: BTreeMap<Incarnation, Lease>,
        change_order: OrdSet<(LogIndex, SessionId, VmId)>,
        assignment_index: LogIndex,
        lease_index: LogIndex,
        used: VmSize,
    } => crate::Host {
        Self {
            url,
            platform,
            incarnation,
            start_nonce,
            generation,
            is_draining,
            leases,
            change_order,
            assignment_index,
            lease_index,
            ..Self::from_required(id, capacity, used)
        }
    }
}

#[derive(Deserialize)]
struct Version4HostFields {
    inventory: Option<VmInventory>,
    awaits_inventory: bool,
    drain_claim: Option<(Generation, CallId)>,
    is_fenced: bool,
    deferred_retirement_count: u64,
    upgraded_incarnation: Option<Incarnation>,
    counts_unreported_vms: bool,
    silences: BTreeMap<Incarnation, (Generation, Duration)>,
    reported_sessions: OrdSet<SessionId>,
    masked_fault: Option<HostHealth>,
    _is_health_inherited: bool,
}

impl Version4HostFields {
    fn move_into(self, host: &mut crate::Host) {
        host.inventory = self.inventory.map(Into::into);
        host.awaits_inventory = self.awaits_inventory;
        host.drain_claim = self.drain_claim;
        host.is_fenced = self.is_fenced;
        host.upgraded_incarnation = self.upgraded_incarnation;
        host.counts_unreported_vms = self.counts_unreported_vms;
        host.silences = self.silences;
        host.recovery.deferred_retirement_count = self.deferred_retirement_count;
        host.recovery.reported_sessions = self.reported_sessions;
        host.placement.legacy_masked_fault = self.masked_fault;
    }
}
