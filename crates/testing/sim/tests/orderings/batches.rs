//! A batch has a result for each item, and its repeats apply each item once.

use std::time::Duration;

use futures::future;
use sandplane_client::{ClientError, Outcome};
use sandplane_lifecycle::{DeadReason, Epoch, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, DeleteItem, EvictItem, Session};
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::{ClusterConfig, Node};

use crate::script::{Script, create_config, run_script};

const ITEM_COUNT: usize = 12;

async fn create_sessions(script: &Script) -> Vec<Session> {
    let create_item = |index| CreateSession {
        id: format!("item-{index}").parse().unwrap(),
        ..script.build_create_request()
    };
    let items = Vec::from_iter((0..ITEM_COUNT).map(create_item));
    let results = script.client.create_sessions(&items).await;
    let sessions: Vec<_> = results.into_iter().map(Result::unwrap).collect();
    for (item, session) in items.iter().zip(&sessions) {
        assert_eq!((&session.id, session.epoch), (&item.id, Epoch(1)));
        let guest = script.client.open_bound_guest(session.binding.as_ref().unwrap());
        guest.get_status().await.unwrap();
    }
    sessions
}

fn list_codes<T>(results: Vec<Result<T, ClientError>>) -> Vec<Option<ErrorCode>> {
    results.into_iter().map(|result| result.err().map(|error| error.code().unwrap())).collect()
}

/// Evicts and then deletes `sessions`, and checks each state.
async fn remove_sessions(script: &Script, sessions: &[Session]) {
    let client = &script.client;
    let to_eviction =
        |session: &Session| EvictItem { id: session.id.clone(), epoch: session.epoch };
    let evictions = Vec::from_iter(sessions.iter().map(to_eviction));
    assert_eq!(list_codes(client.evict_sessions(&evictions).await), vec![None; sessions.len()]);
    let mut deletions = Vec::new();
    for EvictItem { id, epoch } in evictions {
        assert_eq!(client.wait_for_eviction(&id, epoch).await.unwrap().state, SessionState::Idle);
        deletions.push(DeleteItem { id, epoch: Some(epoch) });
    }
    assert_eq!(list_codes(client.delete_sessions(&deletions).await), vec![None; sessions.len()]);
    for DeleteItem { id, .. } in deletions {
        assert_eq!(client.get_session(&id).await.unwrap().dead_reason, Some(DeadReason::Deleted));
    }
}

#[test]
fn a_refused_item_affects_no_other() {
    run_script(&create_config(), &[], async |script| {
        let sessions = create_sessions(script).await;
        let items = [("item-0", 9), ("absent", 1), ("item-1", 1), ("item-1", 1)]
            .map(|(id, epoch)| EvictItem { id: id.parse().unwrap(), epoch: Epoch(epoch) });
        let results = script.client.evict_sessions(&items).await;
        assert_eq!(results[0].as_ref().unwrap_err().outcome, Outcome::NotApplied);
        let expected = [Some(ErrorCode::StaleEpoch), Some(ErrorCode::NotFound), None, None];
        assert_eq!(list_codes(results), expected);
        assert_eq!(script.client.get_session(&sessions[0].id).await.unwrap(), sessions[0]);
        remove_sessions(script, &sessions).await;
    });
}

#[test]
fn batches_whose_first_replies_are_lost_apply_each_item_once() {
    run_script(&create_config(), &[], async |script| {
        let mut reply_count = 0;
        script.cluster.world().network().set_filter(move |message| {
            let is_reply = message.is_response && message.path.starts_with("/v1/batch/");
            reply_count += usize::from(is_reply);
            (is_reply && reply_count % 2 == 1).then_some(MessageAction::Drop)
        });
        remove_sessions(script, &create_sessions(script).await).await;
        // The attempt without a reply could have deleted the session.
        let item = DeleteItem { id: script.id.clone(), epoch: Some(Epoch(9)) };
        let error = script.client.delete_sessions(&[item]).await.remove(0).unwrap_err();
        assert_eq!((error.code(), error.outcome), (Some(ErrorCode::StaleEpoch), Outcome::Unknown));
        script.clear_filter();
    });
}

#[test]
fn a_batch_outlasts_its_leader_and_a_full_table_of_waiters() {
    run_script(&ClusterConfig { max_requests: 8, ..create_config() }, &[], async |script| {
        let leader = script.cluster.resolve_node(Node::Leader);
        let restart_leader = async {
            script.sleep(Duration::from_millis(5)).await;
            script.cluster.kill_node(leader);
            script.sleep(Duration::from_secs(3)).await;
            script.cluster.start_node(leader);
        };
        let (sessions, ()) = future::join(create_sessions(script), restart_leader).await;
        remove_sessions(script, &sessions).await;
    });
}
