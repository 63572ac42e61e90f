//! The serialized form of the state: a header, and then the sessions.
//!
//! It omits the indexes and the assignments, which follow from the sessions. Decoding shares equal
//! parameters again, so a state takes no more memory after a restart than before.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use sandplane_encoding::Numbered;
use serde::de::{self, DeserializeSeed, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::placement::AvailableHosts;
use super::session::records::{RecordEncoder, StoredRecord};
use super::session::shared_policies::PolicyDecoder;
use super::session::tombstones::Removals;
use super::{
    ClusterState, Host, RecoveryPhase, RulesVersion, Session, Template, TemplateDamage, archive,
    catalog, cell, recovery, store, tenant,
};
use crate::legacy::placement::RebalancingBudget;
use crate::{ClusterId, HostId, LogIndex, SessionId, TemplateName, Usage, legacy};

/// The first value of the state. Format versions 2 to 4 have one of 0 to 3 there.
const FORMAT_VERSION: u32 = 5;
/// The number of values in the state of any format version.
const MAX_PART_COUNT: usize = 4;

/// The stored fields of [`ClusterState`], except for the sessions.
#[derive(Default, Numbered)]
pub(crate) struct Header {
    #[tag(1)]
    pub(crate) id: Option<ClusterId>,
    #[tag(2)]
    pub(crate) rules_version: RulesVersion,
    #[tag(3)]
    pub(crate) hosts: OrdMap<HostId, Arc<Host>>,
    #[tag(4)]
    pub(crate) templates: OrdMap<TemplateName, Arc<Template>>,
    #[tag(5)]
    pub(crate) damaged_templates: OrdMap<TemplateName, TemplateDamage>,
    #[tag(6)]
    pub(crate) available_hosts: AvailableHosts,
    #[tag(7)]
    pub(crate) unhealthy_hosts: AvailableHosts,
    #[tag(8)]
    pub(crate) rebalancing_budget: RebalancingBudget,
    #[tag(9)]
    pub(crate) lease_order: OrdSet<(LogIndex, HostId)>,
    #[tag(10)]
    pub(crate) recovery_phase: Option<RecoveryPhase>,
    #[tag(11)]
    pub(crate) counter_floor: u64,
    #[tag(12)]
    pub(crate) removals: Removals,
    #[tag(13)]
    pub(crate) retention_time: Duration,
    #[tag(14)]
    pub(crate) catalog: catalog::ClusterFields,
    #[tag(15)]
    pub(crate) recovery: recovery::ClusterFields,
    #[tag(16)]
    pub(crate) store: store::ClusterFields,
    #[tag(17)]
    pub(crate) archive: archive::ClusterFields,
    #[tag(40)]
    pub(crate) tenant: tenant::ClusterFields,
    #[tag(50)]
    pub(crate) cell: cell::CellFields,
}

impl ClusterState {
    /// Returns the header with the number of sessions, and the sessions in groups of `group_length`.
    /// In `postcard`, the concatenated encodings of the first and of each session are the state's.
    pub fn split_for_encoding(
        self,
        group_length: usize,
    ) -> (impl Serialize + Send, impl Iterator<Item = Vec<impl Serialize + Send>> + Send) {
        let header = (FORMAT_VERSION, self.to_header(), self.sessions.len());
        let (mut cursor, mut encoder) = (None, RecordEncoder::new(self.has_version6_rules()));
        let groups = std::iter::from_fn(move || {
            let records =
                self.sessions.list_stored_after(cursor.clone(), &mut encoder).take(group_length);
            let (ids, group): (Vec<_>, Vec<_>) = records.unzip();
            cursor = Some(SessionId::clone(ids.last()?));
            Some(group)
        });
        (header, groups)
    }

    fn to_header(&self) -> Header {
        let Self {
            id,
            rules_version,
            hosts,
            templates,
            damaged_templates,
            available_hosts,
            unhealthy_hosts,
            rebalancing_budget,
            lease_order,
            recovery_phase,
            counter_floor,
            removals,
            retention_time,
            catalog,
            recovery,
            store,
            archive,
            tenant,
            cell,
            usage: _,
            drain_destinations: _,
            host_ring: _,
            template_hosts: _,
            sessions: _,
            sessions_by_state: _,
            idle_count: _,
            deleted_count: _,
            rollback_required_count: _,
            pending_verifications: _,
            expiring_sessions: _,
            shared_specs: _,
            epoch_alarm_count: _,
            hidden_sessions: _,
        } = self.clone();
        Header {
            id,
            rules_version,
            hosts,
            templates,
            damaged_templates,
            available_hosts,
            unhealthy_hosts,
            rebalancing_budget,
            lease_order,
            recovery_phase,
            counter_floor,
            removals,
            retention_time,
            catalog,
            recovery,
            store,
            archive,
            tenant,
            cell,
        }
    }

    fn from_header(header: Header) -> Self {
        Self {
            id: header.id,
            rules_version: header.rules_version,
            hosts: header.hosts,
            templates: header.templates,
            damaged_templates: header.damaged_templates,
            available_hosts: header.available_hosts,
            unhealthy_hosts: header.unhealthy_hosts,
            rebalancing_budget: header.rebalancing_budget,
            lease_order: header.lease_order,
            recovery_phase: header.recovery_phase,
            counter_floor: header.counter_floor,
            removals: header.removals,
            retention_time: header.retention_time,
            catalog: header.catalog,
            recovery: header.recovery,
            store: header.store,
            archive: header.archive,
            tenant: header.tenant,
            cell: header.cell,
            ..Self::default()
        }
    }

    /// Creates the state from `header` and the next value of `parts`, a sequence of `Record`.
    pub(crate) fn read_sessions<
        'de,
        Record: Deserialize<'de> + Into<StoredRecord>,
        A: SeqAccess<'de>,
    >(
        header: Header,
        mut parts: A,
    ) -> Result<Self, A::Error> {
        let mut state = Self::from_header(header);
        state.reset_usage();
        let sessions = parts.next_element_seed(SessionLoader::<Record>(&mut state, PhantomData))?;
        sessions.ok_or_else(|| de::Error::missing_field("sessions"))?;
        state.rebuild_assignments().map_err(de::Error::custom)?;
        Ok(state)
    }

    pub(crate) fn insert_decoded_session(&mut self, mut session: Session) {
        session.spec = self.shared_specs.share_spec(session.spec, &self.templates);
        self.update_indexes(None, &session);
        self.sessions.insert(session);
    }

    fn rebuild_assignments(&mut self) -> Result<(), String> {
        for (id, host) in self.hosts.clone() {
            let mut host = Arc::unwrap_or_clone(host);
            if !host.leases.contains_key(&host.incarnation) {
                return Err(format!("host {id} has no lease of incarnation {}", host.incarnation));
            }
            for (index, session_id, vm) in std::mem::take(&mut host.change_order) {
                let record = self.get_record(&session_id);
                let assignments = record.iter().flat_map(|session| session.assignments());
                let (_, assignment) = assignments
                    .filter(|(host, it)| **host == id && it.vm == vm)
                    .last()
                    .ok_or_else(|| {
                        format!("host {id} has VM {vm}, which session {session_id} lacks")
                    })?;
                host.change_order.insert((index, assignment.session.clone(), vm));
                host.counts.add_assignment(&assignment);
                host.assignments
                    .insert((assignment.session.clone(), vm), (index, Arc::new(assignment)));
            }
            self.host_ring.insert(&id);
            // A damaged backup is decoded before it is checked.
            if host.is_usage_computable() {
                self.drain_destinations.update(
                    &id,
                    None,
                    host.get_availability().load_beyond_reserve,
                );
            }
            self.hosts.insert(id, Arc::new(host));
        }
        Ok(())
    }
}

impl Serialize for ClusterState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut encoder = RecordEncoder::new(self.has_version6_rules());
        let records = self.sessions.list_stored_after(None, &mut encoder).map(|(_, record)| record);
        (FORMAT_VERSION, self.to_header(), Vec::from_iter(records)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ClusterState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_PART_COUNT, StateVisitor)
    }
}

