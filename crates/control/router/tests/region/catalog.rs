//! R41 in a region: no cell undoes a confirmed change of tenants, keys or tags, and the cells converge by themselves.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::pin::pin;
use std::time::Duration;

use futures::future::{join, select};
use rand::RngExt;
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{ClusterState, KeyHash, TenantName, Usage};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{KeySettings, Quotas, SetTenant, hash_api_key};
use sandplane_runtime_sim::{MessageAction, Simulation};
use sandplane_testpoint::run_with_planted_bug;

use crate::fixture::{Fixture, SECOND, create_request, run_test};

const SEED_COUNT: u64 = 2;
/// The first change of each of the four kinds misses the later cell. The last ones are deletes that race with a create.
const CHANGE_COUNT: usize = 14;
const MIXED_CHANGE_COUNT: usize = 8;

pub(crate) fn parse_name<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
    text.parse().unwrap()
}

fn format_secret(number: usize) -> String {
    format!("{number:040x}")
}

pub(crate) fn hash_key(number: usize) -> KeyHash {
    hash_api_key(&format_secret(number)).unwrap()
}

pub(crate) async fn set_quota(
    client: &Client,
    name: &str,
    sessions: u64,
) -> Result<(), ClientError> {
    let quotas = Quotas { sessions: Some(sessions), ..Quotas::default() };
    client.set_tenant(&parse_name(name), SetTenant { quotas, generation: None }).await.map(drop)
}

pub(crate) async fn add_key(
    client: &Client,
    tenant: &str,
    number: usize,
) -> Result<(), ClientError> {
    client.add_key(&parse_name(tenant), &hash_key(number), &KeySettings::default()).await.map(drop)
}

pub(crate) async fn move_tag(client: &Client, upload_id: u64) -> Result<(), ClientError> {
    let tags = [(parse_name("default"), Some(upload_id))].into();
    client.update_tags(&parse_name("base"), tags).await.map(drop)
}

/// Returns the quota of tenant `north`, and the `upload_id` that the default tag of `base` selects.
pub(crate) fn read_settings(state: &ClusterState) -> [Option<u64>; 2] {
    let quota = state.require_tenant(&parse_name("north")).unwrap().quotas.sessions;
    let mut builds = state.templates();
    let build = builds.find(|build| state.list_build_tags(build).contains(&parse_name("default")));
    [quota, build.map(|build| build.get_upload().1)]
}

/// What the operator was told.
#[derive(Default)]
struct Confirmations {
    revoked_keys: BTreeSet<KeyHash>,
    deleted_tenants: BTreeSet<TenantName>,
    /// The values of [`read_settings`], each until the first cell has another.
    settings: [Option<u64>; 2],
}

impl Confirmations {
    fn check_cells(&mut self, fixture: &Fixture) {
        for (cluster, number) in fixture.clusters.iter().zip(1..) {
            let state = cluster.read_state(Clone::clone);
            for hash in &self.revoked_keys {
                assert!(
                    state.get_key(hash).is_none(),
                    "violation: cell {number} has a revoked key"
                );
            }
            for name in &self.deleted_tenants {
                assert!(
                    state.require_tenant(name).is_err()
                        && state.get_usage(name) == Usage::default(),
                    "violation: cell {number} has the deleted tenant {name}, or a session of it"
                );
            }
            for (expected, actual) in self.settings.iter_mut().zip(read_settings(&state)) {
                expected.take_if(|expected| number == 1 && actual != Some(*expected));
                assert!(
                    expected.is_none() || *expected == actual,
                    "violation: cell {number} has {actual:?} instead of the confirmed {expected:?}"
                );
            }
        }
    }
}

