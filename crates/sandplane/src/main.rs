//! The `sandplane` command: argument parsing and wiring. `docs/configuration.md` is its manual.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "this crate never runs under the simulator"
)]

mod arguments;
mod commands;
mod credential_arguments;
mod credentials;
mod logging;
mod network_arguments;
mod node;
mod output;
mod proof_file;
mod release_arguments;
mod settings;
mod signals;
mod store_access;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sandplane_client::{ClientError, Outcome};

use crate::commands::{
    batch, cell, coordinator, demo, dev, e2b, fleet, host, router, session, snapshot, store,
    template, tenant, token,
};
#[cfg(feature = "tools")]
use crate::commands::{bench, chaos, check, load, sim};
use crate::logging::LogArguments;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exit code of a request that may have been applied. 1 is any other failure, and 2 a usage error.
const EXIT_OUTCOME_UNKNOWN: u8 = 3;

/// The cause of a failure that follows an applied request, and so must not exit as a refusal.
#[derive(Debug, thiserror::Error)]
#[error("the request was applied")]
struct RequestApplied;

/// The cause of a failure after which a request to a guest may have been applied.
#[derive(Debug, thiserror::Error)]
#[error("the outcome is unknown")]
struct OutcomeUnknown;

/// A command in a guest has ended with this exit code, which becomes this program's.
#[derive(Debug, thiserror::Error)]
#[error("the command exited with {0}")]
struct CommandFailed(u8);

/// Long-lived sandboxes that are evicted when idle and resume on any host.
#[derive(Parser)]
#[command(name = "sandplane", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// TOML file with settings; flags and the environment override it [env: SANDPLANE_CONFIG]
    #[arg(long, global = true, value_name = "FILE", help_heading = "Global options")]
    config: Option<PathBuf>,
    /// Take no settings from SANDPLANE_* environment variables
    #[arg(long, global = true, help_heading = "Global options")]
    ignore_environment: bool,
    #[command(flatten)]
    log: LogArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Evict sandboxes and resume them on other hosts, on a temporary cluster
    Demo(demo::DemoArguments),
    /// Run a local cluster until SIGINT or SIGTERM
    Dev(dev::DevArguments),
    /// Create, fork, inspect, evict and resume sessions, and read and write their guests
    Session(session::SessionArguments),
    /// Create, evict and delete many sessions at once
    Batch(batch::BatchArguments),
    /// Create, list and delete named snapshots, from which sessions can start
    Snapshot(snapshot::SnapshotArguments),
    /// Inspect and drain hosts, back up and verify the cluster, and throttle the local store
    Fleet(fleet::FleetArguments),
    /// Build, upload and list base images
    Template(template::TemplateArguments),
    /// Manage tenants, their API keys and their quotas, and show their usage
    Tenant(tenant::TenantArguments),
    /// Add and list the cells of a region
    Cell(cell::CellArguments),
    /// Generate tokens, and derive a host's tokens from the node tokens
    Token(token::TokenArguments),
    /// Simulate a cluster under faults, deterministically, and check its promises
    #[cfg(feature = "tools")]
    Sim(sim::SimArguments),
    /// Run a workload on a real cluster, verify every answer and report latencies
    #[cfg(feature = "tools")]
    Bench(bench::BenchArguments),
    /// Measure the coordinators with synthetic hosts
    #[cfg(feature = "tools")]
    Load(load::LoadArguments),
    /// Check a recorded history against the promises
    #[cfg(feature = "tools")]
    Check(check::CheckArguments),
    /// Inject faults into a local cluster under load, and check its promises
    #[cfg(feature = "tools")]
    Chaos(chaos::ChaosArguments),
    /// Run one coordinator replica
    Coordinator(coordinator::CoordinatorArguments),
    /// Run one host agent
    Host(host::HostArguments),
    /// Serve the API for all cells of a region
    Router(router::RouterArguments),
    /// Serve E2B's API for its SDKs, on top of a cluster
    E2b(e2b::E2bArguments),
    /// Run the local S3 service with throttled bandwidth
    Store(store::StoreArguments),
    /// Print the completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    if let Some(result) = commands::driver::run_vm_if_requested() {
        return result.map_or_else(|error| report_error(&error.into()), |()| ExitCode::SUCCESS);
    }
    let cli = settings::parse_arguments::<Cli>().unwrap_or_else(|error| error.exit());
    run_command(cli).unwrap_or_else(|error| report_error(&error))
}

