//! A migration's destination that has never run, in a recovery that knows nothing of the migration.

use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{SessionState, VmEvent};
use sandplane_protocol::api::MigrateSession;
use sandplane_protocol::migration::MIGRATION_PATH;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::Node;
use sandplane_sim::host_messages::decode_reports;

use crate::replay::crash_vms;
use crate::support::{Script, assert_result};

const SOURCE: Node = Node::Host(1);
const DESTINATION: Node = Node::Host(2);
const SETTLING_TIME: Duration = Duration::from_secs(60);

/// Saves the value 1, and writes the value 2 on `SOURCE`. Returns a backup and the store's keys.
async fn prepare_source(script: &Script) -> (Bytes, Vec<String>) {
    script.create_idle_session(1).await;
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    script.cluster.world().sleep(Duration::from_secs(1)).await;
    (script.client.export_backup().await.unwrap(), script.cluster.store().list_keys())
}

/// Starts a migration, and kills the destination's agent before the activation.
async fn interrupt_migration(script: &Script, has_last_round: bool) {
    let (cluster, network) = (&script.cluster, script.cluster.world().network());
    network.set_filter(move |message| {
        let is_dropped = match has_last_round {
            true => decode_reports(message)?.iter().any(|it| it.event == VmEvent::Restored),
            false => message.path == MIGRATION_PATH,
        };
        is_dropped.then_some(MessageAction::Drop)
    });
    let request = MigrateSession { epoch: script.get_session().await.epoch, host: None };
    let migration = script.client.migrate_session(&script.id, &request);
    cluster.client_runtime().timeout(Duration::from_millis(500), migration).await.unwrap_err();
    cluster.kill_node(DESTINATION);
    network.set_filter(|_| None);
    assert_eq!(cluster.get_vms(2).get_vms().len(), 1);
}

/// Kills the replicas and starts the destination's agent, which then cannot learn of an abort.
fn lose_replicas(script: &Script) {
    script.cluster.list_replicas().for_each(|node| script.cluster.cut_power(node));
    script.cluster.start_node(DESTINATION);
}

async fn import_backup(script: &Script, backup: Bytes) {
    script.import_backup(backup).await;
    script.wait_for_state(|state| state.recovery_phase().is_none()).await;
    script.cluster.world().sleep(SETTLING_TIME).await;
}

/// Accepts the rollback, and reads the value after a save and a restore. No other VM may remain.
async fn read_accepted_value(script: &Script) -> u8 {
    script.accept_rollback().await.unwrap();
    script.evict_session().await;
    script.cluster.world().sleep(SETTLING_TIME).await;
    assert_eq!(script.cluster.get_vms(2).get_vms().len(), 0);
    script.read_value().await
}

#[test]
fn import_saves_a_complete_destination_whose_source_is_gone() {
    for (has_last_round, planted_bug, expected) in
        [(true, None, 2), (false, None, 1), (true, Some("r34_recovery_destroys_destination"), 1)]
    {
        let read_value = async |script: &Script| {
            let (backup, _) = prepare_source(script).await;
            interrupt_migration(script, has_last_round).await;
            lose_replicas(script);
            crash_vms(script, 1);
            import_backup(script, backup).await;
            assert_eq!(script.get_session().await.state, SessionState::Idle);
            read_accepted_value(script).await
        };
        assert_result(planted_bug, read_value, expected);
    }
}

#[test]
fn consent_continues_on_a_destination_while_the_host_of_its_source_is_away() {
    let read_value = async |script: &Script| {
        let (backup, _) = prepare_source(script).await;
        interrupt_migration(script, true).await;
        lose_replicas(script);
        script.cluster.cut_power(SOURCE);
        import_backup(script, backup).await;
        read_accepted_value(script).await
    };
    assert_result(None, read_value, 2);
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Reported,
    /// It has exited after a checkpoint.
    Saved,
    /// Its agent starts after the recovery.
    Away,
}

/// Lets the source write the value 3 after the abort of its migration, and kills the replicas.
async fn abort_migration(script: &Script, source: Source) {
    interrupt_migration(script, true).await;
    script.write_value(3).await;
    if source == Source::Saved {
        script.save_checkpoint().await;
    }
    lose_replicas(script);
    match source {
        Source::Reported => {}
        Source::Saved => crash_vms(script, 1),
        Source::Away => script.cluster.kill_node(SOURCE),
    }
}

#[test]
fn destination_of_an_aborted_migration_does_not_replace_its_source_in_an_import() {
    for (source, import_count, planted_bug, expected) in [
        (Source::Reported, 1, None, 3),
        (Source::Saved, 1, None, 3),
        (Source::Away, 1, None, 3),
        (Source::Away, 2, None, 3),
        (Source::Away, 1, Some("r34_recovery_saves_aborted_destination"), 2),
    ] {
        let read_value = async |script: &Script| {
            let (backup, _) = prepare_source(script).await;
            abort_migration(script, source).await;
            for _ in 0..import_count {
                import_backup(script, backup.clone()).await;
            }
            if source == Source::Away {
                script.cluster.start_node(SOURCE);
                script.cluster.world().sleep(SETTLING_TIME).await;
            }
            read_accepted_value(script).await
        };
        assert_result(planted_bug, read_value, expected);
    }
}

#[test]
fn recovery_that_abandons_the_migration_keeps_the_newest_vm() {
    for (source, is_aborted, expected) in [
        (Source::Reported, true, 3),
        (Source::Away, true, 3),
        (Source::Reported, false, 2),
        (Source::Away, false, 2),
    ] {
        let read_value = async |script: &Script| {
            let (cluster, store) = (&script.cluster, script.cluster.store());
            let (backup, earlier_keys) = prepare_source(script).await;
            if is_aborted {
                abort_migration(script, source).await;
            } else {
                interrupt_migration(script, true).await;
                lose_replicas(script);
                match source {
                    Source::Away => cluster.cut_power(SOURCE),
                    _ => crash_vms(script, 1),
                }
            }
            for key in script.list_segment_keys().iter().filter(|key| !earlier_keys.contains(key)) {
                store.remove_object(key);
            }
            cluster.restart_with_abandoned_timeline(Node::Replica(1), cluster.get_timeline());
            script.restore_backup(backup).await;
            cluster.world().sleep(SETTLING_TIME).await;
            if is_aborted && source == Source::Away {
                cluster.start_node(SOURCE);
                cluster.world().sleep(SETTLING_TIME).await;
            }
            read_accepted_value(script).await
        };
        assert_result(None, read_value, expected);
    }
}