/// Loses, delays and repeats the API requests to the later cells. With `is_down`, each write is late.
fn inject_faults(fixture: &Fixture, label: usize, is_down: bool) {
    let mut rng = fixture.world.create_rng(&format!("faults-{label}"));
    fixture.world.network().set_filter(move |message| {
        let is_copy = message.path.starts_with("/v1/")
            && message.path != "/v1/cell"
            && !message.is_response
            && !message.destination.name().starts_with("cell1")
            && !message.destination.name().starts_with("router");
        let delay = rng.random_range(Duration::ZERO..10 * SECOND);
        // A request without a body is a read, or a removal.
        let is_write = !message.body.is_empty() && !message.path.starts_with("/v1/cell/");
        is_copy.then(|| match rng.random_range(0..20) {
            _ if is_down && is_write => MessageAction::Delay(30 * SECOND + delay),
            _ if is_down => MessageAction::Deliver,
            0 => MessageAction::Drop,
            1 => MessageAction::Delay(delay),
            2..6 => MessageAction::Duplicate(delay),
            _ => MessageAction::Deliver,
        })
    });
}

/// Each change can miss the later cells, and is then taken back while its copies are in transit.
async fn make_changes(fixture: &Fixture, router: &Client, confirmations: &RefCell<Confirmations>) {
    let mut rng = fixture.world.create_rng("changes");
    for number in 0..CHANGE_COUNT {
        inject_faults(fixture, 2 * number, number < 4);
        match if number < MIXED_CHANGE_COUNT { number % 4 } else { 3 } {
            index @ (0 | 1) => {
                let change = async |value| match index {
                    0 => set_quota(router, "north", value).await,
                    _ => move_tag(router, value).await,
                };
                confirmations.borrow_mut().settings[index] = None;
                change(2).await.ok();
                confirmations.borrow_mut().settings[index] = change(1).await.ok().map(|()| 1);
            }
            2 => {
                add_key(router, "north", number).await.ok();
                if router.revoke_key(&parse_name("north"), &hash_key(number)).await.is_ok() {
                    confirmations.borrow_mut().revoked_keys.insert(hash_key(number));
                }
            }
            _ => {
                let name = format!("tenant-{number}");
                set_quota(router, &name, 1).await.ok();
                inject_faults(fixture, 2 * number + 1, false);
                let request = create_request(&parse_name(&format!("{name}~cell2-a")));
                let create = async {
                    // It follows the delete's start, or its commit in the first cell.
                    let max_delay = if number % 2 == 0 { SECOND / 20 } else { 10 * SECOND };
                    let deadline =
                        fixture.world.now() + rng.random_range(Duration::ZERO..max_delay);
                    let has_tenant =
                        |state: &ClusterState| state.require_tenant(&parse_name(&name)).is_ok();
                    while fixture.world.now() < deadline
                        && fixture.clusters[0].read_state(has_tenant)
                    {
                        fixture.world.sleep(SECOND / 1000).await;
                    }
                    router.create_session(&request).await
                };
                if join(router.delete_tenant(&parse_name(&name)), create).await.0.is_ok() {
                    confirmations.borrow_mut().deleted_tenants.insert(parse_name(&name));
                }
            }
        }
        fixture.world.sleep(rng.random_range(Duration::ZERO..2 * SECOND)).await;
    }
    // Nobody repeats these.
    fixture.world.network().set_filter(|message| {
        let name = message.destination.name();
        (message.path.starts_with("/v1/") && name.starts_with("cell2"))
            .then_some(MessageAction::Drop)
    });
    add_key(router, "north", CHANGE_COUNT).await.unwrap_err();
    move_tag(router, 2).await.unwrap_err();
    fixture.world.network().set_filter(|_| None);
    fixture.world.sleep(45 * SECOND).await;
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
        move_tag(&router, 1).await.unwrap();
        simulation.network().configure(|network| network.cancel_probability = 0.0);
        let confirmations = RefCell::<Confirmations>::default();
        let monitor = async {
            loop {
                confirmations.borrow_mut().check_cells(fixture);
                simulation.sleep(SECOND / 5).await;
            }
        };
        select(pin!(make_changes(fixture, &router, &confirmations)), pin!(monitor)).await;
        let Confirmations { revoked_keys, deleted_tenants, .. } = confirmations.take();
        assert!(!revoked_keys.is_empty() && !deleted_tenants.is_empty());
        let read_catalog = |state: &ClusterState| {
            let keys = Vec::from_iter(state.list_keys().map(|(hash, _)| hash.clone()));
            (Vec::from_iter(state.list_tenants()), keys, read_settings(state))
        };
        let expected = fixture.clusters[0].read_state(read_catalog);
        for cluster in &fixture.clusters {
            assert_eq!(cluster.read_state(read_catalog), expected, "violation: the cells differ");
        }
    });
}

