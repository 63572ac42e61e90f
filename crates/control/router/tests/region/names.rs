//! A snapshot's name, and an E2B idempotency key, each select one object among all cells.

use futures::future::{join, join_all};
use sandplane_client::Client;
use sandplane_lifecycle::{SessionId, SnapshotName};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSnapshot, ListSessions};
use serde_json::json;

use crate::fixture::{Fixture, SECOND, create_request, run_test};

/// Returns a router's client, and a session in each of two cells.
async fn start_region(fixture: &Fixture) -> (Client, [SessionId; 2]) {
    fixture.add_cell(1).await.unwrap();
    let (_, client) = fixture.start_router("router", 0);
    let ids = ["cell1-a", "cell2-a"].map(|id| id.parse().unwrap());
    for id in &ids {
        client.create_session(&create_request(id)).await.unwrap();
    }
    (client, ids)
}

fn create_replacement(name: &SnapshotName) -> CreateSnapshot {
    CreateSnapshot { replace: true, ..CreateSnapshot::new(name.clone()) }
}

#[test]
fn one_of_two_concurrent_snapshots_in_different_cells_gets_the_name() {
    run_test(2, async |fixture| {
        let (client, ids) = start_region(fixture).await;
        for step in 0..12 {
            let name: SnapshotName = format!("n{step}").parse().unwrap();
            let create_snapshot = async |index: u32| {
                fixture.world.sleep(SECOND / 1000 * step * step * 2 * index).await;
                let request = CreateSnapshot::new(name.clone());
                client.create_snapshot(&ids[index as usize], request).await
            };
            let mut results = join_all([0, 1].map(create_snapshot)).await;
            results.sort_by_key(Result::is_err);
            let [Ok(snapshot), Err(error)] = &results[..] else { panic!("{results:?}") };
            assert_eq!(error.code(), Some(ErrorCode::AlreadyExists), "{error}");
            assert_eq!(client.get_snapshot(&name).await.unwrap(), *snapshot);
        }
    });
}

#[test]
fn concurrent_replacements_in_different_cells_leave_one_snapshot() {
    run_test(2, async |fixture| {
        let ((client, ids), name) = (start_region(fixture).await, "base".parse().unwrap());
        for _ in 0..5 {
            let replace_snapshot =
                async |id| client.create_snapshot(id, create_replacement(&name)).await.unwrap();
            let snapshots = join_all(ids.iter().map(replace_snapshot)).await;
            assert!(snapshots.contains(&client.get_snapshot(&name).await.unwrap()));
        }
    });
}

#[test]
fn late_delete_keeps_a_later_snapshot_with_the_same_log_index_in_another_cell() {
    run_test(2, async |fixture| {
        let ((client, ids), name) = (start_region(fixture).await, "base".parse().unwrap());
        let append_entry = async |number: usize| {
            let line = format!("POST http://router/cells/{number}/v1/cell/snapshot-fences/other");
            fixture.send_request(&line, json!({})).await.1["fence"].as_u64().unwrap()
        };
        // Returns the generation that the router shows, and the log index.
        let replace_snapshot = async |index: usize| {
            let snapshot = client.create_snapshot(&ids[index], create_replacement(&name)).await;
            let stored = fixture.clusters[index].client.get_snapshot(&name).await;
            (snapshot.unwrap().generation, stored.unwrap().generation.0)
        };
        replace_snapshot(1).await;
        let start_index = append_entry(2).await;
        let entry_count = replace_snapshot(1).await.1 - start_index;
        while append_entry(1).await < start_index + 30 {}
        let (generation, log_index) = replace_snapshot(0).await;
        while append_entry(2).await < log_index - entry_count {}
        assert_eq!(replace_snapshot(1).await.1, log_index);
        let line = format!("DELETE http://router/v1/snapshots/base?generation={generation}");
        assert_eq!(fixture.send_request(&line, json!({})).await.0, 409);
        let snapshot = client.get_snapshot(&name).await.unwrap();
        assert_eq!(client.list_all_snapshots(None).await.unwrap(), [snapshot]);
        client.delete_snapshot(&name).await.unwrap();
        assert_eq!(client.list_all_snapshots(None).await.unwrap(), []);
    });
}

async fn create_sandbox(fixture: &Fixture) -> Result<SessionId, u16> {
    let options = json!({ "templateID": "base" });
    match fixture.send_request("POST http://e2b/sandboxes", options).await {
        (201, body) => Ok(body["sandboxID"].as_str().unwrap().parse().unwrap()),
        (status, body) => {
            println!("{body}");
            Err(status)
        }
    }
}

#[test]
fn repeated_e2b_create_finds_its_sandbox_after_the_name_of_its_snapshot_has_moved() {
    run_test(2, async |fixture| {
        let ((client, ids), name) = (start_region(fixture).await, "base".parse().unwrap());
        fixture.start_adapter(&client);
        client.create_snapshot(&ids[0], create_replacement(&name)).await.unwrap();
        let id = create_sandbox(fixture).await.unwrap();
        client.create_snapshot(&ids[1], create_replacement(&name)).await.unwrap();
        assert_eq!(create_sandbox(fixture).await, Ok(id.clone()));
        // Like a template's name, this one then selects no cell.
        client.delete_snapshot(&name).await.unwrap();
        assert_eq!(create_sandbox(fixture).await, Ok(id));
        assert_eq!(client.list_all_sessions(&ListSessions::default()).await.unwrap().len(), 3);
    });
}

#[test]
fn e2b_create_is_not_confirmed_while_its_key_has_a_sandbox_in_another_cell() {
    run_test(2, async |fixture| {
        let ((client, ids), name) = (start_region(fixture).await, "base".parse().unwrap());
        let adapter = fixture.start_adapter(&client);
        client.create_snapshot(&ids[1], create_replacement(&name)).await.unwrap();
        // It acts as a concurrent request for which the name was in cell 1.
        let create_duplicate = async {
            let find_new_id = || {
                fixture.clusters[1].read_state(|state| {
                    let sessions = state.list_sessions(None, None, None);
                    sessions.map(|session| session.id().clone()).find(|id| *id != ids[1])
                })
            };
            while find_new_id().is_none() {
                fixture.world.sleep(SECOND / 1000).await;
            }
            adapter.pause();
            let id = find_new_id().unwrap().as_str().replace("cell2-", "cell1-").parse().unwrap();
            client.create_session(&create_request(&id)).await.unwrap();
            adapter.resume();
        };
        assert_eq!(join(create_sandbox(fixture), create_duplicate).await.0, Err(412));
    });
}

#[test]
fn session_whose_id_names_a_later_cell_outlasts_that_cell() {
    run_test(2, async |fixture| {
        let id: SessionId = "cell2-a".parse().unwrap();
        fixture.add_cell(0).await.unwrap();
        fixture.clusters[0].client.create_session(&create_request(&id)).await.unwrap();
        fixture.add_cell(1).await.unwrap();
        let (_router, client) = fixture.start_router("router", 0);
        (0..3).for_each(|index| fixture.clusters[1].kill_replica(index));
        fixture.world.sleep(10 * SECOND).await;
        assert_eq!(client.get_session(&id).await.unwrap().id, id);
    });
}
