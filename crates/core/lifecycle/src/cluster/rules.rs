//! The committed switch between versions of the transitions.
//!
//! A log entry must replay to the same state in every later release. So a release changes what an
//! existing command does only from the [`super::Command::UpgradeRules`] entry on.

use std::sync::Arc;

use sandplane_encoding::Numbered;
use sandplane_testpoint::is_bug_planted;

use super::transaction::Transaction;
use crate::{ClusterState, Host, HostId, LeaseState, Refusal, Session, SessionSpec};

/// A version of the state machine's transitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Numbered)]
pub enum RulesVersion {
    /// The rules of every log before its first switch.
    #[default]
    #[tag(0)]
    Version2 = 2,
    /// A deleted session and a failed create keep no metadata, and the last snapshot of a VM that
    /// has exited is recorded even on top of a damaged one. Placement considers the health of hosts,
    /// their templates and their restores in flight.
    #[tag(1)]
    Version3,
    /// The rules of the first release after 9804ebf.
    ///
    /// - The epoch rises when a VM is lost, and a repeat of a rollback changes nothing.
    /// - A snapshot that was saved as a checkpoint can be reported again, also as final.
    /// - A session does not inherit the idle timeout of a failed create.
    /// - A restore raises every counter of a session, takes its parameters from the adopted VM, and
    ///   allows no rollback before the hosts have reported their VMs.
    /// - Nothing starts, runs or is retired after a host has shown that committed commands are lost.
    /// - The VMs of a lost host take capacity until its next agent reports them absent. So do
    ///   VMs without an assignment.
    /// - A rollback gives up a VM only while the saved snapshot is intact.
    /// - A failed restore marks its host only once another host has completed it.
    /// - Retired VMs do not keep a restore from moving, and a resume without a host unpins it.
    #[tag(2)]
    Version4,
    /// The rules of the first release after e5be025f.
    ///
    /// - Assignments name the archived index for which their effects wait.
    /// - A rollback that gives up a VM makes its host verify the snapshot, and its activation waits for
    ///   a pending verification.
    #[tag(3)]
    Version5,
    /// The rules of the first release after 0cb8704b. `CHANGELOG.md` lists what they change.
    #[tag(4)]
    Version6,
    /// Stands for the next release's version in tests of a rolling upgrade, and has the transitions of
    /// [`Self::LATEST`]. No release supports it.
    #[tag(1000)]
    Successor = 1000,
}

impl RulesVersion {
    /// The latest version that this release supports.
    pub const LATEST: Self = Self::Version6;
    /// The version that every node supports which can connect to this release. The switch to it waits
    /// for no node.
    pub const BASELINE: Self = Self::Version5;

    /// Returns the number by which a node reports its support. An earlier release can decode that.
    pub fn to_number(self) -> u32 {
        self as u32
    }
}

fn check_support(
    host: &HostId,
    supported_rules: u32,
    version: RulesVersion,
) -> Result<(), Refusal> {
    if version > RulesVersion::BASELINE && supported_rules < version.to_number() {
        return Err(Refusal::UnsupportedRules(host.clone(), version.to_number()));
    }
    Ok(())
}

impl Host {
    /// Returns the number of the latest [`RulesVersion`] that its agent supports.
    pub fn supported_rules(&self) -> u32 {
        self.supported_rules
    }
}

impl ClusterState {
    /// Returns the version of the transitions that the next command follows.
    pub fn rules_version(&self) -> RulesVersion {
        self.rules_version
    }

    /// Returns whether the next command follows [`RulesVersion::Version5`] or a later version.
    pub fn has_version5_rules(&self) -> bool {
        self.rules_version >= RulesVersion::Version5
    }

    /// Returns whether the next command follows [`RulesVersion::Version6`] or a later version.
    pub fn has_version6_rules(&self) -> bool {
        self.rules_version >= RulesVersion::Version6
    }

    /// Refuses the agent of `host` if the current rules are newer than its `supported_rules` (R28).
    pub fn check_agent_support(&self, host: &HostId, supported_rules: u32) -> Result<(), Refusal> {
        check_support(host, supported_rules, self.rules_version)
    }

    /// Refuses the switch to `version` unless the agent of every host that is not lost supports it.
    pub fn check_fleet_support(&self, version: RulesVersion) -> Result<(), Refusal> {
        let mut hosts = self.hosts().filter(|host| host.lease().state != LeaseState::Lost);
        hosts.try_for_each(|host| check_support(&host.id, host.supported_rules, version))
    }

    fn has_obsolete_metadata(&self, session: &Session) -> bool {
        self.rules_version >= RulesVersion::Version3
            && (session.deleted_at_epoch.is_some() || !session.exists())
            && !session.spec.metadata.is_empty()
    }

    /// Removes the client's labels from the record of a deleted session or a failed create.
    pub(crate) fn erase_obsolete_metadata(&mut self, session: &mut Session) {
        if self.has_obsolete_metadata(session) && !is_bug_planted("r16_delete_keeps_metadata") {
            let spec =
                SessionSpec { metadata: Default::default(), ..SessionSpec::clone(&session.spec) };
            session.spec = self.shared_specs.share_spec(Arc::new(spec), &self.templates);
        }
    }
}

impl Transaction<'_> {
    pub(crate) fn has_version4_rules(&self) -> bool {
        self.state.rules_version >= RulesVersion::Version4
    }

    pub(crate) fn upgrade_rules(&mut self, version: RulesVersion) {
        if version <= self.state.rules_version {
            return;
        }
        let had_version4_rules = self.has_version4_rules();
        let had_version6_rules = self.state.has_version6_rules();
        self.state.rules_version = version;
        if self.has_version4_rules() && !had_version4_rules {
            self.mark_upgraded_hosts();
        }
        for session in self.state.sessions.clone().list_after(None) {
            if self.state.has_obsolete_metadata(&session) {
                self.store_session(Arc::unwrap_or_clone(session));
            }
        }
        if self.state.has_version6_rules() && !had_version6_rules {
            self.upgrade_policies();
        }
    }

    fn upgrade_policies(&mut self) {
        // A freeze until the switch is archived would abort the VMs' requests.
        let delays_vms = std::mem::replace(&mut self.delays_vms, false);
        for mut session in self.state.sessions.clone().list_after(None).map(Arc::unwrap_or_clone) {
            let is_reset = self.upgrade_recovered_policies(&mut session);
            if session.expiry_policy() != Default::default() {
                self.upgrade_timeout(&mut session);
            } else if !is_reset {
                continue;
            }
            self.store_session(session);
        }
        self.delays_vms = delays_vms;
    }
}
