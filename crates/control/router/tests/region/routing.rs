//! The router's answers while a cell hangs, is replaced by an empty cluster, or is imported from a backup.

use axum::routing::get;
use futures::future::{join, join_all};
use sandplane_client::{Client, Outcome};
use sandplane_lifecycle::{CellNumber, Refusal, SessionId};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CellStep, KeySettings, Quotas, SetTenant, hash_api_key};
use sandplane_runtime::Body;
use serde_json::json;

use crate::fixture::{MAX_CELL_REQUESTS, SECOND, create_request, run_test};

/// Returns ids that the last of `cell_count` cells takes from cell 1.
fn list_moving_ids(cell_count: u8) -> impl Iterator<Item = SessionId> {
    let last_cell = CellNumber(cell_count);
    (0..).map(|number| format!("s{number}").parse::<SessionId>().unwrap()).filter(move |id| {
        id.compute_owner(last_cell) == last_cell
            && id.compute_former_owner(last_cell) == Some(CellNumber::FIRST)
    })
}

async fn try_create(client: &Client, id: &SessionId) -> Option<ErrorCode> {
    client.create_session(&create_request(id)).await.err().map(|error| error.code().unwrap())
}

#[test]
fn ids_are_spread_evenly_and_move_only_to_the_added_cell() {
    let ids = Vec::from_iter(
        (0..50_000).map(|number| format!("s{number}").parse::<SessionId>().unwrap()),
    );
    let mut counts = [0; 10];
    for id in &ids {
        counts[usize::from(id.compute_owner(CellNumber(10)).0) - 1] += 1;
        let owner = id.compute_owner(CellNumber(11));
        assert!(owner == CellNumber(11) || owner == id.compute_owner(CellNumber(10)));
    }
    // The function is part of the stored format.
    assert_eq!(counts, [4860, 4925, 4984, 5066, 4976, 5112, 5058, 5157, 4955, 4907]);
    for (id, expected) in
        [("cell7-a", Some(7)), ("north~cell7-a", Some(7)), ("cell07-a", None), ("cell7", None)]
    {
        assert_eq!(id.parse::<SessionId>().unwrap().get_named_cell(), expected.map(CellNumber));
    }
}

#[test]
fn hung_cell_delays_no_other_and_takes_a_bounded_number_of_requests() {
    run_test(2, async |fixture| {
        let old_id = list_moving_ids(2).next().unwrap();
        assert_eq!(try_create(&fixture.clusters[0].client, &old_id).await, None);
        fixture.add_cell(1).await.unwrap();
        let (_, client) = fixture.start_router("router", 1);
        fixture.world.sleep(SECOND).await;
        fixture.world.network().configure(|network| network.connect_timeout = None);
        fixture.clusters[1].set_isolated(true);

        let read_hung_cell = async |_| {
            fixture.send_request("GET http://router/v1/sessions/cell2-a", json!({})).await.0
        };
        let use_other_cell = async {
            let start_time = fixture.world.now();
            assert_eq!(try_create(&client, &"cell1-a".parse().unwrap()).await, None);
            // The hung cell owns this id, and the router has never seen it.
            client.get_session(&old_id).await.unwrap();
            assert!(fixture.world.now() - start_time < SECOND / 2);
        };
        let (statuses, ()) = join(join_all((0..100).map(read_hung_cell)), use_other_cell).await;
        let count_statuses =
            |expected| statuses.iter().filter(|&&status| status == expected).count();
        assert!(count_statuses(503) <= MAX_CELL_REQUESTS, "{statuses:?}");
        assert_eq!(count_statuses(503) + count_statuses(429), 100);

        fixture.world.sleep(2 * SECOND).await;
        let start_time = fixture.world.now();
        for path in ["sessions/cell2-a", "sessions", "snapshots", "tenants", "tenant"] {
            assert_eq!(
                fixture.send_request(&format!("GET http://router/v1/{path}"), json!({})).await.0,
                503
            );
        }
        for _ in 0..10 {
            assert_eq!(client.choose_cell(None).await.unwrap(), Some(CellNumber::FIRST));
        }
        assert!(fixture.world.now() - start_time < SECOND / 2);
        fixture.clusters[1].set_isolated(false);
        assert_eq!(try_create(&client, &"cell2-a".parse().unwrap()).await, None);
    });
}

