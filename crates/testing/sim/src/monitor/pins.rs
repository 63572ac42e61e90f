//! Checks that a pin which has replaced a read-back lasts for as long as the store's copy is damaged, and that
//! no cache erases an object that a snapshot needs (R30).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sandplane_lifecycle::SessionId;
use sandplane_runtime_sim::ObjectDamage;
use sandplane_snapshot::{ErasedFiles, ObjectCache, format_cache_file_name};
use sandplane_testpoint::record_coverage;

use super::truth::SessionTruth;
use super::{Finding, Monitor, MonitorState, require};
use crate::Trigger;

/// By the key of each damaged pack that an eviction has left to a pin: the host, and the eviction's start.
pub(crate) type RequiredPins = BTreeMap<String, (usize, Duration)>;

impl Monitor {
    /// Returns whether `host` has the pack `key` intact and pinned, and still would after a power loss. A
    /// release is not synced, so the durable file alone can show a pin that has ended.
    fn has_durable_pin(&self, host: usize, key: &str) -> bool {
        let (name, disk) = (format_cache_file_name(key), &self.host_disks[host - 1]);
        let stored = self.store.read_with_damage(key, None, None).ok();
        [disk.read_durable_file(&name), disk.read_cached_file(&name)].iter().all(|contents| {
            let pin =
                ObjectCache::parse_pinned_file(&name, contents.as_deref().unwrap_or_default());
            pin.is_some_and(|(_, pack)| Some(pack) == stored.as_deref())
        })
    }

    /// Removes the packs that `host` has pinned from `damage`, and returns their pins.
    pub(super) fn take_pinned_damage(
        &self,
        damage: &mut BTreeMap<String, ObjectDamage>,
        (host, eviction_start): (usize, Duration),
    ) -> RequiredPins {
        let pinned = damage.extract_if(.., |key, _| self.has_durable_pin(host, key));
        let pinned = pinned.inspect(|_| {
            record_coverage("damaged_pack_left_to_pin");
            self.fire_trigger(Trigger::DamagedPin, host);
        });
        pinned.map(|(key, _)| (key, (host, eviction_start))).collect()
    }

    /// Checks the pins of the object `key`, whose damage is about to end without any node's help.
    pub(super) fn check_pins_of_object(
        &self,
        state: &MonitorState,
        key: &str,
    ) -> Result<(), Finding> {
        for (host, _) in list_required_pins(state).filter(|(_, pinned_key)| *pinned_key == key) {
            require!(
                self.has_durable_pin(host, key),
                P2,
                "pin_released_early",
                "host-{host} no longer pins {key}, which is damaged and was not read back"
            );
        }
        Ok(())
    }

    /// Checks that `host`, which has just become `drained`, can be erased without a loss.
    pub(super) fn check_drained_pins(
        &self,
        state: &MonitorState,
        host: usize,
    ) -> Result<(), Finding> {
        let pin = list_required_pins(state).find(|(pinning_host, _)| *pinning_host == host);
        require!(
            pin.is_none(),
            P2,
            "drained_with_only_copy",
            "host-{host} is drained, but a saved snapshot needs a damaged pack that it pinned: {pin:?}"
        );
        Ok(())
    }

    /// Holds a cache's erasure to the conditions of the collector's deletes, whether or not the store is damaged.
    pub(crate) fn observe_erased_files(&self, ErasedFiles(names): ErasedFiles) {
        let state = &*self.state.lock();
        let owners: BTreeSet<_> =
            names.iter().filter_map(|it| ObjectCache::parse_file_session(it)).collect();
        for (owner, truth) in owners.iter().filter_map(|id| state.sessions.get_key_value(id)) {
            let snapshots = truth.vms.values().flat_map(|vm| &vm.saved_keys);
            let keys: BTreeSet<_> = snapshots.flat_map(|keys| keys.iter()).collect();
            for key in keys.into_iter().filter(|key| names.contains(&format_cache_file_name(key))) {
                self.report_result(Some(owner), check_erased_object(state, (owner, truth), key));
            }
        }
    }

    /// Forgets the pins on the replaced disk of `host`. R30 gives up that double fault.
    pub(crate) fn forget_pins(&self, host: usize) {
        for truth in self.state.lock().sessions.values_mut() {
            truth.required_pins.retain(|_, (pinning_host, _)| *pinning_host != host);
        }
    }
}

fn check_erased_object(
    state: &MonitorState,
    (owner, truth): (&SessionId, &SessionTruth),
    key: &str,
) -> Result<(), Finding> {
    let is_saved = truth.saved.as_ref().is_some_and(|saved| saved.keys.contains(key));
    require!(
        !is_saved && state.check_borrowers(owner, key).is_ok(),
        P2,
        "needed_file_erased",
        "a host has erased its copy of {key}, which a snapshot needs"
    );
    Ok(())
}

/// Returns the host and key of each pin whose pack is still damaged and needed.
fn list_required_pins(state: &MonitorState) -> impl Iterator<Item = (usize, &str)> {
    let is_needed = |truth: &SessionTruth, key| {
        truth.saved.as_ref().is_some_and(|saved| saved.keys.contains(key))
    };
    state.sessions.values().flat_map(move |truth| {
        let pins = truth.required_pins.iter().filter(move |(key, (_, eviction_start))| {
            is_needed(truth, *key) && state.damage.has_lasting_damage(key, *eviction_start)
        });
        pins.map(|(key, (host, _))| (*host, key.as_str()))
    })
}
