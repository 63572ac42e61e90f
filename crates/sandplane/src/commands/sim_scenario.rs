//! What `sandplane sim --scenario` names: `swarm`, a built-in scenario file or the user's own.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use sandplane_local_cluster::read_text_file;
use sandplane_sim::fleet::{BUILT_IN_SCENARIOS, Scenario};
use sandplane_sim::swarm::Plan;
use sandplane_sim::{RunOptions, RunReport};
use sandplane_workload::file::MAX_FILE_BYTES;
use sysinfo::System;

pub(crate) enum SimScenario {
    Swarm,
    File { text: String, scenario: Box<Scenario>, time_limit: Option<Duration> },
}

impl SimScenario {
    /// A built-in name takes precedence over a file of that name.
    pub(crate) fn load(name: &str, time_limit: Option<Duration>) -> anyhow::Result<Self> {
        if name == "swarm" {
            ensure!(time_limit.is_none(), "--stop-after applies to scenario files, not to swarm");
            return Ok(Self::Swarm);
        }
        let text = match BUILT_IN_SCENARIOS.iter().find(|(built_in, _)| *built_in == name) {
            Some((_, text)) => (*text).to_owned(),
            None => {
                let names: Vec<_> = BUILT_IN_SCENARIOS.iter().map(|(name, _)| *name).collect();
                ensure!(
                    Path::new(name).exists(),
                    "unknown scenario {name:?}; expected a file, swarm, {}",
                    names.join(", ")
                );
                read_text_file(Path::new(name), MAX_FILE_BYTES)?
            }
        };
        let describe_error = || format!("invalid scenario {name}");
        let scenario: Box<Scenario> = Box::new(text.parse().with_context(describe_error)?);
        // A run with a time limit does not check settling.
        if time_limit.is_none() {
            scenario.check_endless_faults().with_context(describe_error)?;
        }
        Ok(Self::File { text, scenario, time_limit })
    }

    pub(crate) fn run(&self, seed: u64, options: &RunOptions) -> RunReport {
        match self {
            Self::Swarm => Plan::generate(seed).run(options),
            Self::File { scenario, time_limit, .. } => scenario.run(seed, options, *time_limit),
        }
    }

    /// Returns the number of cores, or of the runs that fit in the available memory if it is lower.
    pub(crate) fn choose_thread_count(&self) -> anyhow::Result<NonZeroUsize> {
        let core_count = std::thread::available_parallelism()?;
        let Self::File { scenario, .. } = self else { return Ok(core_count) };
        let mut system = System::new()?;
        system.refresh_memory();
        let group_bytes = system.cgroup_limits().map(|it| it.total_memory.saturating_sub(it.rss));
        let available_bytes = system.available_memory().min(group_bytes.unwrap_or(u64::MAX));
        let run_count = available_bytes / scenario.estimate_memory_bytes().max(1);
        Ok(core_count.min(NonZeroUsize::new(run_count as usize).unwrap_or(NonZeroUsize::MIN)))
    }
}
