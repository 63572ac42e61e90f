//! The release as which a node runs.

use anyhow::ensure;
use sandplane_lifecycle::RulesVersion;

#[derive(clap::Args)]
pub(crate) struct ReleaseArguments {
    /// Announce the rules of the next release. Only test builds accept it, for rolling upgrades
    #[arg(long, env = "SANDPLANE_SIMULATE_NEXT_RELEASE", hide = true)]
    simulate_next_release: bool,
}

impl ReleaseArguments {
    pub(crate) fn get_supported_rules(&self) -> anyhow::Result<RulesVersion> {
        if !self.simulate_next_release {
            return Ok(RulesVersion::LATEST);
        }
        // After the switch, no release could open the cluster's data.
        ensure!(
            !sandplane_sim::PLANTED_BUGS.is_empty(),
            "--simulate-next-release needs a test build"
        );
        Ok(RulesVersion::Successor)
    }
}
