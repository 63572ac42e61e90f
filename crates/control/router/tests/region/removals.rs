//! R41 in a region: only an operator's request deletes a tenant or revokes a key, never a missing or outdated record.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::pin::pin;
use std::time::Duration;

use futures::future::{join_all, select};
use rand::RngExt;
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{ClusterState, KeyHash};
use sandplane_protocol::ErrorCode;
use sandplane_runtime_sim::{MessageAction, Simulation};

use crate::catalog::{
    add_key, expect_violation, hash_key, move_tag, parse_name, read_settings, set_quota,
};
use crate::fixture::{Fixture, SECOND, create_request, run_test};

const SEED_COUNT: u64 = 2;
/// Two rounds of each kind in [`run_round`].
const ROUND_COUNT: usize = 8;

/// The confirmed changes. The operator deletes no tenant through the router.
#[derive(Default)]
struct Confirmations {
    valid_keys: BTreeSet<KeyHash>,
    revoked_keys: BTreeSet<KeyHash>,
    /// A superset of `revoked_keys`.
    requested_revocations: BTreeSet<KeyHash>,
}

impl Confirmations {
    fn check_cell(&self, state: &ClusterState) {
        let number = state.get_cell_number();
        assert!(
            state.list_deleted_tenants().next().is_none()
                && state.list_revoked_keys().all(|it| self.requested_revocations.contains(it)),
            "violation: cell {number:?} has recorded a removal that nobody requested"
        );
        if state.is_open_cell() && state.recovery_phase().is_none() {
            assert!(
                self.valid_keys.iter().all(|hash| state.get_key(hash).is_some()),
                "violation: cell {number:?} lacks a confirmed key"
            );
            assert!(
                self.revoked_keys.iter().all(|hash| state.get_key(hash).is_none()),
                "violation: cell {number:?} has a revoked key"
            );
        }
    }
}

/// Delays the replies of cell 1 to cell 2's reads of keys, and cell 2's withdrawals.
fn inject_delays(fixture: &Fixture) {
    let mut rng = fixture.world.create_rng("delays");
    fixture.world.network().set_filter(move |message| {
        let is_read = message.is_response
            && message.source.name().starts_with("cell1")
            && message.destination.name().starts_with("cell2")
            && message.path.ends_with("/keys");
        let is_withdrawal = !message.is_response && message.path.contains("/withdrawals/");
        let delay = rng.random_range(SECOND / 2..3 * SECOND);
        (is_read || is_withdrawal).then_some(MessageAction::Delay(delay))
    });
}

async fn repeat_until_confirmed(request: impl AsyncFn() -> Result<(), ClientError>) {
    let mut result = request().await;
    for _ in 0..3 {
        if result.is_err() {
            result = request().await;
        }
    }
    result.unwrap_or_else(|error| panic!("violation: the region refuses a change: {error}"));
}

/// Adds a tenant and a key through `router`, after a change in cell 2 only, or before an import.
async fn run_round(
    fixture: &Fixture,
    router: &Client,
    confirmations: &RefCell<Confirmations>,
    number: usize,
) {
    let mut rng = fixture.world.create_rng(&format!("round-{number}"));
    let (first, second) = (&fixture.clusters[0], &fixture.clusters[1]);
    let name = format!("tenant-{number}");
    let first_backup = first.client.export_backup().await.unwrap();
    if number.is_multiple_of(4) {
        set_quota(&second.client, &name, 1).await.unwrap();
        add_key(&second.client, &name, number).await.ok();
        // Cell 2 compares itself with cell 1 meanwhile.
        let mut wait_time = Duration::ZERO;
        while second.read_state(|state| state.get_key(&hash_key(number)).is_some())
            && wait_time < rng.random_range(5 * SECOND..60 * SECOND)
        {
            fixture.world.sleep(SECOND / 10).await;
            wait_time += SECOND / 10;
        }
    }
    repeat_until_confirmed(async || set_quota(router, &name, 1).await).await;
    repeat_until_confirmed(async || add_key(router, &name, number).await).await;
    confirmations.borrow_mut().valid_keys.insert(hash_key(number));
    let upload_id = 1 + (number as u64 + 1) % 2;
    repeat_until_confirmed(async || move_tag(router, upload_id).await).await;
    if let Some(hash) = number.checked_sub(1).map(hash_key) {
        confirmations.borrow_mut().valid_keys.remove(&hash);
        confirmations.borrow_mut().requested_revocations.insert(hash.clone());
        let tenant = parse_name(&format!("tenant-{}", number - 1));
        repeat_until_confirmed(async || router.revoke_key(&tenant, &hash).await).await;
        confirmations.borrow_mut().revoked_keys.insert(hash);
    }
    match number % 4 {
        0 => {}
        1 => _ = second.client.delete_tenant(&parse_name(&name)).await,
        2 => first.recover(Some(first_backup)).await,
        _ => {
            let second_backup = second.client.export_backup().await.unwrap();
            join_all([first.recover(Some(first_backup)), second.recover(Some(second_backup))])
                .await;
        }
    }
    fixture.world.sleep(rng.random_range(5 * SECOND..10 * SECOND)).await;
    fixture.synchronize().await.unwrap_or_else(|error| panic!("violation: {error:?}"));
    fixture.world.sleep(10 * SECOND).await;
    // Of two backups, that of cell 1 decides the tags.
    for cluster in fixture.clusters.iter().filter(|_| number % 4 != 3) {
        let actual = cluster.read_state(read_settings)[1];
        assert_eq!(actual, Some(upload_id), "violation: a confirmed tag is undone");
    }
}

