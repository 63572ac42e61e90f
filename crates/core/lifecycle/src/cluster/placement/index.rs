//! The indexes from which placement takes its candidates, in time that does not grow with the fleet.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::{HostId, Session, TemplateName};

/// Number of least loaded hosts that are tried before those with the most free memory.
const LEAST_LOADED_CANDIDATE_COUNT: usize = 16;

/// The load of a host that accepts VMs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HostLoad {
    /// The share of its VM slots in use, in units of which [`Self::ALL_SLOTS`] make a whole.
    pub(crate) slot_share: u64,
    pub(crate) free_memory_bytes: u64,
}

impl HostLoad {
    pub(crate) const ALL_SLOTS: u64 = 1 << 32;
}

/// Hosts that accept VMs, indexed by each field of [`HostLoad`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AvailableHosts {
    by_slot_share: OrdSet<(u64, HostId)>,
    by_free_memory: OrdSet<(u64, HostId)>,
}

impl AvailableHosts {
    pub(crate) fn update(&mut self, id: &HostId, old: Option<HostLoad>, new: Option<HostLoad>) {
        if old == new {
            return;
        }
        if let Some(load) = old {
            self.by_slot_share.remove(&(load.slot_share, id.clone()));
            self.by_free_memory.remove(&(load.free_memory_bytes, id.clone()));
        }
        if let Some(load) = new {
            self.by_slot_share.insert((load.slot_share, id.clone()));
            self.by_free_memory.insert((load.free_memory_bytes, id.clone()));
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.by_slot_share.is_empty()
    }

    /// Returns a few hosts with their slot shares, which are the lowest, in ascending order.
    pub(crate) fn list_least_loaded(&self) -> impl Iterator<Item = &(u64, HostId)> {
        self.by_slot_share.iter().take(LEAST_LOADED_CANDIDATE_COUNT)
    }

    /// Returns every host with `memory_bytes` free, in descending order of free memory.
    pub(crate) fn list_most_free(&self, memory_bytes: u64) -> impl Iterator<Item = &HostId> {
        let hosts = self.by_free_memory.iter().rev();
        hosts.take_while(move |(free_bytes, _)| *free_bytes >= memory_bytes).map(|(_, id)| id)
    }
}

/// A multiset of hosts in the order of their ids' hashes. Consecutive members are a random sample,
/// also when a failure affects consecutive ids.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct HostRing(OrdMap<(u32, Option<HostId>), u32>);

impl HostRing {
    fn create_key(id: &HostId) -> (u32, Option<HostId>) {
        (crc32fast::hash(id.as_str().as_bytes()), Some(id.clone()))
    }

    pub(crate) fn insert(&mut self, id: &HostId) {
        *self.0.entry(Self::create_key(id)).or_default() += 1;
    }

    fn remove(&mut self, id: &HostId) {
        let key = Self::create_key(id);
        match self.0.get_mut(&key) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(self.0.remove(&key)),
        }
    }

    /// Returns every member once, from a position that `seed` selects.
    pub(crate) fn list_from(&self, seed: u64) -> impl Iterator<Item = &HostId> {
        let start = (crc32fast::hash(&seed.to_le_bytes()), None);
        let entries = self.0.range(start.clone()..).chain(self.0.range(..start));
        entries.filter_map(|((_, id), _)| id.as_ref())
    }
}

/// For each template, the hosts that restore or run a VM of it. Their caches have its data.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct TemplateHosts(OrdMap<TemplateName, HostRing>);

impl TemplateHosts {
    pub(crate) fn update(&mut self, previous: Option<&Session>, session: &Session) {
        fn get_key(session: &Session) -> Option<(&TemplateName, &HostId)> {
            Some((&session.spec.template.as_ref()?.name, session.host()?))
        }
        let (old, new) = (previous.and_then(get_key), get_key(session));
        if old == new {
            return;
        }
        if let Some((template, host)) = old
            && let Some(ring) = self.0.get_mut(template)
        {
            ring.remove(host);
            if ring.0.is_empty() {
                self.0.remove(template);
            }
        }
        if let Some((template, host)) = new {
            self.0.entry(template.clone()).or_default().insert(host);
        }
    }

    /// Returns the hosts of `session`'s template, from a position that `seed` selects.
    pub(crate) fn list_from(
        &self,
        session: &Session,
        seed: u64,
    ) -> impl Iterator<Item = &HostId> + use<'_> {
        let ring = session.spec.template.as_ref().and_then(|template| self.0.get(&template.name));
        ring.into_iter().flat_map(move |ring| ring.list_from(seed))
    }
}