struct StateVisitor;

impl<'de> Visitor<'de> for StateVisitor {
    type Value = ClusterState;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a header and a sequence of sessions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<ClusterState, A::Error> {
        match read_part(&mut parts)? {
            FORMAT_VERSION => {
                ClusterState::read_sessions::<StoredRecord, A>(read_part(&mut parts)?, parts)
            }
            preamble_tag => legacy::read_state(preamble_tag, parts),
        }
    }
}

/// Reads the next value of an encoded state.
pub(crate) fn read_part<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    parts: &mut A,
) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| de::Error::missing_field("header"))
}

/// Inserts each session as soon as it is decoded.
struct SessionLoader<'a, Record>(&'a mut ClusterState, PhantomData<Record>);

impl<'de, Record: Deserialize<'de> + Into<StoredRecord>> DeserializeSeed<'de>
    for SessionLoader<'_, Record>
{
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de, Record: Deserialize<'de> + Into<StoredRecord>> Visitor<'de>
    for SessionLoader<'_, Record>
{
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence of sessions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sessions: A) -> Result<(), A::Error> {
        let (state, mut policies) = (self.0, PolicyDecoder::default());
        while let Some(record) = sessions.next_element::<Record>()? {
            match record.into() {
                StoredRecord::Decoded(session) => {
                    state.insert_decoded_session(Arc::unwrap_or_clone(session))
                }
                StoredRecord::SharingPolicies(session, indexes) => {
                    let mut session = Arc::unwrap_or_clone(session);
                    policies.restore_policies(&mut session, indexes).map_err(de::Error::custom)?;
                    state.insert_decoded_session(session)
                }
                StoredRecord::Unindexed(id, spec, bytes) if !bytes.is_unindexed() => {
                    state.insert_decoded_session(bytes.decode_session(&id, spec))
                }
                StoredRecord::Unindexed(id, spec, bytes) => {
                    let spec = state.shared_specs.share_spec(spec, &state.templates);
                    state.usage.replace_usage(&id, Usage::ZERO, Usage::IDLE_SESSION);
                    state.sessions.insert_encoded(id, spec, bytes);
                    state.idle_count += 1;
                }
            }
        }
        Ok(())
    }
}
