//! The file with which an interrupted roll continues.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use sandplane_lifecycle::{ClusterId, Generation, HostId, Incarnation};
use serde::{Deserialize, Serialize};

use crate::commands::fleet::backup::replace_file_durably;

const FORMAT_VERSION: u32 = 1;

/// The drain under which a host is rolled.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Drain {
    /// The host's generation while it is drained.
    pub(super) generation: Generation,
    /// Whether the roll requested the drain, and therefore ends it.
    pub(super) is_owned: bool,
}

/// What a host does next. Each step is written before it has any effect, and can be repeated.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(tag = "step", rename_all = "snake_case")]
pub(super) enum Step {
    Start,
    Drain { drain: Drain },
    RunCommand { drain: Drain },
    AwaitReturn { drain: Drain, previous_incarnation: Incarnation },
    Undrain { drain: Drain },
    Done,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RollState {
    version: u32,
    cluster: ClusterId,
    command: Vec<String>,
    pub(super) hosts: BTreeMap<HostId, Step>,
    #[serde(skip)]
    path: PathBuf,
}

impl RollState {
    /// Reads the unfinished roll at `path`, or else starts one over `hosts`.
    pub(super) fn open(
        path: &Path,
        cluster: ClusterId,
        command: &[String],
        hosts: Vec<HostId>,
    ) -> anyhow::Result<Self> {
        let describe_file = || format!("cannot continue the roll in {}", path.display());
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let hosts = hosts.into_iter().map(|id| (id, Step::Start)).collect();
                let (command, path) = (command.to_vec(), path.to_owned());
                return Ok(Self { version: FORMAT_VERSION, cluster, command, hosts, path });
            }
            result => result.with_context(describe_file)?,
        };
        let state: Self = serde_json::from_slice(&bytes).with_context(describe_file)?;
        state.check_identity(&cluster, command).with_context(describe_file)?;
        Ok(Self { path: path.to_owned(), ..state })
    }

    fn check_identity(&self, cluster: &ClusterId, command: &[String]) -> anyhow::Result<()> {
        ensure!(self.version == FORMAT_VERSION, "its version {} is unknown", self.version);
        ensure!(self.cluster == *cluster, "it belongs to cluster {}", self.cluster);
        ensure!(
            self.command == command,
            "its command is {:?}; repeat that command, edit it in the file, or use another --state-file",
            self.command
        );
        Ok(())
    }

    pub(super) fn set_step(&mut self, host: &HostId, step: Step) -> anyhow::Result<()> {
        self.hosts.insert(host.clone(), step);
        replace_file_durably(&self.path, &serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
