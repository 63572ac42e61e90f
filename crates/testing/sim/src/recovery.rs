//! An operator's steps in a recovery.

use bytes::Bytes;
use sandplane_client::Client;
use sandplane_coordinator::RecoveryOptions;
use sandplane_lifecycle::RecoveryPhase;

use crate::{Cluster, Node};

impl Cluster {
    /// Kills all replicas, erases their disks and starts them from `backup`.
    pub fn restore_backup(&self, backup: Bytes) {
        for node in self.list_replicas() {
            self.cut_power(node);
            self.get_machine(node).disk().erase();
        }
        self.monitor().restore_backup(backup);
        self.list_replicas().for_each(|node| self.start_node(node));
    }

    /// Removes the store's records of named snapshots and forks, as if release 0cb8704b had created those.
    pub fn remove_catalog_records(&self) {
        self.monitor().state.lock().catalog.may_lack_records = true;
        for key in self.store().list_keys().iter().filter(|key| key.contains("/catalog/")) {
            self.store().remove_object(key);
        }
    }

    /// Like [`Self::restore_backup`], after the loss of the archived log.
    pub fn import_backup(&self, backup: Bytes) {
        self.set_recovery_options(RecoveryOptions {
            allows_import: true,
            ..RecoveryOptions::default()
        });
        self.restore_backup(backup);
        for store in [self.store(), self.get_wrong_store()] {
            for key in store.list_keys().iter().filter(|key| key.starts_with("archive/")) {
                store.remove_object(key);
            }
        }
    }

    /// Waits until a new cluster has an archive. It confirms nothing before that.
    pub async fn wait_for_first_segment(&self) {
        while !self.has_archived_log() {
            self.world().sleep(std::time::Duration::from_millis(10)).await;
        }
    }

    /// Returns whether the store has a segment of the archived log.
    pub fn has_archived_log(&self) -> bool {
        let keys = self.store().list_keys();
        keys.iter().any(|key| key.starts_with("archive/") && key.contains("/log/"))
    }

    /// Sets the options of each replica's next start.
    pub fn set_recovery_options(&self, options: RecoveryOptions) {
        self.monitor().state.lock().recovery_options = options;
    }

    /// Confirms the loss of each host for which a recovery waits, and whose agent is stopped or paused.
    pub async fn confirm_stopped_hosts_lost(&self, operator: &Client) {
        let mut coordinators = self.list_replicas().filter_map(|node| self.get_coordinator(node));
        let Some(leader) = coordinators.find(|coordinator| coordinator.is_leader()) else { return };
        let state = leader.read_state(Clone::clone);
        if !matches!(
            state.recovery_phase(),
            Some(RecoveryPhase::Fencing | RecoveryPhase::Surveying)
        ) {
            return;
        }
        for number in
            (1..=self.config().host_count).filter(|&number| !self.is_running(Node::Host(number)))
        {
            if let Some(host) = state
                .get_host(&self.get_host_id(number))
                .filter(|host| state.awaits_evidence_of(host))
            {
                operator.confirm_host_lost(host.id(), host.incarnation()).await.ok();
            }
        }
    }
}
