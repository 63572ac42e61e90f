//! Evictions that pin their inherited packs instead of reading them back (R30).

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use sandplane_lifecycle::{HostState, SessionState};
use sandplane_runtime_sim::ObjectDamage;
use sandplane_sim::{ClusterConfig, Node};
use sandplane_snapshot::{ObjectCache, format_cache_file_name};

use crate::host_disks::list_packs;
use crate::script::{
    FIRST_HOST, LONG_DELAY, Script, TIMEOUTS, create_config, run_script, run_script_with_bug,
};

pub(crate) const DAMAGE: ObjectDamage = ObjectDamage::InvertedByte(2000);

pub(crate) fn create_pinning_config() -> ClusterConfig {
    let mut config = create_config();
    config.engine.pins_packs = true;
    // A resume on another host must meet the damage in the store.
    config.engine.peer_hedge_delay = None;
    // The final snapshot would otherwise copy its inherited page into a working-set pack.
    (config.engine.working_set_bytes, config.engine.working_set_slack_bytes) = (0, 0);
    config
}

/// Checks that `steps` pass, and that each planted bug makes them break its rule.
fn run_with_bugs(bugs: &[(&'static str, &str)], steps: impl AsyncFn(&Script)) {
    let config = create_pinning_config();
    run_script(&config, &[], &steps);
    for (bug, rule) in bugs {
        let run = AssertUnwindSafe(|| run_script_with_bug(&config, Some(bug), &[], &steps));
        let message = catch_unwind(run).expect_err(bug).downcast::<String>().unwrap();
        assert!(message.contains(&format!("rule: {rule:?}")), "{bug}: {message}");
    }
}

impl Script {
    /// Saves page 0, writes page 1, and returns the key of the pack that the next snapshot inherits.
    pub(crate) async fn save_inherited_pack(&self) -> String {
        self.save_checkpoint().await;
        self.write_page(1).await;
        list_packs(self, "/sessions/").pop().unwrap()
    }

    /// Evicts the session after the damage of an inherited pack, and returns that pack's key.
    pub(crate) async fn evict_with_damaged_pack(&self) -> String {
        let key = self.save_inherited_pack().await;
        self.cluster.damage_object(&key, DAMAGE);
        self.start_eviction().await;
        self.wait_for_state(SessionState::Idle).await;
        key
    }

    pub(crate) fn is_pinned(&self, key: &str) -> bool {
        let name = format_cache_file_name(key);
        let image = self.cluster.get_machine(FIRST_HOST).disk().take_image();
        image
            .files
            .get(&name)
            .is_some_and(|file| ObjectCache::parse_pinned_file(&name, file).is_some())
    }

    pub(crate) fn is_damaged(&self, key: &str) -> bool {
        self.cluster.store().get_damage(key).is_some()
    }

    pub(crate) async fn start_drain(&self) {
        let host = self.client.get_host(&self.cluster.get_host_id(1)).await.unwrap();
        self.client.drain_host(&host.id, host.generation).await.unwrap();
    }

    pub(crate) fn is_drained(&self) -> bool {
        let id = self.cluster.get_host_id(1);
        self.cluster.read_committed_state(|state| {
            state.get_host(&id).unwrap().state() == HostState::Drained
        })
    }

    fn change_cache_file(&self, key: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let disk = self.cluster.get_machine(FIRST_HOST).disk();
        disk.change_file(&format_cache_file_name(key), change);
    }
}

#[test]
fn eviction_reads_no_pinned_pack_and_a_resume_on_another_host_gets_it_repaired() {
    run_with_bugs(&[("r30_pin_is_not_synced", "good_copy_not_saved")], async |script| {
        let key = script.evict_with_damaged_pack().await;
        let machine = script.cluster.get_machine(FIRST_HOST);
        assert_eq!(script.cluster.store().list_damaged_read_times(machine), []);
        assert!(script.is_pinned(&key));
        script.check_saved_contents().await;
        assert!(!script.is_damaged(&key));
    });
}

#[test]
fn host_is_drained_only_after_it_has_repaired_the_pack_that_it_pinned_before_a_power_loss() {
    let bugs = ["r30_restart_forgets_pins", "r30_drained_with_pins", "r30_scrub_ignores_damage"];
    run_with_bugs(&bugs.map(|bug| (bug, "drained_with_only_copy")), async |script| {
        let key = script.evict_with_damaged_pack().await;
        script.wait_until("the VM's destruction", || script.count_vms() == 0).await;
        script.cluster.cut_power(FIRST_HOST);
        script.cluster.start_node(FIRST_HOST);
        script.sleep(Duration::from_secs(5)).await;
        script.set_store_blocked(FIRST_HOST, true);
        script.start_drain().await;
        script.sleep(LONG_DELAY).await;
        assert!(!script.is_drained());
        script.set_store_blocked(FIRST_HOST, false);
        script.wait_until("the end of the drain", || script.is_drained()).await;
        assert!(!script.is_damaged(&key) && !script.is_pinned(&key));
        script.cluster.get_machine(FIRST_HOST).disk().erase();
        script.check_saved_contents().await;
    });
}

#[test]
fn eviction_rewrites_a_pack_that_is_damaged_in_the_store_and_in_the_cache() {
    run_with_bugs(&[("r30_pin_is_not_verified", "good_copy_not_saved")], async |script| {
        let key = script.save_inherited_pack().await;
        script.change_cache_file(&key, |file| file[2000] ^= 1);
        script.cluster.damage_object(&key, DAMAGE);
        script.start_eviction().await;
        script.check_saved_contents().await;
    });
}

#[test]
fn eviction_completes_a_mostly_cached_pack_and_pins_it() {
    run_with_bugs(&[], async |script| {
        let key = script.save_inherited_pack().await;
        script.change_cache_file(&key, |file| file[..8].fill(0));
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        assert!(script.is_pinned(&key));
        script.cluster.damage_object(&key, ObjectDamage::Missing);
        script.check_saved_contents().await;
    });
}

#[test]
fn quiet_vm_caches_and_pins_its_packs_before_the_idle_timeout() {
    run_with_bugs(&[], async |script| {
        let key = script.save_inherited_pack().await;
        script.change_cache_file(&key, |file| file.fill(0));
        script.sleep(TIMEOUTS.idle_timeout / 2).await;
        assert!(!script.is_pinned(&key));
        script.wait_until("the early pin", || script.is_pinned(&key)).await;
        assert_eq!(script.get_session().await.state, SessionState::Active);

        script.cluster.damage_object(&key, DAMAGE);
        script.wait_for_state(SessionState::Idle).await;
        let machine = script.cluster.get_machine(FIRST_HOST);
        assert_eq!(script.cluster.store().list_damaged_read_times(machine), []);
        script.check_saved_contents().await;
    });
}

#[test]
fn eviction_reads_back_if_the_pin_cannot_be_synced() {
    run_with_bugs(&[], async |script| {
        let disk = script.cluster.get_machine(FIRST_HOST).disk();
        disk.set_syncs_failing(true);
        let key = script.evict_with_damaged_pack().await;
        assert!(!script.is_pinned(&key));
        disk.set_syncs_failing(false);
        script.check_saved_contents().await;
    });
}

#[test]
fn eviction_reads_back_beyond_the_budget() {
    // The pack takes over three quarters of this.
    let config = ClusterConfig { cache_bytes: 5000, ..create_pinning_config() };
    run_script(&config, &["DamageFound"], async |script| {
        script.evict_with_damaged_pack().await;
        script.check_saved_contents().await;
    });
}

#[test]
fn full_disk_evicts_a_pinned_pack_only_after_its_repair() {
    run_with_bugs(&[], async |script| {
        let key = script.evict_with_damaged_pack().await;
        let disk = script.cluster.get_machine(FIRST_HOST).disk();
        script.set_store_blocked(FIRST_HOST, true);
        disk.set_full(true);
        script.sleep(LONG_DELAY).await;
        assert!(script.is_pinned(&key));
        script.set_store_blocked(FIRST_HOST, false);
        let name = format_cache_file_name(&key);
        script.wait_until("the file's eviction", || !disk.list_file_names().contains(&name)).await;
        assert!(!script.is_damaged(&key));
        disk.set_full(false);
        script.check_saved_contents().await;
    });
}

#[test]
fn scrub_repairs_an_old_pin_without_any_request() {
    let mut config = create_pinning_config();
    config.engine.max_pin_age = Duration::from_secs(10);
    run_script(&config, &[], async |script| {
        let key = script.evict_with_damaged_pack().await;
        script.wait_until("the pin's release", || !script.is_pinned(&key)).await;
        assert!(!script.is_damaged(&key));
        script.check_saved_contents().await;
    });
}

#[test]
fn scrub_does_not_store_a_collected_pack_again() {
    run_with_bugs(&[], async |script| {
        let key = script.save_inherited_pack().await;
        script.start_eviction().await;
        script.check_saved_contents().await;
        script.write_page(0).await;
        script.start_eviction().await;
        let is_collected = || !script.cluster.store().list_keys().contains(&key);
        script.wait_until("the pack's collection", is_collected).await;
        assert!(script.is_pinned(&key));
        script.cluster.store().set_writes_denied(script.cluster.get_machine(FIRST_HOST), true);
        script.start_drain().await;
        script.wait_until("the end of the drain", || script.is_drained()).await;
        assert!(is_collected() && !script.is_pinned(&key));
    });
}

#[test]
fn dead_session_is_revived_when_the_host_with_its_pin_returns() {
    run_with_bugs(&[], async |script| {
        script.evict_with_damaged_pack().await;
        script.wait_until("the VM's destruction", || script.count_vms() == 0).await;
        script.cluster.kill_node(FIRST_HOST);
        script.client.verify_session(&script.id).await.ok();
        let get_state = || {
            script
                .cluster
                .read_committed_state(|state| Some(state.get_session(&script.id)?.state()))
        };
        script.wait_until("the session's death", || get_state() == Some(SessionState::Dead)).await;
        script.cluster.start_node(Node::Host(1));
        script.check_saved_contents().await;
    });
}
