//! Where the host's latest agents ran, in `DATA_DIR/agents.json`.
//!
//! A VM's own record is synced late and removed with the VM. This file is synced once for each agent,
//! so it can prove an exit after a power loss, and after a destroy that was never reported.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use sandplane_vm::AgentKey;
use serde::{Deserialize, Serialize};

use crate::directory::read_json;
use crate::identity::HostTag;
use crate::process::PidScope;

const FILE_NAME: &str = "agents.json";
const TEMPORARY_FILE_NAME: &str = "agents.json.tmp";
const MAX_RECORD_COUNT: usize = 64;

/// What an agent shares with its VMs. Two agents in equal scopes reach the same VM sockets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AgentScope {
    pub(crate) pids: PidScope,
    pub(crate) tag: HostTag,
    network_namespace: String,
}

impl AgentScope {
    pub(crate) fn read(data_dir: &Path) -> io::Result<Self> {
        Ok(Self {
            pids: PidScope::read()?,
            tag: HostTag::new(data_dir)?,
            network_namespace: fs::read_link("/proc/self/ns/net")?.display().to_string(),
        })
    }
}

fn read_records(data_dir: &Path) -> io::Result<Vec<(AgentKey, AgentScope)>> {
    read_json(&data_dir.join(FILE_NAME)).map(Option::unwrap_or_default)
}

/// Returns the scope of `agent`, unless its record is missing or damaged.
pub(crate) fn find_agent_scope(
    data_dir: &Path,
    agent: &AgentKey,
) -> io::Result<Option<AgentScope>> {
    Ok(read_records(data_dir)?.into_iter().rfind(|(key, _)| key == agent).map(|(_, scope)| scope))
}

/// Durably adds a record, and drops the oldest beyond [`MAX_RECORD_COUNT`].
pub(crate) fn append_agent(data_dir: &Path, agent: AgentKey, scope: AgentScope) -> io::Result<()> {
    let mut records = read_records(data_dir)?;
    records.push((agent, scope));
    let records = &records[records.len().saturating_sub(MAX_RECORD_COUNT)..];
    let temporary_path = data_dir.join(TEMPORARY_FILE_NAME);
    let mut file = File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec(records)?)?;
    file.sync_all()?;
    fs::rename(temporary_path, data_dir.join(FILE_NAME))?;
    File::open(data_dir)?.sync_all()
}
