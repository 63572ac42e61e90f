//! The serialized form of the state: a header, and then the sessions.
//!
//! It omits the indexes and the assignments, which follow from the sessions. Decoding shares equal
//! parameters again, so a state takes no more memory after a restart than before.

use std::fmt;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::de::{self, DeserializeSeed, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::extension::{Version4ClusterFields, Version4HostFields};
use super::placement::{AvailableHosts, RebalancingBudget};
use super::records::StoredRecord;
use super::tombstones::Removals;
use super::{ClusterState, Host, RecoveryPhase, RulesVersion, Session, Template, TemplateDamage};
use crate::{ClusterId, HostHealth, HostId, Intent, LogIndex, SessionId, TemplateName};

/// The first field of the state, which selects the encoding of the sessions. Format version 2 has
/// an `Option<ClusterId>` there, which has the encoding of the first two variants.
#[derive(Serialize, Deserialize)]
enum Preamble {
    Version2Uninitialized,
    Version2(ClusterId),
    Version3(Version3Preamble),
    Version4(Version3Preamble, Box<Version4ClusterFields>, Vec<(HostId, Version4HostFields)>),
}

type Version3Preamble = (
    Option<ClusterId>,
    RulesVersion,
    OrdMap<TemplateName, TemplateDamage>,
    PlacementFacts,
    Removals,
);

/// What placement knows from format version 3 on.
#[derive(Default, Serialize, Deserialize)]
struct PlacementFacts {
    health: Vec<(HostId, HostHealth)>,
    unhealthy_hosts: AvailableHosts,
    rebalancing_budget: RebalancingBudget,
}

#[derive(Serialize, Deserialize)]
struct Header {
    preamble: Preamble,
    hosts: OrdMap<HostId, Arc<Host>>,
    templates: OrdMap<TemplateName, Arc<Template>>,
    available_hosts: AvailableHosts,
    lease_order: OrdSet<(LogIndex, HostId)>,
    recovery_phase: Option<RecoveryPhase>,
    counter_floor: u64,
}

impl ClusterState {
    /// Returns the header with the number of sessions, and the sessions in groups of `group_length`.
    /// In `postcard`, the concatenated encodings of the first and of each session are the state's.
    pub fn split_for_encoding(
        self,
        group_length: usize,
    ) -> (impl Serialize + Send, impl Iterator<Item = Vec<impl Serialize + Send>> + Send) {
        let header = (self.to_header(), self.sessions.len());
        let mut cursor = None;
        let groups = std::iter::from_fn(move || {
            let records = self.sessions.list_stored_after(cursor.clone()).take(group_length);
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
            damaged_templates,
            hosts,
            templates,
            available_hosts,
            lease_order,
            recovery_phase,
            counter_floor,
            removals,
            rebalancing_budget,
            unhealthy_hosts,
            version4,
            host_ring: _,
            template_hosts: _,
            sessions: _,
            sessions_by_state: _,
            idle_count: _,
            deleted_count: _,
            pending_verifications: _,
            shared_specs: _,
            epoch_alarm_count: _,
            hidden_sessions: _,
        } = self.clone();
        let health = self.hosts().map(|host| (host.id.clone(), host.health));
        let health = health.filter(|(_, health)| *health != HostHealth::Healthy).collect();
        let placement = PlacementFacts { health, unhealthy_hosts, rebalancing_budget };
        let version3 = (id, rules_version, damaged_templates, placement, removals);
        let host_fields = self.hosts().map(|host| (host.id.clone(), host.version4.clone()));
        let preamble = Preamble::Version4(version3, Box::new(version4), host_fields.collect());
        Header {
            preamble,
            hosts,
            templates,
            available_hosts,
            lease_order,
            recovery_phase,
            counter_floor,
        }
    }

    fn from_header(header: Header) -> Self {
        let Header { preamble, mut hosts, templates, available_hosts, lease_order, .. } = header;
        let Header { recovery_phase, counter_floor, .. } = header;
        let create_version2 = |id| {
            (id, RulesVersion::Version2, OrdMap::new(), Default::default(), Default::default())
        };
        let (version3, (version4, host_fields)) = match preamble {
            Preamble::Version2Uninitialized => (create_version2(None), Default::default()),
            Preamble::Version2(id) => (create_version2(Some(id)), Default::default()),
            Preamble::Version3(version3) => (version3, Default::default()),
            Preamble::Version4(version3, fields, host_fields) => (version3, (fields, host_fields)),
        };
        let (id, rules_version, damaged_templates, placement, removals) = version3;
        for (id, fields) in host_fields {
            if let Some(host) = hosts.get_mut(&id) {
                Arc::make_mut(host).version4 = fields;
            }
        }
        for (id, health) in placement.health {
            if let Some(host) = hosts.get_mut(&id) {
                Arc::make_mut(host).health = health;
            }
        }
        Self {
            unhealthy_hosts: placement.unhealthy_hosts,
            rebalancing_budget: placement.rebalancing_budget,
            id,
            rules_version,
            damaged_templates,
            hosts,
            templates,
            available_hosts,
            lease_order,
            recovery_phase,
            counter_floor,
            removals,
            version4: *version4,
            ..Self::default()
        }
    }

    pub(super) fn insert_decoded_session(&mut self, mut session: Session) {
        session.spec = self.shared_specs.share_spec(session.spec, &self.templates);
        self.update_indexes(None, &session);
        self.sessions.insert(session);
    }

    fn rebuild_assignments(&mut self) -> Result<(), String> {
        for (id, host) in self.hosts.clone() {
            let mut host = Arc::unwrap_or_clone(host);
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
                host.restore_count += u64::from(assignment.intent == Intent::Restore);
                host.assignments
                    .insert((assignment.session.clone(), vm), (index, Arc::new(assignment)));
            }
            self.host_ring.insert(&id);
            self.hosts.insert(id, Arc::new(host));
        }
        Ok(())
    }
}

impl Serialize for ClusterState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (
            self.to_header(),
            self.sessions.list_stored_after(None).map(|(_, record)| record).collect::<Vec<_>>(),
        )
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ClusterState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, StateVisitor)
    }
}

