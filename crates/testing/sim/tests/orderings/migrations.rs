//! Running VMs that move between hosts (R33, R34).

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use futures::future::join;
use sandplane_client::{ClientError, Guest};
use sandplane_lifecycle::{HostState, SessionId, SessionState, VmEvent};
use sandplane_protocol::api::{CreateSession, MigrateSession, Session};
use sandplane_protocol::migration::MIGRATION_PATH;
use sandplane_runtime_sim::{MessageAction, ObjectDamage};
use sandplane_sim::{ClusterConfig, Node};

use crate::host_disks::list_packs;
use crate::pressure::create_tight_config;
use crate::script::{FIRST_HOST, Script, create_config, run_script, run_script_with_bug};

const DESTINATION: Node = Node::Host(2);

/// Checks that `steps` pass, and that with `bug` they fail with `expected_message`.
pub(crate) fn run_with_bug(
    config: &ClusterConfig,
    (bug, expected_message): (&'static str, &str),
    steps: impl AsyncFn(&Script),
) {
    run_script(config, &[], &steps);
    let run = AssertUnwindSafe(|| run_script_with_bug(config, Some(bug), &[], &steps));
    let message = catch_unwind(run).expect_err(bug).downcast::<String>().unwrap();
    assert!(message.contains(expected_message), "{bug}: {message}");
}

fn create_migrating_config() -> ClusterConfig {
    ClusterConfig { migrates_vms: true, ..create_config() }
}

impl Script {
    pub(crate) async fn migrate(&self) -> Result<Session, ClientError> {
        let request = MigrateSession { epoch: self.get_session().await.epoch, host: None };
        self.client.migrate_session(&self.id, &request).await
    }

    fn is_migrating(&self) -> bool {
        self.cluster.read_committed_state(|it| {
            it.get_session(&self.id).unwrap().get_migration_vms().is_some()
        })
    }

    pub(crate) fn delay_migration_requests(&self, delay: Duration) {
        self.cluster.world().network().set_filter(move |message| {
            (message.path == MIGRATION_PATH && !message.is_response)
                .then_some(MessageAction::Delay(delay))
        });
    }

    async fn wait_for_drain(&self) {
        let id = self.cluster.get_host_id(1);
        let get_state =
            || self.cluster.read_committed_state(|it| it.get_host(&id).unwrap().state());
        self.wait_until("the end of the drain", || get_state() == HostState::Drained).await;
    }

    /// Sends requests to `guest` until `is_done`, and returns the longest latency.
    async fn measure_pause(&self, guest: &Guest, is_done: &Cell<bool>) -> Duration {
        let mut pause = Duration::ZERO;
        while !is_done.get() {
            let start = self.cluster.world().now();
            guest.get_status().await.unwrap();
            pause = pause.max(self.cluster.world().now() - start);
        }
        pause
    }
}

#[test]
fn vm_moves_with_its_unsaved_writes_and_saves_them_on_its_new_host() {
    let bug = ("r33_received_pages_are_clean", "saved_contents_differ");
    run_with_bug(&create_config(), bug, async |script| {
        let before = script.save_checkpoint().await;
        script.write_page(1).await;
        let after = script.migrate().await.unwrap();
        assert_eq!(after.host, Some(script.cluster.get_host_id(2)));
        assert!(after.epoch > before.epoch);
        assert_eq!(after.saved_snapshot, before.saved_snapshot);
        script.check_contents(2).await;
        let request = MigrateSession { epoch: before.epoch, host: None };
        assert_eq!(
            script.client.migrate_session(&script.id, &request).await.unwrap().epoch,
            after.epoch
        );
        script.start_eviction().await;
        script.check_saved_contents().await;
    });
}

#[test]
fn held_requests_follow_the_vm_within_50_ms() {
    run_script(&create_config(), &[], async |script| {
        let is_done = Cell::new(false);
        let guests =
            [script.client.open_guest(&script.id), script.client.open_proxied_guest(&script.id)];
        let migrate = async {
            for _ in 0..4 {
                script.migrate().await.unwrap();
            }
            is_done.set(true);
        };
        let pauses =
            futures::future::join_all(guests.iter().map(|it| script.measure_pause(it, &is_done)));
        let (pauses, ()) = join(pauses, migrate).await;
        assert!(pauses.iter().all(|&pause| pause < Duration::from_millis(50)), "{pauses:?}");
    });
}

#[test]
fn proxy_delivers_a_request_whose_hold_ends_before_the_last_round() {
    // Each of 32 pages takes a request of 2.5 s, and four run at once.
    let config = ClusterConfig { migration_read_bytes: 4096, ..create_config() };
    run_script(&config, &[], async |script| {
        let (cluster, size) = (&script.cluster, Some(32 * 4096));
        let (id, is_done) = ("large".parse::<SessionId>().unwrap(), Cell::new(false));
        let request =
            CreateSession { id: id.clone(), memory_bytes: size, ..script.build_create_request() };
        let epoch = script.client.create_session(&request).await.unwrap().epoch;
        script.delay_migration_requests(Duration::from_millis(2500));
        let migrate = async {
            script
                .client
                .migrate_session(&id, &MigrateSession { epoch, host: None })
                .await
                .unwrap();
            is_done.set(true);
        };
        // Unlike the client, this repeats nothing.
        let write_pages = async {
            let (mut max_latency, mut write_count) = (Duration::ZERO, 0_u8);
            while !is_done.get() {
                write_count = write_count.wrapping_add(1);
                let offset = u32::from(write_count % 2) * 16 * 4096;
                let url = cluster.resolve_node(Node::Leader).to_url();
                let request = http::Request::put(format!(
                    "{url}/v1/sessions/{id}/guest/memory?offset={offset}"
                ))
                .header(
                    "authorization",
                    cluster.create_client_config().api_token.to_header_value(),
                );
                let request = request.body(vec![write_count; 16 * 4096].into()).unwrap();
                let start_time = cluster.world().now();
                assert_eq!(cluster.client_runtime().send(request).await.unwrap().status(), 200);
                max_latency = max_latency.max(cluster.world().now() - start_time);
                script.sleep(Duration::from_millis(500)).await;
            }
            max_latency
        };
        let max_latency = join(write_pages, migrate).await.0;
        assert!(max_latency > Duration::from_secs(15), "{max_latency:?}");
    });
}

#[test]
fn lost_destination_leaves_the_binding_as_it_was() {
    run_script(&create_config(), &[], async |script| {
        let before = script.get_session().await;
        script.delay_migration_requests(Duration::from_secs(1));
        let cut_power = async {
            script.wait_until("the migration", || script.is_migrating()).await;
            script.cluster.cut_power(DESTINATION);
        };
        let error = join(script.migrate(), cut_power).await.0.unwrap_err();
        assert!(error.to_string().contains("that host is suspect"), "{error}");
        assert_eq!(script.get_session().await.binding, before.binding);
        script.cluster.start_node(DESTINATION);
        script.write_page(1).await;
        script.start_eviction().await;
        script.sleep(Duration::from_secs(5)).await;
        script.check_saved_contents().await;
    });
}

#[test]
fn freeze_without_a_ready_destination_ends_at_its_deadline() {
    let bug = ("r34_freeze_has_no_deadline", "timed out");
    run_with_bug(&create_config(), bug, async |script| {
        let selection = script
            .filter_reports(|event| (*event == VmEvent::Restored).then_some(MessageAction::Drop));
        let hold_request = async {
            selection.await;
            let guest =
                script.client.open_bound_guest(&script.get_session().await.binding.unwrap());
            let (status, ()) =
                join(guest.get_status(), script.wait_until("the abort", || !script.is_migrating()))
                    .await;
            assert_eq!(status.unwrap().write_sequence, 1);
        };
        let error = join(script.migrate(), hold_request).await.0.unwrap_err();
        assert!(error.to_string().contains("no progress"), "{error}");
        script.clear_filter();
        script.write_page(1).await;
        script.migrate().await.unwrap();
        script.check_contents(2).await;
    });
}

#[test]
fn source_stays_frozen_until_its_abort_is_committed() {
    let bug = ("r34_source_thaws_without_abort", "superseded_vm_can_run");
    run_with_bug(&create_config(), bug, async |script| {
        script.migrate().await.unwrap();
    });
}

#[test]
fn snapshot_that_was_stored_before_the_migration_is_not_recorded_during_it() {
    let bug = ("r33_base_is_replaced", "resumed_from_older_snapshot");
    run_with_bug(&create_config(), bug, async |script| {
        let selection = script.filter_reports(|event| {
            matches!(event, VmEvent::SnapshotStored(_))
                .then_some(MessageAction::Delay(Duration::from_secs(1)))
        });
        let migrate = async {
            selection.await;
            script.delay_migration_requests(Duration::from_secs(1));
            script.migrate().await.unwrap();
        };
        // The destination answers the checkpoint request.
        let (saved, ()) = join(script.save_checkpoint(), migrate).await;
        assert_eq!(saved.host, Some(script.cluster.get_host_id(2)));
    });
}

#[test]
fn source_keeps_serving_if_either_host_is_cut_off_from_the_coordinators_during_the_precopy() {
    for host in [FIRST_HOST, DESTINATION] {
        run_script(&create_config(), &[], async |script| {
            let (cluster, network) = (&script.cluster, script.cluster.world().network());
            script.delay_migration_requests(Duration::from_secs(1));
            let cut_off_host = async {
                script.sleep(Duration::from_millis(1500)).await;
                for replica in cluster.list_replicas() {
                    let machines = [host, replica].map(|node| cluster.get_machine(node));
                    network.set_blocked(machines[0], machines[1], true);
                    network.set_blocked(machines[1], machines[0], true);
                }
                for _ in 0..12 {
                    script.sleep(Duration::from_millis(500)).await;
                    assert!(cluster.get_vms(1).get_vms()[0].can_run(), "the source is frozen");
                }
                network.heal();
            };
            drop(join(script.migrate(), cut_off_host).await);
            script.sleep(Duration::from_secs(5)).await;
            script.check_contents(1).await;
        });
    }
}

#[test]
fn source_is_frozen_only_once_its_migration_is_archived() {
    let bug = ("r33_freeze_precedes_archive", "ran_before_archive");
    run_with_bug(&create_config(), bug, async |script| {
        let set_blocked = |is_blocked| {
            script.cluster.list_replicas().for_each(|it| script.set_store_blocked(it, is_blocked))
        };
        script.sleep(Duration::from_secs(2)).await;
        set_blocked(true);
        let serve = async {
            script.sleep(Duration::from_secs(3)).await;
            script.write_page(1).await;
            set_blocked(false);
        };
        join(script.migrate(), serve).await.0.unwrap();
        script.check_contents(2).await;
    });
}

#[test]
fn source_that_holds_the_only_intact_copy_of_a_page_stays() {
    let bug = ("r34_source_skips_read_back", "good_copy_not_saved");
    run_with_bug(&create_config(), bug, async |script| {
        script.save_checkpoint().await;
        script
            .cluster
            .damage_object(&list_packs(script, "/sessions/")[0], ObjectDamage::InvertedByte(2000));
        script.sleep(Duration::from_millis(1)).await;
        let error = script.migrate().await.unwrap_err();
        assert!(error.to_string().contains("rewrite"), "{error}");
        script.start_eviction().await;
        script.check_saved_contents().await;
    });
}

#[test]
fn source_with_a_copy_of_the_bucket_hands_no_vm_over() {
    run_script(&create_migrating_config(), &[], async |script| {
        script.cluster.copy_store();
        script.cluster.set_wrong_store(FIRST_HOST, true);
        // The new agent adopts the VM, and reports no snapshot.
        script.sleep(Duration::from_millis(500)).await;
        let error = script.migrate().await.unwrap_err();
        assert!(error.to_string().contains("the cluster's store"), "{error}");
        script.cluster.set_wrong_store(FIRST_HOST, false);
        // The change restarts the agent.
        script.sleep(Duration::from_secs(5)).await;
        script.check_contents(1).await;
    });
}

#[test]
fn drain_migrates_a_busy_vm_without_saving_it() {
    run_script(&create_migrating_config(), &["Departing { is_busy: true"], async |script| {
        script.cluster.set_draining(1, true).await;
        script.wait_for_drain().await;
        let session = script.get_session().await;
        assert_eq!((session.state, session.saved_snapshot), (SessionState::Active, None));
        script.check_contents(1).await;
    });
}

#[test]
fn drain_leaves_slots_to_resumes_and_evicts_two_busy_vms_at_a_time() {
    let config = ClusterConfig { migrates_vms: true, ..create_tight_config(2, 8) };
    run_script(&config, &["Departing { is_busy: true"], async |script| {
        for number in 1..12 {
            script.create_other_session(&format!("a{number}")).await;
        }
        let count_vms = |host| script.cluster.get_vms(host).get_vms().len();
        assert_eq!([1, 2].map(count_vms), [6, 6]);
        script.set_store_blocked(FIRST_HOST, true);
        script.cluster.set_draining(1, true).await;
        script.sleep(Duration::from_secs(3)).await;
        let evicting_count =
            script.cluster.read_committed_state(|it| it.count_sessions(SessionState::Evicting));
        assert_eq!((count_vms(2), evicting_count), (7, 2));
        script.set_store_blocked(FIRST_HOST, false);
        script.wait_for_drain().await;
        assert_eq!(count_vms(2), 7);
    });
}

/// Drains 13 busy VMs with fast uploads, while the other host has room for two beside its reserve. Returns the
/// duration, and the number of migrated VMs.
async fn drain_into_full_host(script: &Script) -> (Duration, usize) {
    for number in 1..26 {
        script.create_other_session(&format!("a{number}")).await;
    }
    let (cluster, source) = (&script.cluster, script.cluster.get_host_id(1));
    let sessions = cluster.read_committed_state(|state| {
        Vec::from_iter(state.list_sessions(None, Some(&source), None))
    });
    assert_eq!(sessions.len(), 13);
    script.sleep(Duration::from_secs(5)).await;
    for session in &sessions {
        script.client.checkpoint_session(session.id(), session.epoch()).await.unwrap();
    }
    let start = cluster.world().now();
    cluster.set_draining(1, true).await;
    script.wait_for_drain().await;
    assert!(cluster.get_vms(2).get_vms().len() < 16);
    let migrated_count = cluster.read_committed_state(|state| {
        let records = sessions.iter().filter_map(|it| state.get_session(it.id()).zip(Some(it)));
        records.filter(|(record, previous)| record.has_migrated_from(previous.epoch())).count()
    });
    (cluster.world().now() - start, migrated_count)
}

#[test]
fn drain_with_fast_uploads_evicts_unused_vms_to_migrate_the_busy_ones() {
    let config = ClusterConfig { migrates_vms: true, ..create_tight_config(2, 16) };
    run_script(&config, &["has_fast_uploads: true", "EvictEarly"], async |script| {
        let (duration, migrated_count) = drain_into_full_host(script).await;
        assert!(duration < Duration::from_secs(5), "{duration:?}");
        assert_eq!(migrated_count, 13);
    });
}

#[test]
fn busy_vms_wait_15_seconds_for_a_destination_and_are_then_evicted() {
    let mut config = ClusterConfig { migrates_vms: true, ..create_tight_config(2, 16) };
    config.pressure_idle_time = Duration::ZERO;
    run_script(&config, &["may_wait: false", "session is evicting"], async |script| {
        let (duration, migrated_count) = drain_into_full_host(script).await;
        assert!((15..25).contains(&duration.as_secs()), "{duration:?}");
        assert_eq!(migrated_count, 2);
    });
}

#[test]
fn drain_evicts_an_idle_vm() {
    let mut config = create_migrating_config();
    config.timeouts.idle_timeout = Duration::from_secs(300);
    run_script(&config, &["Departing { is_busy: false"], async |script| {
        script.save_checkpoint().await;
        script.sleep(Duration::from_secs(31)).await;
        script.cluster.set_draining(1, true).await;
        script.check_saved_contents().await;
    });
}

#[test]
fn drain_evicts_a_vm_whose_migration_fails() {
    run_script(&create_migrating_config(), &["Restore", "session is evicting"], async |script| {
        let (source, destination) =
            (script.cluster.get_machine(FIRST_HOST), script.cluster.get_machine(DESTINATION));
        script.cluster.world().network().set_blocked(destination, source, true);
        script.cluster.set_draining(1, true).await;
        script.wait_for_drain().await;
        script.check_saved_contents().await;
    });
}