#[test]
fn response_fails_once_its_replica_is_silent() {
    run_test(1, async |fixture| {
        // This replica describes the cell, and never ends a guest's response.
        let (replica, client) =
            (fixture.world.start_process("replica"), &fixture.clusters[0].client);
        fixture.add_cell(0).await.unwrap();
        let mut cell = client.get_cell().await.unwrap();
        cell.region.members[0].urls = vec!["http://replica".to_owned()];
        let (member, silence_time) =
            (cell.region.members[0].clone(), fixture.world.now() + 30 * SECOND);
        cell.region.version =
            client.apply_cell_step(&CellStep::AddMember(member)).await.unwrap().region.version;
        let world = fixture.world.clone();
        let describe_cell = async move || {
            if world.now() > silence_time {
                futures::future::pending::<()>().await;
            }
            axum::Json(cell)
        };
        let stream_body =
            async || Body::from_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
        replica.serve(
            "http://replica",
            axum::Router::new().route("/v1/cell", get(describe_cell)).fallback(stream_body),
        );
        fixture.start_router("router", 0);
        fixture.world.sleep(SECOND).await;
        let request = http::Request::get("http://router/v1/sessions/cell1-a/guest/disk");
        let request = request.header("authorization", "Bearer token").body(Body::empty()).unwrap();
        let response = fixture.runtime.send(request).await.unwrap();
        assert_eq!(response.status(), 200);
        let read = sandplane_protocol::json::read_body(response.into_body(), usize::MAX);
        fixture.runtime.timeout(60 * SECOND, read).await.expect("the body hangs").unwrap_err();
        assert!(fixture.world.now() > silence_time);
    });
}

#[test]
fn empty_cluster_at_the_urls_of_a_cell_gets_no_request() {
    run_test(2, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let ((_, client), id) = (fixture.start_router("router", 0), "cell2-a".parse().unwrap());
        assert_eq!(try_create(&client, &id).await, None);
        let cluster = &fixture.clusters[1];
        cluster.erase();
        cluster.start_replicas().await;
        cluster.start_host().await;
        assert_eq!(try_create(&client, &id).await, Some(ErrorCode::Unavailable));
    });
}

#[test]
fn cell_that_is_imported_from_a_backup_creates_nothing_until_it_has_the_current_members() {
    run_test(3, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let first = &fixture.clusters[0];
        let backup = first.client.export_backup().await.unwrap();
        fixture.add_cell(2).await.unwrap();
        let id = list_moving_ids(3).next().unwrap();
        assert_eq!(try_create(&fixture.clusters[2].client, &id).await, None);
        first.recover(Some(backup)).await;
        let check_ownership = |id: &SessionId| first.read_state(|state| state.check_ownership(id));
        assert_eq!(check_ownership(&id), Err(Refusal::AwaitingRegion));
        fixture.synchronize().await.unwrap();
        assert_eq!(
            check_ownership(&id),
            Err(Refusal::Misdirected(id.clone(), CellNumber(3), CellNumber::FIRST))
        );
        assert_eq!(check_ownership(&"cell1-a".parse().unwrap()), Ok(()));
    });
}