fn run_seed(seed: u64) {
    let simulation = Simulation::new(seed);
    simulation.block_on(async {
        let fixture = &Fixture::start(simulation.world(), 2).await;
        fixture.add_cell(1).await.unwrap();
        let (_, router) = fixture.start_router("router", 0);
        set_quota(&router, "north", 1).await.unwrap();
        fixture.add_build("base", 1).await;
        fixture.add_build("base", 2).await;
        simulation.network().configure(|network| network.cancel_probability = 0.0);
        inject_delays(fixture);
        let confirmations = RefCell::<Confirmations>::default();
        let run_rounds = async {
            for number in 0..ROUND_COUNT {
                run_round(fixture, &router, &confirmations, number).await;
            }
        };
        let monitor = async {
            loop {
                for cluster in &fixture.clusters {
                    cluster.read_state(|state| confirmations.borrow().check_cell(state));
                }
                simulation.sleep(SECOND / 5).await;
            }
        };
        select(pin!(run_rounds), pin!(monitor)).await;
    });
}

#[test]
fn imports_late_reads_and_changes_in_one_cell_remove_nothing() {
    (0..SEED_COUNT).for_each(run_seed);
}

#[test]
#[ignore = "takes minutes"]
fn nothing_is_removed_in_many_seeds() {
    let is_failing = |&seed: &u64| catch_unwind(|| run_seed(seed)).is_err();
    assert_eq!(Vec::from_iter((SEED_COUNT..40).filter(is_failing)), [0; 0]);
}

#[test]
fn copy_that_trusts_a_read_from_before_the_synchronization_removes_a_key() {
    expect_violation("r41_copy_trusts_outdated_read", || (0..SEED_COUNT).for_each(run_seed));
}

#[test]
fn late_withdrawal_of_a_key_that_is_confirmed_meanwhile_is_void() {
    run_test(2, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let ((_, router), second) = (fixture.start_router("router", 0), &fixture.clusters[1]);
        set_quota(&router, "north", 1).await.unwrap();
        fixture.world.network().configure(|network| network.cancel_probability = 0.0);
        fixture.world.network().set_filter(|message| {
            message.path.contains("/withdrawals/").then_some(MessageAction::Delay(20 * SECOND))
        });
        add_key(&second.client, "north", 0).await.unwrap();
        fixture.world.sleep(10 * SECOND).await;
        add_key(&router, "north", 0).await.unwrap();
        for _ in 0..300 {
            assert!(second.read_state(|state| state.get_key(&hash_key(0)).is_some()));
            fixture.world.sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn key_that_only_a_later_cell_has_revoked_is_refused() {
    run_test(2, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let ((_, router), second) = (fixture.start_router("router", 0), &fixture.clusters[1]);
        set_quota(&router, "north", 1).await.unwrap();
        add_key(&second.client, "north", 0).await.unwrap();
        second.client.revoke_key(&parse_name("north"), &hash_key(0)).await.unwrap();
        let error = add_key(&router, "north", 0).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::AlreadyExists));
    });
}

#[test]
fn tenant_that_only_a_later_cell_has_keeps_its_session_and_stops_no_tag() {
    run_test(2, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let [first, second] = [0, 1].map(|index| &fixture.clusters[index]);
        let id = parse_name("south~cell2-a");
        set_quota(&first.client, "north", 1).await.unwrap();
        fixture.add_build("base", 1).await;
        set_quota(&second.client, "south", 1).await.unwrap();
        second.client.create_session(&create_request(&id)).await.unwrap();
        move_tag(&first.client, 1).await.unwrap();
        let error = fixture.synchronize().await.unwrap_err();
        assert!(matches!(error, sandplane_router::AdditionError::Tenant(..)), "{error:?}");
        assert_eq!(second.read_state(read_settings), [Some(1); 2]);

        // The record of the deleted session remains, and a new owner of the name must not see it.
        second.client.delete_session(&id, None).await.unwrap();
        fixture.synchronize().await.unwrap();
        let (_, router) = fixture.start_router("router", 0);
        let error = set_quota(&router, "south", 1).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::InvalidState));
        assert!(first.read_state(|state| state.require_tenant(&parse_name("south")).is_err()));
    });
}

#[test]
fn import_of_a_single_cluster_revives_no_key_or_tenant() {
    run_test(1, async |fixture| {
        let cluster = &fixture.clusters[0];
        for (number, name) in ["north", "south", "north"].into_iter().enumerate() {
            set_quota(&cluster.client, name, 1).await.unwrap();
            add_key(&cluster.client, name, number).await.unwrap();
        }
        let backup = cluster.client.export_backup().await.unwrap();
        cluster.client.revoke_key(&parse_name("north"), &hash_key(0)).await.unwrap();
        cluster.client.delete_tenant(&parse_name("south")).await.unwrap();
        cluster.recover(Some(backup)).await;
        let state = cluster.read_state(Clone::clone);
        assert_eq!(
            [0, 1, 2].map(|number| state.get_key(&hash_key(number)).is_some()),
            [false, false, true]
        );
        assert!(state.is_tenant_deleted(&parse_name("south")));
    });
}
