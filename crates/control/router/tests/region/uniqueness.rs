//! R40 while cells are added under faults.
//!
//! Clients create and delete the ids of one pool through routers, and also directly at random cells, as the
//! most outdated router would.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, join3, select};
use rand::RngExt;
use rand::seq::IndexedRandom;
use sandplane_client::Client;
use sandplane_lifecycle::{DeadReason, SessionId};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ListSessions;
use sandplane_runtime_sim::{Process, Simulation};
use sandplane_testpoint::{Observer, set_observer};

use crate::fixture::{Fixture, SECOND, create_request};

const CELL_COUNT: usize = 3;
const CLIENT_COUNT: usize = 4;

#[derive(Default)]
struct History {
    /// The index of the cluster in which each id has been seen.
    holders: BTreeMap<SessionId, usize>,
    /// The ids whose create, or whose delete, was confirmed.
    created_ids: BTreeSet<SessionId>,
    deleted_ids: BTreeSet<SessionId>,
    /// The ids for which a delete was sent.
    deletion_targets: BTreeSet<SessionId>,
}

struct Run {
    fixture: Fixture,
    history: RefCell<History>,
    is_finished: Cell<bool>,
}

impl Run {
    /// Fails if two clusters have had a session with one id.
    fn check_holders(&self) {
        let holders = &mut self.history.borrow_mut().holders;
        for (index, cluster) in self.fixture.clusters.iter().enumerate() {
            cluster.read_state(|state| {
                for session in state
                    .list_sessions(None, None, None)
                    .filter(|session| !session.is_being_created())
                {
                    let holder = *holders.entry(session.id().clone()).or_insert(index);
                    assert_eq!(
                        holder,
                        index,
                        "violation of R40: two cells have had session {}",
                        session.id()
                    );
                }
            });
        }
    }

    /// The pool grows with time, so that each phase has new, existing and deleted ids.
    fn draw_id(&self, rng: &mut impl RngExt) -> SessionId {
        let number = rng.random_range(0..20 + 3 * self.fixture.world.now().as_secs());
        let prefix =
            if number % 5 == 0 { format!("cell{}-", 1 + number % 3) } else { String::new() };
        format!("{prefix}s{number}").parse().unwrap()
    }

    async fn run_client(&self, index: usize, routers: &[Client]) {
        let mut rng = self.fixture.world.create_rng(&format!("client {index}"));
        while !self.is_finished.get() {
            let id = self.draw_id(&mut rng);
            // A cluster that is not reserved yet would be a region of its own.
            let cluster = self.fixture.clusters.choose(&mut rng).unwrap();
            let is_direct = rng.random_bool(0.5)
                && cluster.read_state(|state| state.get_cell_number().is_some());
            let client =
                if is_direct { &cluster.client } else { routers.choose(&mut rng).unwrap() };
            let call = self.call_api(client, &id, is_direct, rng.random_range(0..10));
            self.fixture.runtime.timeout(2 * SECOND, call).await.ok();
            self.fixture.world.sleep(SECOND / 10).await;
        }
    }

    async fn call_api(&self, client: &Client, id: &SessionId, is_direct: bool, choice: u32) {
        let (was_created, was_deleted) = {
            let history = self.history.borrow();
            (history.created_ids.contains(id), history.deleted_ids.contains(id))
        };
        if choice == 0 {
            self.history.borrow_mut().deletion_targets.insert(id.clone());
            if client.delete_session(id, None).await.is_ok() {
                self.history.borrow_mut().deleted_ids.insert(id.clone());
            }
        } else if choice <= 2 && !is_direct {
            let code = client.get_session(id).await.err().and_then(|error| error.code());
            let must_exist = was_created && !self.history.borrow().deletion_targets.contains(id);
            assert!(
                !must_exist || code != Some(ErrorCode::NotFound),
                "violation: session {id} is not found"
            );
        } else {
            match client.create_session(&create_request(id)).await {
                Ok(_) => {
                    assert!(
                        !was_deleted,
                        "violation of R40: the deleted session {id} was created again"
                    );
                    self.history.borrow_mut().created_ids.insert(id.clone());
                }
                Err(error) => {
                    assert!(is_direct || error.code() != Some(ErrorCode::Misdirected), "{error}")
                }
            }
        }
    }

    async fn inject_faults(&self, routers: &[Process]) {
        let (world, mut rng) = (&self.fixture.world, self.fixture.world.create_rng("faults"));
        let mut has_recovered = false;
        while !self.is_finished.get() {
            world.sleep(rng.random_range(SECOND..4 * SECOND)).await;
            let (index, duration) =
                (rng.random_range(0..CELL_COUNT), rng.random_range(SECOND..4 * SECOND));
            let cluster = &self.fixture.clusters[index];
            match rng.random_range(0..4) {
                0 => {
                    cluster.set_isolated(true);
                    world.sleep(duration).await;
                    cluster.set_isolated(false);
                }
                1 => {
                    let replica_index = rng.random_range(0..cluster.machines.len());
                    cluster.kill_replica(replica_index);
                    world.sleep(duration).await;
                    cluster.start_replica(replica_index).await;
                }
                2 if !std::mem::replace(&mut has_recovered, true) => {
                    // A recovery may lose a create that was not confirmed.
                    self.forget_unconfirmed_sessions(index);
                    cluster.recover(None).await;
                }
                _ => {
                    let router = routers.choose(&mut rng).unwrap();
                    router.pause();
                    world.sleep(duration).await;
                    router.resume();
                }
            }
        }
    }

