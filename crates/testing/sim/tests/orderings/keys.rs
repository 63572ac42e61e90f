//! A key opens only its tenant. A revoked one opens nothing, also through what it began or received earlier (R41).

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use sandplane_client::Client;
use sandplane_lifecycle::{KeyHash, ScopedName, SessionId, TenantName};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    DeleteItem, ForkSession, KeySettings, MigrateSession, SetTenant, hash_api_key,
};

use crate::script::{FIRST_HOST, Script, create_config, run_script};

const SECOND: Duration = Duration::from_secs(1);

/// Adds a key of the default tenant, and returns a client that uses it.
async fn add_key(script: &Script, digit: &str) -> (Client, KeyHash) {
    let (secret, tenant) = (digit.repeat(40), TenantName::default());
    let hash = hash_api_key(&secret).unwrap();
    script.client.add_key(&tenant, &hash, &KeySettings::default()).await.unwrap();
    (script.client.with_token(secret.parse().unwrap(), tenant), hash)
}

#[test]
fn revocation_ends_the_binding_tokens_of_its_key_and_no_other() {
    run_script(&create_config(), &[], async |script| {
        let ((revoked, hash), (valid, _)) =
            (add_key(script, "a").await, add_key(script, "b").await);
        let mut guests = Vec::new();
        for client in [&revoked, &valid, &script.client] {
            let binding = client.get_session(&script.id).await.unwrap().binding.unwrap();
            guests.push(script.client.open_bound_guest(&binding));
        }
        guests[0].get_status().await.unwrap();
        script.client.revoke_key(&TenantName::default(), &hash).await.unwrap();
        for _ in 0..2 {
            assert_eq!(
                guests[0].get_status().await.unwrap_err().code(),
                Some(ErrorCode::StaleEpoch)
            );
            guests[1].get_status().await.unwrap();
            guests[2].get_status().await.unwrap();
            script.cluster.kill_node(FIRST_HOST);
            script.cluster.start_node(FIRST_HOST);
            script.sleep(3 * SECOND).await;
        }
    });
}

#[test]
fn batch_starts_no_item_after_the_revocation_of_its_key() {
    run_script(&create_config(), &[], async |script| {
        let (client, hash) = add_key(script, "a").await;
        let ids =
            Vec::from_iter((0..600).map(|index| format!("f{index}").parse::<SessionId>().unwrap()));
        let request = ForkSession { ids: ids.clone(), idle: true, ..ForkSession::default() };
        script.client.fork_session(&script.id, &request).await.unwrap();
        let items = Vec::from_iter(ids.into_iter().map(|id| DeleteItem { id, epoch: None }));
        let count_deleted =
            || script.cluster.read_committed_state(|state| state.count_deleted_sessions());
        let revoke_key = async {
            while count_deleted() == 0 {
                script.sleep(SECOND / 10_000).await;
            }
            script.client.revoke_key(&TenantName::default(), &hash).await.unwrap();
            count_deleted()
        };
        let (_, count_at_reply) = join(client.delete_sessions(&items), revoke_key).await;
        assert!(count_at_reply < items.len());
        assert_eq!(count_deleted(), count_at_reply);
    });
}

#[test]
fn request_that_follows_a_migration_stays_in_its_tenant() {
    run_script(&create_config(), &[], async |script| {
        let (secret, tenant) = ("a".repeat(40), "acme".parse::<TenantName>().unwrap());
        script.client.set_tenant(&tenant, SetTenant::default()).await.unwrap();
        let hash = hash_api_key(&secret).unwrap();
        script.client.add_key(&tenant, &hash, &KeySettings::default()).await.unwrap();
        let client = script.client.with_token(secret.parse().unwrap(), tenant.clone());
        let epoch = client.create_session(&script.build_create_request()).await.unwrap().epoch;
        // The default tenant's session has the same id, one write, and a migration from the same epoch.
        assert_eq!(script.get_session().await.epoch, epoch);
        script.migrate().await.unwrap();
        let is_done = Cell::new(false);
        let migrate = async {
            let (id, request) =
                (script.id.qualify(&tenant).unwrap(), MigrateSession { epoch, host: None });
            script.client.migrate_session(&id, &request).await.unwrap();
            is_done.set(true);
        };
        let read_until_done = async || {
            let guest = client.open_proxied_guest(&script.id);
            while !is_done.get() {
                assert_eq!(guest.get_status().await.unwrap().write_sequence, 0);
            }
        };
        join(migrate, join_all((0..4).map(|_| read_until_done()))).await;
    });
}

#[test]
fn binding_token_of_a_delegated_request_ends_with_either_key() {
    for revoked_index in [0, 1] {
        run_script(&create_config(), &[], async |script| {
            let keys = [add_key(script, "a").await, add_key(script, "b").await];
            let client = keys[0].0.with_delegating_key(&keys[1].1);
            let resume = async || client.resume_session(&script.id, &Default::default()).await;
            let sessions = [client.get_session(&script.id).await, resume().await];
            let guests =
                sessions.map(|it| script.client.open_bound_guest(&it.unwrap().binding.unwrap()));
            guests[0].get_status().await.unwrap();
            script.client.revoke_key(&TenantName::default(), &keys[revoked_index].1).await.unwrap();
            assert_eq!(resume().await.unwrap_err().code(), Some(ErrorCode::Unauthenticated));
            for guest in guests {
                assert_eq!(
                    guest.get_status().await.unwrap_err().code(),
                    Some(ErrorCode::StaleEpoch)
                );
            }
        });
    }
}
