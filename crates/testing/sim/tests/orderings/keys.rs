//! A revoked key opens nothing, also through what it began or received earlier (R41).

use std::time::Duration;

use futures::future::join;
use sandplane_client::Client;
use sandplane_lifecycle::{KeyHash, SessionId, TenantName};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{DeleteItem, ForkSession, KeySettings, hash_api_key};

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
