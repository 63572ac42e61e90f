//! A session's network policy, and its updates.

use std::sync::{Arc, LazyLock};

use sandplane_encoding::Numbered;

use super::Contact;
use crate::cluster::transaction::Transaction;
use crate::{Generation, HostId, NetworkPolicy, Refusal, Session, SessionId, VmId};

/// A version of a session's network policy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct SessionNetwork {
    /// `None` for the default policy.
    #[tag(1)]
    pub(super) policy: Option<Arc<NetworkPolicy>>,
    /// It is 0 while every VM of the session has been created with this policy.
    #[tag(2)]
    pub generation: Generation,
}

impl SessionNetwork {
    pub(crate) fn new(policy: NetworkPolicy, generation: Generation) -> Self {
        Self { policy: (policy != NetworkPolicy::default()).then(|| Arc::new(policy)), generation }
    }

    /// Returns the policy.
    pub fn get_policy(&self) -> &NetworkPolicy {
        static DEFAULT: LazyLock<NetworkPolicy> = LazyLock::new(NetworkPolicy::default);
        self.policy.as_deref().unwrap_or(&DEFAULT)
    }
}

impl Session {
    /// Returns what its guest may reach.
    pub fn network(&self) -> &SessionNetwork {
        &self.extension().network
    }

    /// Returns the VM that can run under an assignment that its host already has. Every other VM gets
    /// the current policy before it runs.
    pub fn get_leased_vm(&self) -> Option<(&HostId, VmId)> {
        let vm = self.activated.as_ref().filter(|vm| vm.contact == Contact::Leased)?;
        Some((&vm.placement.host, vm.placement.vm))
    }

    /// Returns whether a create with `policy` can be a repetition of this session's.
    pub(super) fn may_have_initial_policy(&self, policy: &NetworkPolicy) -> bool {
        self.network().generation != Generation::default() || self.network().get_policy() == policy
    }

    /// Sets the policy of a create. After a failed create, this voids the duplicates of its updates.
    pub(crate) fn set_initial_policy(&mut self, policy: NetworkPolicy) {
        self.share_initial_policy(&SessionNetwork::new(policy, Generation(0)));
    }

    /// Like [`Self::set_initial_policy`], with the allocation of `source`.
    pub(crate) fn share_initial_policy(&mut self, source: &SessionNetwork) {
        let generation = match self.network().generation {
            Generation(0) => Generation(0),
            generation => generation.next(),
        };
        let network = SessionNetwork { policy: source.policy.clone(), generation };
        if *self.network() != network {
            self.extension_mut().network = network;
        }
    }
}

impl Transaction<'_> {
    pub(crate) fn set_network_policy(
        &mut self,
        id: &SessionId,
        expected: Generation,
        policy: NetworkPolicy,
    ) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            session.check_not_dead()?;
            let current = session.network().generation;
            if current == expected {
                transaction.keep_initial_settings(session);
                session.extension_mut().network = SessionNetwork::new(policy, current.next());
            } else if !current.follows(expected) || *session.network().get_policy() != policy {
                return Err(Refusal::StaleGeneration { expected, current });
            }
            Ok(())
        })
    }
}