    fn forget_unconfirmed_sessions(&self, index: usize) {
        let History { holders, created_ids, .. } = &mut *self.history.borrow_mut();
        holders.retain(|id, holder| *holder != index || created_ids.contains(id));
    }

    /// Adds the cells with an operator's process that crashes at random times.
    async fn add_cells(&self) {
        let (Fixture { world, runtime, .. }, mut rng) =
            (&self.fixture, self.fixture.world.create_rng("operator"));
        for index in 1..CELL_COUNT {
            world.sleep(8 * SECOND).await;
            let mut max_lifetime = SECOND / 20;
            let lifetime = |rng: &mut _, max| RngExt::random_range(rng, Duration::ZERO..max);
            while !matches!(
                runtime
                    .timeout(lifetime(&mut rng, max_lifetime), self.fixture.add_cell(index))
                    .await,
                Ok(Ok(()))
            ) {
                max_lifetime = (max_lifetime * 3 / 2).min(60 * SECOND);
                world.sleep(SECOND / 5).await;
            }
        }
        let count_sessions = || {
            self.history.borrow().holders.values().filter(|&&index| index == CELL_COUNT - 1).count()
        };
        let deadline = world.now() + 300 * SECOND;
        while count_sessions() < 10 {
            assert!(world.now() < deadline, "the last cell creates no sessions");
            world.sleep(SECOND).await;
        }
        self.is_finished.set(true);
    }

    /// Checks through a new router that each id is where the history says, and that a repeat creates none.
    async fn check_final_state(&self) {
        self.fixture.world.sleep(10 * SECOND).await;
        let (_, client) = self.fixture.start_router("last-router", CELL_COUNT - 1);
        let query = ListSessions { limit: Some(7), ..ListSessions::default() };
        let sessions = client.list_all_sessions(&query).await.unwrap();
        assert!(
            sessions.is_sorted_by(|left, right| left.id < right.id),
            "violation: an id is listed twice"
        );
        let History { created_ids, deleted_ids, deletion_targets, .. } = self.history.take();
        for id in created_ids.difference(&deletion_targets) {
            let session = sessions.iter().find(|session| session.id == *id);
            assert!(
                session.is_some_and(|it| it.dead_reason != Some(DeadReason::Deleted)),
                "violation: {id} is lost"
            );
            assert_eq!(client.get_session(id).await.unwrap().id, *id);
        }
        for id in &deleted_ids {
            let code = client
                .create_session(&create_request(id))
                .await
                .err()
                .and_then(|error| error.code());
            assert_eq!(
                code,
                Some(ErrorCode::SessionDead),
                "violation of R40: a create of the deleted {id}"
            );
        }
    }
}

fn run_seed(seed: u64) {
    let simulation = Simulation::new(seed);
    simulation.block_on(async {
        let fixture = Fixture::start(simulation.world(), CELL_COUNT).await;
        fixture.add_cell(0).await.unwrap();
        let (processes, routers): (Vec<_>, Vec<_>) =
            ["router1", "router2"].map(|name| fixture.start_router(name, 0)).into_iter().unzip();
        let run = Run { fixture, history: RefCell::default(), is_finished: Cell::new(false) };
        let set_fault_rate = |rate| {
            simulation.network().configure(|network| {
                (network.duplicate_probability, network.late_probability) = (10.0 * rate, rate);
                (network.loss_probability, network.max_late_delay) = (rate, 5 * SECOND);
            });
        };
        set_fault_rate(0.002);
        let clients = join_all((0..CLIENT_COUNT).map(|index| run.run_client(index, &routers)));
        let monitor = async {
            loop {
                run.check_holders();
                simulation.sleep(SECOND / 5).await;
            }
        };
        select(pin!(join3(clients, run.inject_faults(&processes), run.add_cells())), pin!(monitor))
            .await;
        set_fault_rate(0.0);
        run.check_holders();
        run.check_final_state().await;
    });
}

#[test]
fn each_id_has_one_session_while_cells_are_added_under_faults() {
    (0..2).for_each(run_seed);
}

#[test]
#[ignore = "takes minutes"]
fn each_id_has_one_session_in_many_seeds() {
    let failed_seeds =
        Vec::from_iter((2..100).filter(|&seed| catch_unwind(|| run_seed(seed)).is_err()));
    assert_eq!(failed_seeds, [0; 0]);
}

struct PlantedBug(&'static str);

impl Observer for PlantedBug {
    fn should_take_branch(&self, _: &'static str) -> bool {
        false
    }

    fn record_coverage(&self, _: &'static str) {}

    fn is_bug_enabled(&self, name: &'static str) -> bool {
        name == self.0
    }
}

#[test]
fn each_planted_bug_breaks_the_invariant() {
    for bug in ["r40_former_owner_creates", "r40_handover_omits_ids"] {
        set_observer(Some(Rc::new(PlantedBug(bug))));
        let panic = catch_unwind(|| (0..2).for_each(run_seed)).expect_err(bug);
        let message = panic.downcast::<String>().unwrap();
        assert!(message.contains("violation"), "{bug} failed for another reason: {message}");
    }
}
