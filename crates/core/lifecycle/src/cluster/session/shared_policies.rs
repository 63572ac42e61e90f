//! One copy of a large network policy for all forks that have it, in memory and in an image of the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{NetworkPolicy, Session};

/// A policy up to this size is copied into each session's encoded record.
const MAX_COPIED_BYTES: usize = 512;

/// For a session's current and initial policy, its position among those that the image has had so far.
pub(crate) type PolicyIndexes = [Option<usize>; 2];

impl Session {
    /// In the order of [`PolicyIndexes`].
    fn list_policies(&self) -> [Option<&Arc<NetworkPolicy>>; 2] {
        let initial = self.extension().initial_settings.as_ref();
        [self.network().policy.as_ref(), initial.and_then(|it| it.network.policy.as_ref())]
    }

    fn replace_policy(&mut self, slot_index: usize, policy: Option<Arc<NetworkPolicy>>) {
        let extension = self.extension_mut();
        match (slot_index, &mut extension.initial_settings) {
            (0, _) => extension.network.policy = policy,
            (_, Some(initial)) => Arc::make_mut(initial).network.policy = policy,
            (_, None) => {}
        }
    }

    pub(super) fn has_large_policy(&self) -> bool {
        self.list_policies().into_iter().flatten().any(|it| it.count_bytes() > MAX_COPIED_BYTES)
    }
}

/// The index of each policy that an image has, by its address. The encoded state keeps the policies alive.
#[derive(Default)]
pub(crate) struct PolicyEncoder(BTreeMap<usize, usize>);

impl PolicyEncoder {
    /// Removes the policies from `session` that the image has already, and returns their indexes.
    pub(super) fn remove_known_policies(&mut self, session: &mut Session) -> PolicyIndexes {
        std::array::from_fn(|slot_index| {
            let address = Arc::as_ptr(session.list_policies()[slot_index]?).addr();
            let next_index = self.0.len();
            let index = *self.0.entry(address).or_insert(next_index);
            (index < next_index).then(|| session.replace_policy(slot_index, None))?;
            Some(index)
        })
    }
}

/// The policies that an image has had so far.
#[derive(Default)]
pub(crate) struct PolicyDecoder(Vec<Arc<NetworkPolicy>>);

impl PolicyDecoder {
    /// Undoes [`PolicyEncoder::remove_known_policies`].
    pub(crate) fn restore_policies(
        &mut self,
        session: &mut Session,
        indexes: PolicyIndexes,
    ) -> Result<(), String> {
        for (slot_index, index) in indexes.into_iter().enumerate() {
            let Some(index) = index else {
                self.0.extend(session.list_policies()[slot_index].cloned());
                continue;
            };
            let policy = self.0.get(index).ok_or_else(|| {
                format!("session {} has network policy {index} of {}", session.id, self.0.len())
            })?;
            session.replace_policy(slot_index, Some(policy.clone()));
        }
        Ok(())
    }
}
