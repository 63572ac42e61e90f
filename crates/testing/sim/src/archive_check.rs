//! Checks that the archived log replays to the committed history (R29).

use std::sync::Arc;
use std::time::Duration;

use sandplane_archive::{Archive, ArchiveError};
use sandplane_consensus::StateMachine;
use sandplane_encoding::DecodeError;
use sandplane_lifecycle::{ClusterId, ClusterState, Command, LogIndex, Term};
use sandplane_protocol::rpc::encode_message;
use sandplane_runtime_sim::{SimStore, StoreConfig};
use sandplane_testpoint::record_coverage;
use serde::{Deserialize, Serialize};

use crate::{Cluster, Invariant};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A base, and the checksum of each later command. It applies none, so no test point fires again.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
struct ReplayedLog {
    base: ClusterState,
    #[serde(skip)]
    checksums: Vec<(LogIndex, u32)>,
}

impl StateMachine for ReplayedLog {
    type Command = Command;
    type Output = ();
    type Effect = ();

    fn apply(&mut self, term: Term, index: LogIndex, command: Command) -> ((), ()) {
        (self.checksums.push((index, compute_command_checksum(term, &command))), ())
    }

    fn decode_command(bytes: &[u8]) -> Result<Command, DecodeError> {
        Command::decode(bytes)
    }
}

pub(crate) fn compute_command_checksum(term: Term, command: &Command) -> u32 {
    crc32fast::hash(&encode_message(&(term, command)))
}

impl Cluster {
    /// Reports a violation if a recovery would at some time lack a command that a replica counts as archived.
    pub async fn watch_archive(self) {
        loop {
            self.world().sleep(CHECK_INTERVAL).await;
            if let Err(message) = self.check_archive().await {
                return self.report_violation(
                    Invariant::P1,
                    "archive_not_replayable",
                    None,
                    message,
                );
            }
        }
    }

    /// Returns the index of the last committed command.
    pub fn get_commit_index(&self) -> LogIndex {
        self.monitor().state.lock().log.keys().next_back().copied().unwrap_or_default()
    }

    /// Returns the archive as a recovery would replay it. A store that needs a repair is copied first.
    async fn open_archive_for_replay(&self, id: &ClusterId) -> Result<Archive, ArchiveError> {
        let open =
            |store: &SimStore| Archive::new(self.operator_runtime(), Arc::new(store.clone()), id);
        if !self.config().is_condition_ignored {
            return Ok(open(self.store()));
        }
        let copy =
            SimStore::new(self.world(), StoreConfig::default()).expect("the default is valid");
        for key in self.store().list_keys().iter().filter(|key| key.starts_with("archive/")) {
            copy.insert_object(key, self.store().get_object(key).expect("the key was just listed"));
        }
        let archive = open(&copy);
        archive.restore_hidden_commands().await.map(|()| archive)
    }

    /// Compares the replay of the archived log with the committed commands.
    pub async fn check_archive(&self) -> Result<(), String> {
        let coordinators = self.list_replicas().filter_map(|node| self.get_coordinator(node));
        let position =
            coordinators.filter_map(|coordinator| coordinator.get_archive_position()).max();
        let Some((position, id)) =
            position.zip(self.read_committed_state(|state| state.id().cloned()))
        else {
            return Ok(());
        };
        let archive = self.open_archive_for_replay(&id).await.map_err(|error| error.to_string())?;
        let replay = archive.load::<ReplayedLog>().await.map_err(|error| error.to_string())?;
        let replay = replay.filter(|replay| replay.end.position >= position);
        let replay = replay.ok_or_else(|| {
            format!("a replica counts {position:?} as archived, but the archive ends earlier")
        })?;
        let base_index = replay.end.get_newest_base().expect("a replay has a base").index;
        let log = &self.monitor().state.lock().log;
        let entries = log
            .range(base_index..=replay.end.position.index)
            .map(|(&index, &checksum)| (index, checksum));
        let expected = Vec::from_iter(entries.filter(|&(index, _)| index > base_index));
        if replay.state.checksums != expected {
            return Err(format!(
                "the archive has the commands {:?} instead of {expected:?}",
                replay.state.checksums
            ));
        }
        record_coverage("archive_replayed");
        Ok(())
    }
}