#[test]
fn imported_cell_owns_the_id_of_a_session_that_it_has_lost() {
    for index in [0, 1] {
        run_test(3, async |fixture| {
            fixture.add_cell(1).await.unwrap();
            let (cluster, number) = (&fixture.clusters[index], CellNumber(index as u8 + 1));
            let backup = cluster.client.export_backup().await.unwrap();
            let mut ids = (0..).map(|number| format!("s{number}").parse::<SessionId>().unwrap());
            let id = ids
                .find(|id| {
                    [2, 3].map(|last| id.compute_owner(CellNumber(last))) == [number, CellNumber(3)]
                })
                .unwrap();
            assert_eq!(try_create(&cluster.client, &id).await, None);
            fixture.add_cell(2).await.unwrap();
            cluster.recover(Some(backup)).await;
            fixture.synchronize().await.unwrap();
            assert!(cluster.read_state(|state| state.get_session(&id).is_none()));
            assert!(try_create(&fixture.clusters[2].client, &id).await.is_some());
            assert_eq!(cluster.read_state(|state| state.check_ownership(&id)), Ok(()));
        });
    }
}

/// Imports a backup of the cluster at `index` that was taken before cell 2 was added, and after the region was
/// founded if `is_founded`.
fn check_import_of_early_backup(index: usize, is_founded: bool) {
    run_test(2, async |fixture| {
        let is_first_cell_id =
            |id: &SessionId| id.compute_owner(CellNumber(2)) == CellNumber::FIRST;
        let mut first_cell_ids = (0..).map(|number| format!("s{number}").parse().unwrap());
        let mut moving_ids = list_moving_ids(2);
        let (old_id, new_id) = (moving_ids.next().unwrap(), moving_ids.next().unwrap());
        let foreign_ids = match index {
            0 => vec![new_id.clone()],
            _ => vec![old_id.clone(), first_cell_ids.find(is_first_cell_id).unwrap()],
        };
        assert_eq!(try_create(&fixture.clusters[0].client, &old_id).await, None);
        if is_founded {
            fixture.add_cell(0).await.unwrap();
        }
        let cluster = &fixture.clusters[index];
        let backup = cluster.client.export_backup().await.unwrap();
        fixture.add_cell(1).await.unwrap();
        assert_eq!(try_create(&fixture.clusters[1].client, &new_id).await, None);
        cluster.recover(Some(backup)).await;
        let check_ownership =
            |id: &SessionId| cluster.read_state(|state| state.check_ownership(id));
        for id in &foreign_ids {
            assert_eq!(check_ownership(id), Err(Refusal::AwaitingRegion));
        }
        fixture.synchronize().await.unwrap();
        for id in &foreign_ids {
            assert!(matches!(check_ownership(id), Err(Refusal::Misdirected(..))), "{id}");
        }
        assert_eq!(check_ownership(&format!("cell{}-a", index + 1).parse().unwrap()), Ok(()));
    });
}

#[test]
fn first_cell_that_is_imported_from_before_the_region_creates_no_id_of_another() {
    check_import_of_early_backup(0, false);
}

#[test]
fn first_cell_that_is_imported_from_before_the_second_creates_no_id_of_another() {
    check_import_of_early_backup(0, true);
}

#[test]
fn later_cell_that_is_imported_from_before_its_addition_creates_no_id_of_another() {
    check_import_of_early_backup(1, false);
}

#[test]
fn synchronization_spreads_a_revocation_that_has_reached_only_the_last_cell() {
    run_test(3, async |fixture| {
        let (name, hash) = ("north".parse().unwrap(), hash_api_key(&"a".repeat(40)).unwrap());
        let (first, settings) = (&fixture.clusters[0].client, KeySettings::default());
        let tenant = SetTenant { quotas: Quotas::default(), generation: None };
        first.set_tenant(&name, tenant).await.unwrap();
        first.add_key(&name, &hash, &settings).await.unwrap();
        for index in [1, 2] {
            fixture.add_cell(index).await.unwrap();
        }
        fixture.clusters[2].client.revoke_key(&name, &hash).await.unwrap();
        fixture.synchronize().await.unwrap();
        for cluster in &fixture.clusters {
            assert_eq!(cluster.client.list_keys(&name).await.unwrap().keys, []);
        }
    });
}

