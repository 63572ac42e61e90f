//! A simulated cluster whose state is a list, with checks of every result that it gives.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_consensus::{
    Applied, Replica, ReplicaConfig, ReplicaError, RestartProof, StartError, StateMachine, Tuning,
};
use sandplane_lifecycle::{LogIndex, Term};
use sandplane_runtime_sim::{Machine, MachineConfig, Process, Simulation};
use sandplane_testpoint::{Observer, set_observer};
use serde::{Deserialize, Serialize};

pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Item {
    pub(crate) term: Term,
    pub(crate) index: LogIndex,
    pub(crate) value: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct List(pub(crate) imbl::Vector<Item>);

/// The values whose commands count as a thousand changes.
pub(crate) const COSTLY_VALUES: std::ops::Range<u64> = 1 << 40..1 << 41;

impl StateMachine for List {
    /// A unique value, and padding.
    type Command = (u64, String);
    /// The offset of the new item.
    type Output = usize;
    type Effect = (usize, Item);

    fn apply(
        &mut self,
        term: Term,
        index: LogIndex,
        command: (u64, String),
    ) -> (usize, Self::Effect) {
        let (offset, item) = (self.0.len(), Item { term, index, value: command.0 });
        self.0.push_back(item);
        (offset, (offset, item))
    }

    fn count_changes((_, item): &Self::Effect) -> usize {
        if COSTLY_VALUES.contains(&item.value) { 1000 } else { 1 }
    }
}

/// What all replicas and clients have observed.
#[derive(Default)]
pub(crate) struct History {
    /// Every item that any replica has applied.
    pub(crate) items: Vec<Item>,
    values: BTreeSet<u64>,
    next_value: u64,
    leaders_by_term: BTreeMap<Term, usize>,
    pub(crate) acknowledged_count: usize,
}

impl History {
    fn record_item(&mut self, offset: usize, item: Item) {
        if let Some(expected) = self.items.get(offset) {
            assert_eq!(item, *expected, "violation: replicas disagree at offset {offset}");
            return;
        }
        assert_eq!(offset, self.items.len(), "violation: an item was skipped");
        assert!(self.values.insert(item.value), "violation: {item:?} was applied twice");
        self.items.push(item);
    }
}

/// A running replica, whose methods check their results against the history.
#[derive(Clone)]
pub(crate) struct Member {
    id: usize,
    pub(crate) process: Process,
    pub(crate) replica: Replica<List>,
    history: Arc<Mutex<History>>,
}

impl Member {
    pub(crate) async fn append(&self) -> Result<(), ReplicaError> {
        let (value, min_offset) = {
            let mut history = self.history.lock();
            history.next_value += 1;
            (history.next_value, history.items.len())
        };
        let offset = self.replica.propose((value, String::new())).await?;
        assert!(offset >= min_offset, "violation: a write precedes an earlier one");
        assert_eq!(
            self.replica.read(|list| list.0[offset].value),
            value,
            "violation: wrong output"
        );
        self.history.lock().acknowledged_count += 1;
        Ok(())
    }

    pub(crate) async fn read(&self) -> Result<(), ReplicaError> {
        let min_length = self.history.lock().items.len();
        self.replica.read_barrier().await?;
        self.check_length(min_length);
        Ok(())
    }

    pub(crate) async fn confirm(&self) -> Result<(), ReplicaError> {
        let (min_length, min_term) = {
            let history = self.history.lock();
            (history.items.len(), history.leaders_by_term.keys().next_back().copied())
        };
        let term = self.replica.confirm_leadership().await?;
        assert!(Some(term) >= min_term, "violation: a deposed leader confirmed term {term}");
        let leader = *self.history.lock().leaders_by_term.entry(term).or_insert(self.id);
        assert_eq!(leader, self.id, "violation: term {term} has two leaders");
        self.check_length(min_length);
        Ok(())
    }

    fn check_length(&self, min_length: usize) {
        let length = self.replica.read(|list| list.0.len());
        assert!(length >= min_length, "violation: read {length} of {min_length} items");
    }
}

/// Returns parameters with which a few dozen commands cause snapshots and compaction.
pub(crate) fn create_small_tuning() -> Tuning {
    Tuning {
        snapshot_threshold: 25,
        retained_entry_count: 5,
        segment_bytes: 600,
        snapshot_chunk_bytes: 700,
        ..Tuning::default()
    }
}

pub(crate) struct Cluster {
    /// The configuration of each member's next start. A member's id is its index.
    pub(crate) configs: Vec<ReplicaConfig>,
    pub(crate) machines: Vec<Machine>,
    members: Vec<Option<Member>>,
    /// What each machine keeps in memory between two processes.
    pub(crate) restart_proofs: Vec<Arc<Mutex<Option<RestartProof>>>>,
    pub(crate) history: Arc<Mutex<History>>,
    pub(crate) simulation: Simulation,
}

impl Cluster {
    /// Creates the machines, and starts no replica.
    pub(crate) fn new(seed: u64, size: usize, tuning: &Tuning, hardware: &MachineConfig) -> Self {
        let simulation = Simulation::new(seed);
        let peers: BTreeMap<_, _> =
            (0..size as u64).map(|id| (id, format!("http://r{id}"))).collect();
        let create_config = |&id| ReplicaConfig {
            tuning: tuning.clone(),
            ..ReplicaConfig::new(id, peers.clone(), "node-token-for-tests".parse().unwrap())
        };
        let add_machine = |id| simulation.add_machine(&format!("r{id}"), hardware.clone());
        Self {
            configs: peers.keys().map(create_config).collect(),
            machines: (0..size).map(add_machine).collect(),
            members: vec![None; size],
            restart_proofs: (0..size).map(|_| Arc::default()).collect(),
            history: Arc::default(),
            simulation,
        }
    }

    /// Returns three ready replicas that have committed ten commands.
    pub(crate) fn start_three(seed: u64, tuning: &Tuning) -> Self {
        let mut cluster = Self::new(seed, 3, tuning, &MachineConfig::default());
        cluster.start_all();
        cluster.wait_until_ready();
        cluster.append(0, 10);
        cluster.check_convergence();
        cluster
    }

    pub(crate) fn try_start(&mut self, id: usize) -> Result<(), StartError> {
        self.kill(id);
        let process = self.machines[id].start_process();
        let restart_proof = self.restart_proofs[id].lock().take();
        let config = ReplicaConfig { restart_proof, ..self.configs[id].clone() };
        let url = config.peers[&config.id].clone();
        let history = self.history.clone();
        let on_apply = Box::new(move |applied| {
            if let Applied::Entry((offset, item)) = applied {
                history.lock().record_item(offset, item);
            }
        });
        let disk = Arc::new(self.machines[id].disk());
        let replica =
            self.simulation.block_on(Replica::start(config, process.runtime(), disk, on_apply))?;
        process.serve(&url, replica.router());
        self.members[id] = Some(Member { id, process, replica, history: self.history.clone() });
        Ok(())
    }

    /// Starts or restarts replica `id`.
    pub(crate) fn start(&mut self, id: usize) {
        self.try_start(id).expect("violation: a replica cannot start");
    }

    pub(crate) fn start_all(&mut self) {
        (0..self.machines.len()).for_each(|id| self.start(id));
    }

    pub(crate) fn kill(&mut self, id: usize) {
        if let Some(member) = self.members[id].take() {
            member.process.kill();
        }
    }

    /// Stops replica `id` cleanly, and keeps its proof for its next start.
    pub(crate) fn shut_down(&mut self, id: usize) {
        *self.restart_proofs[id].lock() =
            self.simulation.block_on(self.get_replica(id).shut_down());
        self.kill(id);
    }

    pub(crate) fn lose_power(&mut self, id: usize) {
        self.machines[id].lose_power();
        *self.restart_proofs[id].lock() = None;
        self.members[id] = None;
    }

    pub(crate) fn find_member(&self, id: usize) -> Option<&Member> {
        self.members[id].as_ref()
    }

    pub(crate) fn get_member(&self, id: usize) -> &Member {
        self.find_member(id).unwrap()
    }

    pub(crate) fn get_replica(&self, id: usize) -> &Replica<List> {
        &self.get_member(id).replica
    }

    /// Returns the replica that believes it leads the highest term.
    pub(crate) fn find_leader(&self) -> Option<usize> {
        let members = self.members.iter().flatten();
        members.filter_map(|it| Some((it.replica.leader_term()?, it.id))).max().map(|(_, id)| id)
    }

    /// Returns the leader and the two followers.
    pub(crate) fn get_roles(&self) -> [usize; 3] {
        let leader = self.find_leader().unwrap();
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }

    pub(crate) fn wait_until(&self, description: &str, condition: impl Fn() -> bool) {
        let deadline = self.simulation.now() + 30 * SECOND;
        while !condition() {
            assert!(self.simulation.now() < deadline, "violation: timeout until {description}");
            self.simulation.run_for(10 * MILLISECOND);
        }
    }

    pub(crate) fn wait_until_ready(&self) {
        self.wait_until("ready", || self.members.iter().flatten().all(|it| it.replica.is_ready()));
    }

    /// Commits `count` commands through replica `id`, one after another.
    pub(crate) fn append(&self, id: usize, count: usize) {
        for _ in 0..count {
            self.simulation.block_on(self.get_member(id).append()).unwrap();
        }
    }

    /// Checks that every running replica becomes ready, accepts a command, and holds every item
    /// that any replica has ever applied.
    pub(crate) fn check_convergence(&self) {
        self.wait_until_ready();
        for member in self.members.iter().flatten() {
            self.simulation.block_on(member.read()).unwrap();
            self.append(member.id, 1);
        }
        for member in self.members.iter().flatten() {
            self.simulation.block_on(member.read()).unwrap();
            let items: Vec<Item> = member.replica.read(|list| list.0.iter().copied().collect());
            assert!(items == self.history.lock().items, "violation: {} has diverged", member.id);
        }
    }
}

/// Records coverage, and enables at most one planted bug.
#[derive(Default)]
pub(crate) struct TestObserver {
    bug: Option<&'static str>,
    pub(crate) coverage: RefCell<BTreeSet<&'static str>>,
}

impl TestObserver {
    pub(crate) fn install(bug: Option<&'static str>) -> Rc<Self> {
        let observer = Rc::new(Self { bug, ..Self::default() });
        set_observer(Some(observer.clone()));
        observer
    }
}

impl Observer for TestObserver {
    fn should_take_branch(&self, _: &'static str) -> bool {
        false
    }

    fn record_coverage(&self, name: &'static str) {
        self.coverage.borrow_mut().insert(name);
    }

    fn is_bug_enabled(&self, name: &'static str) -> bool {
        self.bug == Some(name)
    }
}
