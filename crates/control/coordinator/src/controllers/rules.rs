//! Switching to this release's rules once every node supports them (R28).

use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_lifecycle::{Command, Refusal, RulesVersion};
use sandplane_protocol::ApiError;
use sandplane_protocol::rpc::Rpc;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::handle::ClusterHandle;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks for the number of the latest rules version that a replica supports.
#[derive(Numbered)]
pub(crate) struct GetSupportedRules;

impl Rpc for GetSupportedRules {
    const PATH: &'static str = "/node/v5/supported-rules";
    type Reply = u32;
}

/// The reason for which the switch is not committed yet.
#[derive(Debug, PartialEq, thiserror::Error)]
enum SwitchError {
    #[error("replica {0} does not answer")]
    SilentReplica(u64),
    #[error("replica {0} runs an earlier release")]
    OutdatedReplica(u64),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Uncommitted(#[from] ApiError),
}

/// Returns once the cluster follows the latest rules that this replica supports.
pub(crate) async fn upgrade_rules(cluster: &ClusterHandle) {
    let (version, mut logged_error) = (cluster.config.supported_rules, None);
    while cluster.read(|state| state.rules_version()) < version {
        if cluster.is_leader()
            && let Err(error) = commit_switch(cluster, version).await
            && logged_error.as_ref() != Some(&error)
        {
            tracing::info!(reason = %error, "the upgrade of the rules is waiting");
            logged_error = Some(error);
        }
        cluster.runtime.sleep(POLL_INTERVAL).await;
    }
}

async fn commit_switch(cluster: &ClusterHandle, version: RulesVersion) -> Result<(), SwitchError> {
    // An earlier release cannot decode even a refused switch, so that would end the undo too.
    cluster.read_linearizable(|state| state.check_fleet_support(version)).await??;
    let (config, client) = (&cluster.config.replica, cluster.create_replica_client());
    for (&id, url) in config.peers.iter().filter(|(id, _)| **id != config.id) {
        match client.call(url, &GetSupportedRules, QUERY_TIMEOUT).await {
            Ok(supported_rules) if supported_rules >= version.to_number() => {}
            Ok(_) => return Err(SwitchError::OutdatedReplica(id)),
            Err(_) if is_bug_planted("r28_switch_ignores_silent_replica") => {}
            Err(_) => return Err(SwitchError::SilentReplica(id)),
        }
    }
    cluster.propose(Command::UpgradeRules(version)).await??;
    record_coverage("rules_upgraded");
    tracing::info!(version = version.to_number(), "rules are upgraded");
    Ok(())
}
