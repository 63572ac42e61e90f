//! `sandplane fleet roll`: drains hosts a few at a time, and runs a command for each.

mod lock;
mod state;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use sandplane_client::Client;
use sandplane_lifecycle::{CallId, Generation, HostId, HostState, Zone};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::Host;
use sandplane_runtime_tokio::create_runtime;
use serde_json::json;

use self::lock::RollLock;
use self::state::{Drain, RollState, Step};
use super::backup::remove_file_durably;
use crate::arguments::{format_duration, parse_duration};
use crate::output::{OutputFormat, create_progress_bar, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);
const FOREIGN_DRAIN_MESSAGE: &str = "another client drained or undrained the host; to start it anew, \
    set its step to \"start\" in the state file, and undrain it if it should return to service";

#[derive(Args)]
pub(super) struct RollArguments {
    /// The hosts to roll [default: all]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    only: Vec<HostId>,
    /// Number of hosts that are out of service at once, all in one zone
    #[arg(long, value_name = "N", default_value = "1")]
    batch_size: NonZeroUsize,
    /// Records the progress, so that the same command continues an interrupted roll
    #[arg(long, value_name = "FILE", default_value = "sandplane-roll.json")]
    state_file: PathBuf,
    /// Limit of each wait, for a drain or for a host's return
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration)]
    step_timeout: Duration,
    /// Do not wait for a restart of the host agent after the command
    #[arg(long)]
    no_restart: bool,
    /// The command keeps each host's data directory, so wait only until the host has no VM, and not for the
    /// scrub of its pins
    #[arg(long)]
    keep_disks: bool,
    /// The program and its arguments. The environment variable ROLL_HOST names the host
    #[arg(last = true, required = true, value_name = "COMMAND")]
    program: Vec<String>,
}

struct Roll<'a> {
    client: &'a Client,
    arguments: &'a RollArguments,
    state: RefCell<RollState>,
    lock: RollLock,
    progress: ProgressBar,
}

pub(super) async fn roll_fleet(
    client: &Client,
    arguments: &RollArguments,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let zones: BTreeMap<_, _> =
        client.list_hosts().await?.into_iter().map(|host| (host.id, host.zone)).collect();
    let mut hosts: Vec<_> = zones.keys().cloned().collect();
    if let Some(unknown) = arguments.only.iter().find(|id| !hosts.contains(id)) {
        bail!("host {unknown} does not exist; see `sandplane fleet hosts`");
    }
    hosts.retain(|id| arguments.only.is_empty() || arguments.only.contains(id));
    ensure!(!hosts.is_empty(), "the cluster has no host");
    let cluster = client.get_cluster().await?.id;
    let lock = RollLock::acquire(&arguments.state_file)?;
    let only = arguments.only.iter().cloned().collect();
    let state = RollState::open(&arguments.state_file, cluster, &arguments.program, only, hosts)?;

    let zone_steps = group_steps_by_zone(&state, &zones);
    let host_count = state.count_remaining_hosts();
    let progress = create_progress_bar(host_count as u64, "{pos}/{len} hosts");
    let roll = Roll { client, arguments, state: state.into(), lock, progress };
    let failure_count = Cell::new(0);
    for steps in zone_steps {
        stream::iter(steps)
            .for_each_concurrent(arguments.batch_size.get(), async |(id, step)| {
                if failure_count.get() == 0
                    && let Err(error) = roll.roll_host(&id, step).await
                {
                    roll.report(&id, &format!("{error:#}"));
                    failure_count.set(failure_count.get() + 1);
                }
            })
            .await;
    }
    roll.progress.finish_and_clear();
    let path = &arguments.state_file;
    if failure_count.get() > 0 {
        // No step may have written the file yet.
        roll.state.borrow().write_file()?;
        bail!(
            "the roll stopped, and the failed hosts are left as they are; fix the cause and repeat \
             the command to continue from {}",
            path.display()
        );
    }
    remove_file_durably(path)
        .with_context(|| format!("cannot remove {}", path.display()))
        .context(crate::RequestApplied)?;
    format
        .print_result(&json!({"host_count": host_count}), format!("rolled {host_count} hosts"))
        .context(crate::RequestApplied)
}

/// Returns the unfinished hosts of each zone, in the order of the roll. A zone's loss during the roll
/// then leaves at least one of three zones complete.
fn group_steps_by_zone(
    state: &RollState,
    zones: &BTreeMap<HostId, Option<Zone>>,
) -> Vec<Vec<(HostId, Step)>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (id, step) in state.hosts.iter().filter(|(_, step)| !matches!(step, Step::Done)) {
        groups.entry(zones.get(id)).or_default().push((id.clone(), *step));
    }
    // Hosts that are already out of service go first, so that they count toward the batch.
    let is_in_service = |(_, step): &(HostId, Step)| matches!(step, Step::Start);
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.iter_mut().for_each(|steps| steps.sort_by_key(is_in_service));
    groups.sort_by_key(|steps| is_in_service(&steps[0]));
    groups
}