#[test]
fn synchronization_after_an_import_of_the_first_cell_keeps_later_keys_and_revocations() {
    run_test(2, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let (_, client) = fixture.start_router("router", 0);
        let [(old_name, old_hash), (new_name, new_hash)] =
            ["a", "b"].map(|name| (name.parse().unwrap(), hash_api_key(&name.repeat(40)).unwrap()));
        let add_tenant = async |name, hash| {
            let tenant = SetTenant { quotas: Quotas::default(), generation: None };
            client.set_tenant(name, tenant).await.unwrap();
            client.add_key(name, hash, &KeySettings::default()).await.unwrap();
        };
        add_tenant(&old_name, &old_hash).await;
        let backup = fixture.clusters[0].client.export_backup().await.unwrap();
        add_tenant(&new_name, &new_hash).await;
        client.revoke_key(&old_name, &old_hash).await.unwrap();
        fixture.clusters[0].recover(Some(backup)).await;
        fixture.synchronize().await.unwrap();
        for cluster in &fixture.clusters {
            assert_eq!(cluster.client.list_keys(&old_name).await.unwrap().keys, []);
            assert_eq!(cluster.client.list_keys(&new_name).await.unwrap().keys.len(), 1);
        }
    });
}

#[test]
fn cluster_that_has_had_a_session_is_refused_as_a_later_cell() {
    run_test(2, async |fixture| {
        let id = list_moving_ids(2).next().unwrap();
        assert_eq!(try_create(&fixture.clusters[1].client, &id).await, None);
        let error = fixture.add_cell(1).await.unwrap_err();
        assert!(format!("{error:?}").contains("has had sessions"), "{error:?}");
        assert_eq!(try_create(&fixture.clusters[0].client, &id).await, None);
    });
}

#[test]
fn change_of_a_tenant_is_confirmed_only_once_every_cell_has_it() {
    run_test(3, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let ((_, client), name) = (fixture.start_router("router", 0), "north".parse().unwrap());
        let hashes = ["a", "b"].map(|digit| hash_api_key(&digit.repeat(40)).unwrap());
        let create_settings = |count| SetTenant {
            quotas: Quotas { sessions: Some(count), ..Quotas::default() },
            generation: None,
        };
        client.set_tenant(&name, create_settings(1)).await.unwrap();
        for hash in &hashes {
            client.add_key(&name, hash, &KeySettings::default()).await.unwrap();
        }
        let count_keys = async |index: usize| {
            fixture.clusters[index].client.list_keys(&name).await.unwrap().keys.len()
        };

        fixture.clusters[0].set_isolated(true);
        client.revoke_key(&name, &hashes[0]).await.unwrap_err();
        assert_eq!(count_keys(1).await, 1);
        fixture.clusters[0].set_isolated(false);
        fixture.add_cell(2).await.unwrap();
        assert_eq!(join_all((0..3).map(count_keys)).await, [1; 3]);

        fixture.clusters[1].set_isolated(true);
        client.set_tenant(&name, create_settings(2)).await.unwrap_err();
        fixture.clusters[1].set_isolated(false);
        fixture.world.sleep(15 * SECOND).await;
        client.set_tenant(&name, create_settings(2)).await.unwrap();
        for cluster in &fixture.clusters {
            assert_eq!(cluster.client.get_tenant(&name).await.unwrap().quotas.sessions, Some(2));
        }
        client.delete_tenant(&name).await.unwrap();
        for cluster in &fixture.clusters {
            assert_eq!(cluster.client.list_tenants().await.unwrap().tenants.len(), 1);
        }
    });
}