fn run_command(cli: Cli) -> anyhow::Result<ExitCode> {
    let run = |future| run_async(&cli.log, future);
    match cli.command {
        Command::Demo(arguments) => run(Box::pin(demo::run_demo(arguments))),
        #[cfg(feature = "tools")]
        Command::Chaos(arguments) => run(Box::pin(chaos::run_chaos(arguments))),
        Command::Dev(arguments) => run(Box::pin(dev::run_dev(arguments, &cli.log))),
        Command::Snapshot(arguments) => run(Box::pin(snapshot::run_snapshot_command(arguments))),
        Command::Session(arguments) => run(Box::pin(session::run_session_command(arguments))),
        Command::Batch(arguments) => run(Box::pin(batch::run_batch_command(arguments))),
        Command::Fleet(arguments) => run(Box::pin(fleet::run_fleet_command(arguments))),
        Command::Template(arguments) => run(Box::pin(template::run_template_command(arguments))),
        Command::Tenant(arguments) => run(Box::pin(tenant::run_tenant_command(arguments))),
        Command::Coordinator(arguments) => {
            coordinator::configure_allocator();
            run(Box::pin(coordinator::run_coordinator(arguments)))
        }
        Command::Host(arguments) => run(Box::pin(host::run_host(arguments))),
        Command::Cell(arguments) => run(Box::pin(cell::run_cell_command(arguments))),
        Command::Router(arguments) => run(Box::pin(router::run_router(arguments))),
        Command::E2b(arguments) => run(Box::pin(e2b::run_adapter(arguments))),
        Command::Store(arguments) => run(Box::pin(store::run_store(arguments))),
        Command::Token(arguments) => {
            token::run_token_command(arguments).map(|()| ExitCode::SUCCESS)
        }
        #[cfg(feature = "tools")]
        Command::Sim(arguments) => sim::run_sim(&arguments),
        #[cfg(feature = "tools")]
        Command::Bench(arguments) => run(Box::pin(bench::run_bench(arguments))),
        #[cfg(feature = "tools")]
        Command::Load(arguments) => run(Box::pin(load::run_load(arguments))),
        #[cfg(feature = "tools")]
        Command::Check(arguments) => check::run_check(&arguments),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "sandplane", &mut script);
            output::write_stdout(&script).map(|()| ExitCode::SUCCESS)
        }
    }
}

/// Runs a command on the main thread of a tokio runtime, with logging to standard error.
fn run_async(
    log: &LogArguments,
    command: futures::future::LocalBoxFuture<'_, anyhow::Result<()>>,
) -> anyhow::Result<ExitCode> {
    log.install_subscriber();
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the open-file limit");
    }
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for blocking calls, which can stall.
    runtime.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}

fn report_error(error: &anyhow::Error) -> ExitCode {
    if error.is::<output::StdoutClosed>() {
        return ExitCode::SUCCESS;
    }
    if let Some(&CommandFailed(exit_code)) = error.downcast_ref() {
        return exit_code.into();
    }
    output::print_diagnostic(format_args!("error: {error:#}"));
    match error.downcast_ref::<ClientError>() {
        Some(ClientError { outcome: Outcome::Unknown, .. }) => EXIT_OUTCOME_UNKNOWN.into(),
        _ if error.is::<RequestApplied>() || error.is::<OutcomeUnknown>() => {
            EXIT_OUTCOME_UNKNOWN.into()
        }
        _ => ExitCode::FAILURE,
    }
}
