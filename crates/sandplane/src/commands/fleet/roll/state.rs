//! The file with which an interrupted roll continues.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use sandplane_lifecycle::{CallId, ClusterId, Generation, HostId, Incarnation};
use serde::{Deserialize, Serialize};

use crate::commands::fleet::backup::replace_file_durably;
use crate::output::print_diagnostic;

const FORMAT_VERSION: u32 = 1;

/// The drain under which a host is rolled.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Drain {
    /// The host's generation while it is drained.
    pub(super) generation: Generation,
    /// Whether the host was in service before, so that the roll ends the drain.
    pub(super) is_owned: bool,
    /// Identifies the roll's drain request. A file of 9804ebf has none.
    pub(super) request_id: Option<CallId>,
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
    /// The value of `--only`. A file of 9804ebf has none.
    only: Option<BTreeSet<HostId>>,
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
        only: BTreeSet<HostId>,
        hosts: Vec<HostId>,
    ) -> anyhow::Result<Self> {
        let describe_file = || format!("cannot continue the roll in {}", path.display());
        let state: Option<Self> = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => {
                let bytes = result.with_context(describe_file)?;
                Some(serde_json::from_slice(&bytes).with_context(describe_file)?)
            }
        };
        let path = path.to_owned();
        let Some(state) = state else {
            let hosts = hosts.into_iter().map(|id| (id, Step::Start)).collect();
            let (command, only) = (command.to_vec(), Some(only));
            return Ok(Self { version: FORMAT_VERSION, cluster, command, only, hosts, path });
        };
        state.check_identity(&cluster, command, &only).with_context(describe_file)?;
        print_diagnostic(format_args!(
            "continuing the roll in {}: {} of {} hosts are left",
            path.display(),
            state.count_remaining_hosts(),
            state.hosts.len()
        ));
        Ok(Self { path, ..state })
    }

    pub(super) fn count_remaining_hosts(&self) -> usize {
        self.hosts.values().filter(|step| !matches!(step, Step::Done)).count()
    }

    fn check_identity(
        &self,
        cluster: &ClusterId,
        command: &[String],
        only: &BTreeSet<HostId>,
    ) -> anyhow::Result<()> {
        ensure!(self.version == FORMAT_VERSION, "its version {} is unknown", self.version);
        ensure!(self.cluster == *cluster, "it belongs to cluster {}", self.cluster);
        ensure!(
            self.command == command,
            "its command is {:?}; repeat that command, edit it in the file, or use another --state-file",
            self.command
        );
        let has_same_hosts = match &self.only {
            Some(stored) => stored == only,
            None => only.is_empty() || self.hosts.keys().eq(only),
        };
        ensure!(
            has_same_hosts,
            "it was started with another --only, and has the hosts {}; repeat that command line, \
             or use another --state-file",
            self.hosts.keys().map(HostId::as_str).collect::<Vec<_>>().join(",")
        );
        Ok(())
    }

    pub(super) fn set_step(&mut self, host: &HostId, step: Step) -> anyhow::Result<()> {
        self.hosts.insert(host.clone(), step);
        self.write_file()
    }

    pub(super) fn write_file(&self) -> anyhow::Result<()> {
        replace_file_durably(&self.path, &serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
