//! Applies committed entries and snapshots to the local state.

use std::io;
use std::sync::Arc;

use futures::channel::mpsc;
use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, Membership, RaftSnapshotBuilder, StoredMembership};
use sandplane_lifecycle::{LogIndex, Term};
use sandplane_runtime::CpuWork;
use sandplane_testpoint::record_coverage;

use crate::executor::drop_in_background;
use crate::image::Snapshot;
use crate::node::Node;
use crate::types::{Entry, LogId, Operation, Position, ProposalId, Types};
use crate::{Applied, StateMachine};

/// Limits the time for which readers of the state wait.
const MAX_ENTRIES_PER_LOCK: usize = 64;
/// Limits the results that wait for their announcement.
const MAX_ENTRIES_PER_BATCH: usize = 4096;

/// The local state, and the position of the last entry that it includes.
#[derive(Clone, Default)]
pub(crate) struct AppliedState<M> {
    pub(crate) position: Option<Position>,
    pub(crate) machine: M,
    /// The number of snapshots that have replaced `machine` since the start.
    pub(crate) install_count: u64,
}

type Results<M> = Vec<(ProposalId, (<M as StateMachine>::Output, <M as StateMachine>::Effect))>;

pub(crate) type RaftSnapshot<M> = SnapshotOf<Types, Snapshot<M>>;

pub(crate) fn to_raft_snapshot<M: StateMachine>(snapshot: Snapshot<M>) -> RaftSnapshot<M> {
    // The members never change while the library runs, so they date from before the first entry.
    let membership = Membership::new_with_defaults(vec![snapshot.members.clone()], []);
    let meta = SnapshotMetaOf::<Types> {
        last_log_id: Some(snapshot.position.into()),
        last_membership: StoredMembership::new(Some(Position::default().into()), membership),
    };
    RaftSnapshot { meta, snapshot }
}

impl<M: StateMachine> Node<M> {
    /// Returns the present state, unless the replica is empty.
    fn clone_state(&self) -> Option<Snapshot<M>> {
        let AppliedState { position, machine, .. } = self.state.read().clone();
        Some(Snapshot {
            position: position?,
            members: self.config.get_member_ids(),
            group_id: self.log.get_metadata().group_id,
            state: machine,
        })
    }

    /// Rewrites the stored snapshot with the configured members. No entry may have been applied yet.
    pub(crate) async fn store_members(&self) -> io::Result<()> {
        let Some(snapshot) = self.clone_state() else { return Ok(()) };
        self.snapshots.replace(snapshot).await
    }

    /// Stores `snapshot` and replaces the state by it.
    pub(crate) async fn install_snapshot(&self, snapshot: Snapshot<M>) -> io::Result<()> {
        self.snapshots.save(snapshot.clone()).await?;
        let Snapshot { position, group_id, state, .. } = snapshot;
        self.log.adopt_group_id(group_id).await?;
        let replaced = {
            let mut applied = self.state.write();
            applied.position = Some(position);
            applied.install_count += 1;
            std::mem::replace(&mut applied.machine, state)
        };
        drop_in_background(replaced);
        self.compaction.reset_counters();
        (self.on_apply)(Applied::Snapshot);
        self.log.record_apply(position.index);
        self.applied_position.set(Some(position));
        Ok(())
    }

    /// Applies `entries` and announces their results. Waking the proposers costs as much as applying
    /// their commands, so a compute thread applies a backlog while this task announces.
    async fn apply_entries(self: &Arc<Self>, entries: Vec<Entry>) -> io::Result<()> {
        for entry in &entries {
            if let EntryPayload::Normal(Operation::SetGroupId(id)) = entry.payload {
                self.log.adopt_group_id(Some(id)).await?;
            }
        }
        if entries.len() <= MAX_ENTRIES_PER_LOCK {
            self.announce_results(self.apply_under_lock(&entries)?);
            return Ok(());
        }
        let (node, (sender, mut receiver)) = (self.clone(), mpsc::unbounded());
        let apply = move || {
            entries.chunks(MAX_ENTRIES_PER_LOCK).try_for_each(|entries| {
                let result = sender.unbounded_send(node.apply_under_lock(entries)?);
                result.map_err(|_| io::Error::other("the replica has stopped"))
            })
        };
        let announce = async {
            while let Some(results) = receiver.next().await {
                self.announce_results(results);
            }
        };
        futures::join!(self.runtime.compute(CpuWork::Serialize(0), apply), announce).0
    }