struct StateVisitor;

impl<'de> Visitor<'de> for StateVisitor {
    type Value = ClusterState;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a header and a sequence of sessions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<ClusterState, A::Error> {
        let header: Header =
            fields.next_element()?.ok_or_else(|| de::Error::invalid_length(0, &self))?;
        let is_version2 =
            matches!(header.preamble, Preamble::Version2Uninitialized | Preamble::Version2(_));
        let mut state = ClusterState::from_header(header);
        let sessions =
            fields.next_element_seed(SessionLoader { state: &mut state, is_version2 })?;
        sessions.ok_or_else(|| de::Error::invalid_length(1, &self))?;
        state.rebuild_assignments().map_err(de::Error::custom)?;
        Ok(state)
    }
}

/// Inserts each session as soon as it is decoded.
struct SessionLoader<'a> {
    state: &'a mut ClusterState,
    is_version2: bool,
}

impl<'de> DeserializeSeed<'de> for SessionLoader<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for SessionLoader<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence of sessions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sessions: A) -> Result<(), A::Error> {
        let state = self.state;
        if self.is_version2 {
            while let Some(session) = sessions.next_element()? {
                state.insert_decoded_session(session);
            }
            return Ok(());
        }
        while let Some(record) = sessions.next_element()? {
            match record {
                StoredRecord::Decoded(session, extension) => {
                    state.insert_decoded_session(Session {
                        extension: extension.into(),
                        ..Arc::unwrap_or_clone(session)
                    });
                }
                StoredRecord::Unindexed(id, spec, bytes) => {
                    let spec = state.shared_specs.share_spec(spec, &state.templates);
                    state.sessions.insert_encoded(id, spec, bytes);
                    state.idle_count += 1;
                }
            }
        }
        Ok(())
    }
}