#[test]
fn batch_is_split_by_cell_and_fails_only_for_the_items_of_an_unreachable_one() {
    run_test(3, async |fixture| {
        let old_id = list_moving_ids(2).next().unwrap();
        assert_eq!(try_create(&fixture.clusters[0].client, &old_id).await, None);
        for index in [1, 2] {
            fixture.add_cell(index).await.unwrap();
        }
        let (_, client) = fixture.start_router("router", 0);
        let ids = ["cell3-a", old_id.as_str(), "cell2-a", "cell1-a"];
        let requests = ids.map(|id| create_request(&id.parse().unwrap()));
        client.get_cluster().await.unwrap();
        let send_batch = async |operation: &str, items: serde_json::Value| {
            let line = format!("POST http://router/v1/batch/{operation}-sessions");
            let (status, body) = fixture.send_request(&line, json!({ "items": items })).await;
            assert_eq!(status, 200, "{body}");
            let results = body["results"].as_array().unwrap();
            assert!(results.iter().zip(ids).all(|(result, id)| result["id"] == id), "{body}");
            Vec::from_iter(results.iter().map(|result| result["status"].as_u64().unwrap()))
        };
        assert_eq!(send_batch("create", json!(requests)).await, [201, 200, 201, 201]);
        fixture.clusters[2].set_isolated(true);
        let items = json!(ids.map(|id| json!({ "id": id })));
        assert_eq!(send_batch("delete", items).await, [503, 204, 204, 204]);
    });
}

#[test]
fn create_in_a_dead_cell_ends_without_the_transfer_timeout_and_is_known_not_to_be_applied() {
    run_test(2, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let (_, router) = fixture.start_router("router", 0);
        router.get_cluster().await.unwrap();
        fixture.clusters[1].erase();
        fixture.world.sleep(SECOND).await;
        // It has the default timeouts.
        let client = fixture.clusters[0].client.with_urls(router.get_urls().to_vec()).unwrap();
        let (start_time, request) =
            (fixture.world.now(), create_request(&"cell2-a".parse().unwrap()));
        assert_eq!(client.create_session(&request).await.unwrap_err().outcome, Outcome::NotApplied);
        assert!(fixture.world.now() - start_time < 60 * SECOND);
    });
}

#[test]
fn id_that_has_only_a_tombstone_stays_deleted_through_two_handovers() {
    run_test(3, async |fixture| {
        let is_taken_twice = |id: &SessionId| id.compute_owner(CellNumber(3)) == CellNumber(3);
        let (id, first) = (list_moving_ids(2).find(is_taken_twice).unwrap(), &fixture.clusters[0]);
        assert_eq!(try_create(&first.client, &id).await, None);
        first.client.delete_session(&id, None).await.unwrap();
        while first.read_state(|state| state.get_record(&id).is_some()) {
            fixture.world.sleep(SECOND).await;
        }
        for index in [1, 2] {
            fixture.add_cell(index).await.unwrap();
        }
        let (_, client) = fixture.start_router("router", 2);
        assert_eq!(try_create(&client, &id).await, Some(ErrorCode::SessionDead));
        assert_eq!(client.get_session(&id).await.unwrap_err().code(), Some(ErrorCode::NotFound));
    });
}

#[test]
fn id_whose_create_fails_after_the_handover_can_still_be_created() {
    run_test(2, async |fixture| {
        let (id, first) = (list_moving_ids(2).next().unwrap(), &fixture.clusters[0]);
        first.kill_host();
        let add_cell = async {
            while first.read_state(|state| state.get_session(&id).is_none()) {
                fixture.world.sleep(SECOND / 100).await;
            }
            fixture.add_cell(1).await.unwrap();
            assert!(first.read_state(|state| state.get_session(&id).is_some()));
        };
        let client = fixture.connect(first.client.get_urls().to_vec());
        join(client.create_session(&create_request(&id)), add_cell).await.0.unwrap_err();
        while first.read_state(|state| state.get_session(&id).is_some()) {
            fixture.world.sleep(SECOND).await;
        }
        first.start_host().await;
        assert_eq!(try_create(&fixture.start_router("router", 1).1, &id).await, None);
        assert!(first.read_state(|state| state.get_session(&id).is_some()));
    });
}