    /// A reader that got the lock between any two entries would make this thread sleep for each.
    fn apply_under_lock(&self, entries: &[Entry]) -> io::Result<Results<M>> {
        let mut results = Vec::with_capacity(entries.len());
        let mut state = self.state.write();
        for entry in entries {
            let position @ Position { term, index } = entry.log_id.into();
            if let EntryPayload::Normal(Operation::Apply { id, command }) = &entry.payload {
                let length = command.len();
                let command = M::decode_command(command).map_err(|error| {
                    io::Error::other(format!(
                        "cannot decode the command at index {index}: {error}; a newer release may \
                         have written it"
                    ))
                })?;
                let index = LogIndex(index + state.machine.get_index_offset());
                let (output, effect) = state.machine.apply(Term(term), index, command);
                self.compaction.record_command(length, M::count_changes(&effect));
                results.push((*id, (output, effect)));
            }
            state.position = Some(position);
        }
        Ok(results)
    }

    fn announce_results(&self, results: Results<M>) {
        for (id, (output, effect)) in results {
            (self.on_apply)(Applied::Entry(effect));
            self.proposals.complete(id, output);
        }
    }
}

/// The handle that `openraft` owns.
pub(crate) struct Applier<M: StateMachine>(pub(crate) Arc<Node<M>>);

impl<M: StateMachine> RaftStateMachine<Types> for Applier<M> {
    type SnapshotData = Snapshot<M>;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let snapshot = self.get_current_snapshot().await?;
        let membership = snapshot.map(|it| it.meta.last_membership).unwrap_or_default();
        Ok((self.0.state.read().position.map(Into::into), membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(MAX_ENTRIES_PER_BATCH);
        while let Some(batch) = batches.next().await {
            let (entries, responders): (_, Vec<_>) =
                batch.into_iter().collect::<io::Result<_>>()?;
            self.0.apply_entries(entries).await?;
            let position = self.0.state.read().position;
            self.0.log.record_apply(position.unwrap_or_default().index);
            self.0.applied_position.set(position);
            // A writer awaits its responders in order, so it wakes only once.
            responders.into_iter().rev().flatten().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, is_forced: bool) -> Option<Self> {
        (is_forced || self.0.is_snapshot_due()).then(|| Self(self.0.clone()))
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        Self(self.0.clone())
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        snapshot: Snapshot<M>,
    ) -> io::Result<()> {
        record_coverage("raft_snapshot_installed");
        self.0.install_snapshot(snapshot).await
    }

    /// At the start this is the stored snapshot, because no entry has been applied. Later it is sent
    /// to a peer, which then needs no entry that the log may have dropped.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot<M>>> {
        Ok(self.0.clone_state().map(to_raft_snapshot))
    }
}

impl<M: StateMachine> RaftSnapshotBuilder<Types> for Applier<M> {
    type SnapshotData = Snapshot<M>;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot<M>> {
        self.0.compaction.reset_counters();
        let snapshot = self.0.clone_state();
        let snapshot = snapshot.ok_or_else(|| io::Error::other("no entry has been applied"))?;
        // The library uses only the position. A clone would keep every value that is replaced meanwhile.
        let description = Snapshot { state: M::default(), ..snapshot.clone() };
        self.0.snapshots.save(snapshot).await?;
        self.0.compaction.built_index.set(description.position.index);
        Ok(to_raft_snapshot(description))
    }
}
