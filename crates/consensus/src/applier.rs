//! Applies committed entries and snapshots to the local state.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, Membership, RaftSnapshotBuilder, StoredMembership};
use sandplane_lifecycle::{LogIndex, Term};
use sandplane_testpoint::record_coverage;

use crate::executor::drop_in_background;
use crate::image::Snapshot;
use crate::node::Node;
use crate::types::{LogId, Operation, Position, Types};
use crate::{Applied, StateMachine};

/// The local state, and the position of the last entry that it includes.
#[derive(Clone, Default)]
pub(crate) struct AppliedState<M> {
    pub(crate) position: Option<Position>,
    pub(crate) machine: M,
    /// The number of snapshots that have replaced `machine` since the start.
    pub(crate) install_count: u64,
}

pub(crate) type RaftSnapshot<M> = SnapshotOf<Types, Snapshot<M>>;

pub(crate) fn to_raft_snapshot<M: StateMachine>(snapshot: Snapshot<M>) -> RaftSnapshot<M> {
    // The members never change, so they date from before the first entry.
    let membership = Membership::new_with_defaults(vec![snapshot.members.clone()], []);
    let meta = SnapshotMetaOf::<Types> {
        last_log_id: Some(snapshot.position.into()),
        last_membership: StoredMembership::new(Some(Position::default().into()), membership),
    };
    RaftSnapshot { meta, snapshot }
}

impl<M: StateMachine> Node<M> {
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
        (self.on_apply)(Applied::Snapshot);
        self.applied_position.set(Some(position));
        Ok(())
    }

    async fn apply_entry(
        &self,
        position: Position,
        operation: Option<Operation>,
    ) -> io::Result<()> {
        match operation {
            Some(Operation::Apply { id, command }) => {
                let Position { term, index } = position;
                let command = postcard::from_bytes_exact(&command).map_err(|error| {
                    io::Error::other(format!("cannot decode the command at index {index}: {error}"))
                })?;
                let mut state = self.state.write();
                let (output, effect) = state.machine.apply(Term(term), LogIndex(index), command);
                state.position = Some(position);
                drop(state);
                (self.on_apply)(Applied::Entry(effect));
                self.proposals.complete(id, output);
                return Ok(());
            }
            Some(Operation::SetGroupId(id)) => self.log.adopt_group_id(Some(id)).await?,
            None => {}
        }
        self.state.write().position = Some(position);
        Ok(())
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

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let operation = match entry.payload {
                EntryPayload::Normal(operation) => Some(operation),
                EntryPayload::Blank | EntryPayload::Membership(_) => None,
            };
            self.0.apply_entry(entry.log_id.into(), operation).await?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        let position = self.0.state.read().position;
        self.0.applied_position.set(position);
        Ok(())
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

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot<M>>> {
        Ok(self.0.snapshots.get_newest().map(to_raft_snapshot))
    }
}

impl<M: StateMachine> RaftSnapshotBuilder<Types> for Applier<M> {
    type SnapshotData = Snapshot<M>;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot<M>> {
        let node = &self.0;
        let AppliedState { position, machine, .. } = node.state.read().clone();
        let snapshot = Snapshot {
            position: position.ok_or_else(|| io::Error::other("no entry has been applied"))?,
            members: node.config.get_member_ids(),
            group_id: node.log.get_metadata().group_id,
            state: machine,
        };
        node.snapshots.save(snapshot.clone()).await?;
        Ok(to_raft_snapshot(snapshot))
    }
}
