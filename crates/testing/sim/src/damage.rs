//! Damaging and repairing stored objects.

use rand::{Rng, RngExt};
use sandplane_runtime_sim::ObjectDamage;
use sandplane_testpoint::record_coverage;

use crate::monitor::parse_session_key;
use crate::{Cluster, ObjectClass};

impl Cluster {
    /// Damages the object `key` for all nodes, until it is repaired or stored again.
    pub fn damage_object(&self, key: &str, damage: ObjectDamage) {
        self.store().damage_object(key, damage);
        self.monitor().observe_damage(key, Some(damage));
    }

    /// Repairs every damaged object.
    pub fn repair_objects(&self) {
        self.store().list_keys().iter().for_each(|key| self.repair_object(key));
    }

    pub(crate) fn repair_object(&self, key: &str) {
        if self.store().get_damage(key).is_some() {
            self.store().repair_object(key);
            self.monitor().observe_damage(key, None);
        }
    }

    /// Damages each intact object of `class` with `probability`, and returns their keys.
    pub(crate) fn damage_objects(
        &self,
        class: ObjectClass,
        probability: f64,
        rng: &mut impl Rng,
    ) -> Vec<String> {
        let mut keys = self.store().list_keys();
        keys.retain(|key| {
            self.is_in_class(key, class)
                && self.store().get_damage(key).is_none()
                && rng.random_bool(probability)
        });
        for key in &keys {
            let offset = rng.random::<u32>() as usize;
            let kinds = [
                ObjectDamage::Missing,
                ObjectDamage::Truncated(offset),
                ObjectDamage::InvertedByte(offset),
            ];
            let damage = match class {
                ObjectClass::NewestCaptures => ObjectDamage::Missing,
                ObjectClass::TemplateFrames => ObjectDamage::InvertedByte(offset),
                _ => kinds[rng.random_range(0..kinds.len())],
            };
            // No search can tell a missing manifest from an upload that did not end.
            let is_searched = key.ends_with(".manifest")
                && self.read_committed_state(|state| state.recovery_phase().is_some());
            let is_hidden = is_searched && damage == ObjectDamage::Missing;
            self.damage_object(key, if is_hidden { ObjectDamage::Truncated(0) } else { damage });
            record_coverage(match class {
                ObjectClass::Packs | ObjectClass::UnrepairedPacks => "pack_damaged",
                ObjectClass::Manifests => "manifest_damaged",
                ObjectClass::Templates | ObjectClass::TemplateFrames => "template_damaged",
                ObjectClass::NewestCaptures => "newest_capture_missing",
            });
        }
        keys
    }

    fn is_in_class(&self, key: &str, class: ObjectClass) -> bool {
        let Some((id, _)) = parse_session_key(key) else {
            return key.contains("/templates/")
                && (class == ObjectClass::Templates
                    || (class == ObjectClass::TemplateFrames && key.ends_with(".pack")));
        };
        match class {
            ObjectClass::Packs | ObjectClass::UnrepairedPacks => key.ends_with(".pack"),
            ObjectClass::Manifests => key.ends_with(".manifest"),
            ObjectClass::Templates | ObjectClass::TemplateFrames => false,
            ObjectClass::NewestCaptures => self
                .read_committed_state(|state| state.get_session(&id)?.saved_id())
                .is_some_and(|saved_id| key.contains(&format!("/{id}/{saved_id}/"))),
        }
    }
}