impl Roll<'_> {
    /// Returns whether the command can run for `host` without a loss.
    fn is_drained(&self, host: &Host) -> bool {
        host.state == HostState::Drained || (self.arguments.keep_disks && host.is_safe_to_reboot)
    }

    async fn roll_host(&self, id: &HostId, mut step: Step) -> anyhow::Result<()> {
        while !matches!(step, Step::Done) {
            step = self.run_step(id, step).await?;
            self.state.borrow_mut().set_step(id, step)?;
        }
        self.progress.inc(1);
        Ok(())
    }

    /// Returns the next step.
    async fn run_step(&self, id: &HostId, step: Step) -> anyhow::Result<Step> {
        Ok(match step {
            Step::Start => {
                let Host { state, generation, is_shutdown_drain, .. } =
                    self.client.get_host(id).await?;
                let is_owned = match state {
                    HostState::Ready => true,
                    HostState::Draining | HostState::Drained => is_shutdown_drain,
                    _ => bail!("the host is {state}; wait for it, or skip it in the state file"),
                };
                let request_id = Some(CallId(create_runtime().random_u64()));
                Step::Drain { drain: Drain { generation: generation.next(), is_owned, request_id } }
            }
            Step::Drain { drain } => {
                self.report(id, "draining");
                self.request_drain(id, drain).await?;
                self.wait_for_host(id, drain, "the drain", |host| self.is_drained(host)).await?;
                Step::RunCommand { drain }
            }
            Step::RunCommand { drain } => {
                // An interrupted command may have left the host down.
                let is_empty = |host: &Host| {
                    (host.state != HostState::Draining || self.is_drained(host))
                        && host.vm_count + host.unconfirmed_vm_count == 0
                };
                let host = self.wait_for_host(id, drain, "the drain", is_empty).await?;
                self.report(id, "running the command");
                self.run_command(id).await?;
                Step::AwaitReturn { drain, previous_incarnation: host.incarnation }
            }
            Step::AwaitReturn { drain, previous_incarnation } => {
                self.report(id, "waiting for its agent");
                let has_returned = |host: &Host| {
                    self.is_drained(host)
                        && (self.arguments.no_restart || host.incarnation > previous_incarnation)
                };
                self.wait_for_host(id, drain, "the agent's restart", has_returned).await?;
                self.wait_for_verification(id, drain).await?;
                Step::Undrain { drain }
            }
            Step::Undrain { drain } => {
                // A stale generation means that this undrain, or another client's setting, holds.
                if drain.is_owned
                    && let Err(error) = self.client.undrain_host(id, drain.generation).await
                    && error.code() != Some(ErrorCode::StaleEpoch)
                {
                    return Err(error.into());
                }
                self.report(id, "done");
                Step::Done
            }
            Step::Done => Step::Done,
        })
    }

    /// Waits until the host has shown that it can be reached and can save sessions, because the same
    /// command would break each further host. `healthy` is no evidence: a new agent starts with it.
    async fn wait_for_verification(&self, id: &HostId, drain: Drain) -> anyhow::Result<()> {
        let mut last_problem = None;
        let polling = async {
            loop {
                let problem = self.client.verify_host(id).await?.problem;
                let host @ Host { state, health, .. } = &self.get_host_under(id, drain).await?;
                let problem = match problem {
                    Some(problem) => problem,
                    None if !self.is_drained(host) => format!("the host is {state}"),
                    None if health.is_store_fault() => format!("the host reports {health}"),
                    None => return Ok(()),
                };
                if last_problem.as_ref() != Some(&problem) {
                    self.report(id, &format!("waiting, because {problem}"));
                }
                last_problem = Some(problem);
                tokio::time::sleep(VERIFICATION_INTERVAL).await;
            }
        };
        self.limit_step("the test of the host's URL and store access", polling).await
    }

    /// Drains the host, also if it is drained already: the new generation voids the undrain of any
    /// other roll that has it.
    async fn request_drain(&self, id: &HostId, drain: Drain) -> anyhow::Result<()> {
        let generation = Generation(drain.generation.0.saturating_sub(1));
        let result = match drain.request_id {
            Some(request_id) => self.client.claim_drain(id, generation, request_id).await,
            None => self.client.drain_host(id, generation).await,
        };
        match result {
            Err(error) if error.code() == Some(ErrorCode::StaleEpoch) => {
                bail!(FOREIGN_DRAIN_MESSAGE)
            }
            result => Ok(result.map(drop)?),
        }
    }

    /// Returns the host, unless another client has ended `drain`.
    async fn get_host_under(&self, id: &HostId, drain: Drain) -> anyhow::Result<Host> {
        let host = self.client.get_host(id).await?;
        ensure!(host.generation == drain.generation, FOREIGN_DRAIN_MESSAGE);
        Ok(host)
    }

    async fn wait_for_host(
        &self,
        id: &HostId,
        drain: Drain,
        description: &str,
        condition: impl Fn(&Host) -> bool,
    ) -> anyhow::Result<Host> {
        let polling = async {
            loop {
                let host = self.get_host_under(id, drain).await?;
                if condition(&host) {
                    return Ok(host);
                }
                self.progress.set_message(format!("{id}: {}, {} VMs", host.state, host.vm_count));
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        self.limit_step(description, polling).await
    }

    async fn limit_step<T>(
        &self,
        description: &str,
        step: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let timeout = self.arguments.step_timeout;
        tokio::time::timeout(timeout, step)
            .await
            .with_context(|| format!("{description} took over {}", format_duration(timeout)))?
    }

    async fn run_command(&self, id: &HostId) -> anyhow::Result<()> {
        let (program, arguments) = self.arguments.program.split_first().context("no command")?;
        let lock = self.lock.lock_for_command()?;
        let mut command = tokio::process::Command::new(program);
        lock.share_with(&mut command)?;
        let status = command
            .args(arguments)
            .env("ROLL_HOST", id.as_str())
            .stdout(io::stderr())
            .status()
            .await
            .with_context(|| format!("cannot run {program}"))?;
        ensure!(status.success(), "the command ended with {status}");
        Ok(())
    }

    fn report(&self, id: &HostId, message: &str) {
        self.progress.suspend(|| print_diagnostic(format_args!("{id}: {message}")));
    }
}
