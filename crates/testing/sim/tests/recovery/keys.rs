//! A recovery that can lack a revocation accepts no key until an operator confirms it (R41).

use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{KeyHash, RulesVersion, TenantName, TimelineId};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{KeySettings, hash_api_key};
use sandplane_sim::{ClusterConfig, Node};

use crate::support::{Script, run_script, run_script_with_config};

const SETTLE_TIME: Duration = Duration::from_secs(60);
/// The digit of which each key consists.
const REVOKED_KEY: &str = "a";
const VALID_KEY: &str = "b";

fn hash_key(digit: &str) -> KeyHash {
    hash_api_key(&digit.repeat(40)).unwrap()
}

async fn add_key(script: &Script, digit: &str) -> Result<(), Option<ErrorCode>> {
    let (tenant, settings) = (TenantName::default(), KeySettings::default());
    let result = script.client.add_key(&tenant, &hash_key(digit), &settings).await;
    result.map(drop).map_err(|error| error.code())
}

async fn revoke_key(script: &Script) {
    script.client.revoke_key(&TenantName::default(), &hash_key(REVOKED_KEY)).await.unwrap();
}

async fn read_with_key(script: &Script, digit: &str) -> Result<(), Option<ErrorCode>> {
    let client = script.client.with_token(digit.repeat(40).parse().unwrap(), TenantName::default());
    client.get_session(&script.id).await.map(drop).map_err(|error| error.code())
}

async fn back_up_keys(script: &Script) -> Bytes {
    script.create_idle_session(1).await;
    add_key(script, REVOKED_KEY).await.unwrap();
    add_key(script, VALID_KEY).await.unwrap();
    script.client.export_backup().await.unwrap()
}

/// Revokes a key after a backup and a move, stops all nodes, and gives them the former bucket. Returns the backup and
/// the new bucket's timeline.
async fn revoke_key_after_move(script: &Script) -> (Bytes, Option<TimelineId>) {
    let cluster = &script.cluster;
    let backup = back_up_keys(script).await;
    cluster.seal_timeline().await;
    cluster.copy_store();
    cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, true));
    cluster.open_timeline().await;
    cluster.world().sleep(SETTLE_TIME).await;
    revoke_key(script).await;
    let new_timeline = cluster.get_timeline();
    cluster.list_servers().for_each(|node| cluster.kill_node(node));
    cluster.list_servers().for_each(|node| cluster.set_wrong_store(node, false));
    (backup, new_timeline)
}

fn start_hosts(script: &Script) {
    [1, 2].into_iter().for_each(|number| script.cluster.start_node(Node::Host(number)));
}

/// Checks that both keys are suspended, and that one can be confirmed and the other revoked.
async fn check_suspension(script: &Script) {
    for digit in [REVOKED_KEY, VALID_KEY] {
        assert_eq!(read_with_key(script, digit).await, Err(Some(ErrorCode::Unauthenticated)));
    }
    let list_keys = async || script.client.list_keys(&TenantName::default()).await.unwrap();
    assert_eq!(list_keys().await.suspended_keys.len(), 2);
    add_key(script, VALID_KEY).await.unwrap();
    revoke_key(script).await;
    script.cluster.world().sleep(SETTLE_TIME).await;
    assert_eq!(read_with_key(script, VALID_KEY).await, Ok(()));
    assert_eq!(add_key(script, REVOKED_KEY).await, Err(Some(ErrorCode::AlreadyExists)));
    assert_eq!(list_keys().await.suspended_keys, []);
}

#[test]
fn recovery_that_abandons_a_bucket_suspends_all_keys() {
    for is_import in [false, true] {
        run_script(None, async |script| {
            let (backup, new_timeline) = revoke_key_after_move(script).await;
            if is_import {
                script.cluster.import_backup(backup);
            } else {
                script.cluster.restore_backup(backup);
            }
            start_hosts(script);
            script.cluster.restart_with_abandoned_timeline(Node::Replica(1), new_timeline);
            script.finish_recovery().await;
            script.cluster.world().sleep(SETTLE_TIME).await;
            check_suspension(script).await;
        });
    }
}

#[test]
fn import_accepts_no_key_until_a_host_confirms_the_bucket() {
    run_script(None, async |script| {
        let (backup, new_timeline) = revoke_key_after_move(script).await;
        script.cluster.import_backup(backup);
        script.cluster.world().sleep(4 * SETTLE_TIME).await;
        script.get_session().await;
        let result = read_with_key(script, REVOKED_KEY).await;
        assert!(matches!(result, Err(None | Some(ErrorCode::Unavailable))), "{result:?}");
        start_hosts(script);
        script.cluster.restart_with_abandoned_timeline(Node::Replica(1), new_timeline);
        script.cluster.world().sleep(4 * SETTLE_TIME).await;
        check_suspension(script).await;
    });
}

#[test]
fn only_the_import_of_a_backup_that_precedes_the_records_of_revocations_suspends_keys() {
    for (is_outdated, is_import) in [(false, false), (false, true), (true, false), (true, true)] {
        let config = ClusterConfig {
            host_count: 2,
            outdated_nodes: is_outdated.then(|| vec![Node::Replica(3)]),
            outdated_rules: RulesVersion::Version5,
            ..ClusterConfig::default()
        };
        run_script_with_config(None, config, async |script| {
            let backup = back_up_keys(script).await;
            revoke_key(script).await;
            if is_import {
                script.import_backup(backup).await;
            } else {
                script.restore_backup(backup).await;
            }
            script.cluster.world().sleep(SETTLE_TIME).await;
            if is_import && is_outdated {
                return check_suspension(script).await;
            }
            let result = read_with_key(script, REVOKED_KEY).await;
            assert_eq!(result, Err(Some(ErrorCode::Unauthenticated)));
            assert_eq!(read_with_key(script, VALID_KEY).await, Ok(()));
        });
    }
}

#[test]
fn import_keeps_a_revocation_from_a_bucket_that_the_running_cluster_has_abandoned() {
    run_script(None, async |script| {
        let (backup, new_timeline) = revoke_key_after_move(script).await;
        let cluster = &script.cluster;
        cluster.list_servers().for_each(|node| cluster.start_node(node));
        cluster.world().sleep(SETTLE_TIME).await;
        script.client.abandon_timeline(new_timeline.unwrap()).await.unwrap();
        cluster.world().sleep(SETTLE_TIME).await;
        script.import_backup(backup).await;
        cluster.world().sleep(SETTLE_TIME).await;
        assert_eq!(read_with_key(script, REVOKED_KEY).await, Err(Some(ErrorCode::Unauthenticated)));
        assert_eq!(read_with_key(script, VALID_KEY).await, Ok(()));
    });
}