pub(crate) fn expect_violation(bug: &'static str, test: fn()) {
    let panic = catch_unwind(|| run_with_planted_bug(bug, test)).expect_err(bug);
    let message = panic.downcast::<String>().unwrap();
    assert!(message.contains("violation"), "{bug} failed for another reason: {message}");
}

#[test]
fn confirmed_changes_hold_and_cells_converge_with_lost_late_and_repeated_copies() {
    (0..SEED_COUNT).for_each(run_seed);
}

#[test]
#[ignore = "takes minutes"]
fn confirmed_changes_hold_in_many_seeds() {
    let is_failing = |&seed: &u64| catch_unwind(|| run_seed(seed)).is_err();
    assert_eq!(Vec::from_iter((SEED_COUNT..100).filter(is_failing)), [0; 0]);
}

#[test]
fn each_planted_bug_undoes_a_change_or_leaves_a_difference() {
    for bug in [
        "r41_cell_never_catches_up",
        "r41_delete_skips_closing",
        "r41_forgets_unknown_key",
        "r41_late_quota_copy_applies",
        "r41_late_tag_copy_applies",
        "r41_tenant_name_is_reused",
    ] {
        expect_violation(bug, || (0..SEED_COUNT).for_each(run_seed));
    }
}

#[test]
fn late_copy_of_a_build_moves_no_tag() {
    run_test(2, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let ((_, router), second) = (fixture.start_router("router", 0), &fixture.clusters[1]);
        set_quota(&router, "north", 1).await.unwrap();
        fixture.add_build("base", 1).await;
        let mut build = fixture.upload_build("base", 2).await.remove(1);
        build.tags = [parse_name("default")].into();
        move_tag(&router, 1).await.unwrap();
        sandplane_router::register_build_copy(&second.client, &build).await.unwrap();
        assert!(second.read_state(|state| state.find_build(&build.name, 2).is_some()));
        assert_eq!(second.read_state(read_settings)[1], Some(1));
    });
}

fn import_each_cell() {
    run_test(2, async |fixture| {
        fixture.add_cell(1).await.unwrap();
        let (_, router) = fixture.start_router("router", 0);
        for (index, cluster) in fixture.clusters.iter().enumerate() {
            let deleted_name = format!("deleted-{index}");
            set_quota(&router, &deleted_name, 1).await.unwrap();
            set_quota(&router, "north", 2).await.unwrap();
            add_key(&router, "north", index).await.unwrap();
            let backup = cluster.client.export_backup().await.unwrap();
            router.revoke_key(&parse_name("north"), &hash_key(index)).await.unwrap();
            router.delete_tenant(&parse_name(&deleted_name)).await.unwrap();
            set_quota(&router, "north", 1).await.unwrap();
            cluster.recover(Some(backup)).await;
            // The other cell must not copy the backup's values meanwhile.
            fixture.world.sleep(20 * SECOND).await;
            let client = fixture.connect(cluster.client.get_urls().to_vec());
            let client = client.with_token(parse_name(&format_secret(index)), parse_name("north"));
            let code = client.get_own_tenant().await.err().and_then(|error| error.code());
            assert_eq!(code, Some(ErrorCode::Unavailable), "violation: the revoked key works");
            fixture.synchronize().await.unwrap();
            let code = client.get_own_tenant().await.unwrap_err().code();
            assert_eq!(code, Some(ErrorCode::Unauthenticated));
            for cluster in &fixture.clusters {
                assert_eq!(cluster.read_state(read_settings)[0], Some(1));
                let error = set_quota(&cluster.client, &deleted_name, 1).await.unwrap_err();
                assert_eq!(error.code(), Some(ErrorCode::InvalidState));
            }
        }
    });
}

#[test]
fn import_of_either_cell_undoes_no_revocation_delete_or_quota() {
    import_each_cell();
    expect_violation("r41_imported_cell_accepts_keys", import_each_cell);
}
