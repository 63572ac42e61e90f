//! `sandplane load`.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use sandplane_client::{InvalidConfig, parse_base_url};
use sandplane_lifecycle::{PriorityClass, TemplateName};
use sandplane_load::{FleetConfig, Phase, PhaseConfig, SyntheticFleet, run_phase};

use crate::arguments::{ConnectionArguments, NODE_TOKEN, parse_duration, parse_positive_duration};
use crate::network_arguments::ServerArguments;
use crate::node::NodeProcess;
use crate::output::OutputFormat;

const MAX_HOST_COUNT: i64 = 100_000;
const MAX_TENANT_COUNT: i64 = 10_000;
const MAX_CLIENT_COUNT: i64 = 65_536;

#[derive(Args)]
#[command(after_help = "The cluster must have no real host. docs/configuration.md has an example.")]
pub(crate) struct LoadArguments {
    #[command(subcommand)]
    command: LoadCommand,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
enum LoadCommand {
    /// Run synthetic hosts, which carry out every assignment at once, until SIGINT or SIGTERM
    Hosts(HostArguments),
    /// Create the sessions, and evict the idle ones
    Populate {
        /// The sessions' base image
        #[arg(long, value_name = "NAME")]
        template: Option<TemplateName>,
        #[command(flatten)]
        phase: PhaseArguments,
    },
    /// Commit one epoch-checked command for each request, without involving a host
    Commit(PhaseArguments),
    /// Resume and evict idle sessions as fast as possible
    Cycle(PhaseArguments),
    /// Create and delete new sessions in batches, as fast as possible
    Churn {
        /// Number of sessions in each client's batch
        #[arg(long, value_name = "N", default_value = "100")]
        batch_length: NonZeroUsize,
        /// The sessions' class
        #[arg(long, value_name = "CLASS", default_value = "interactive", value_parser = super::tenant::parse_priority)]
        priority: PriorityClass,
        #[command(flatten)]
        phase: PhaseArguments,
    },
    /// Resume one idle session from all clients at once, repeatedly
    Contend(PhaseArguments),
    /// Offer resumes at a fixed rate without retries, at most --clients at once, and count the 429s
    Overload {
        /// Resumes per second
        #[arg(long, value_name = "N")]
        resume_rate: u32,
        #[command(flatten)]
        phase: PhaseArguments,
    },
    /// Resume idle sessions at a fixed rate, and evict active ones after a third of --duration
    Wave {
        /// Resumes per second
        #[arg(long, value_name = "N", default_value_t = 70)]
        resume_rate: u32,
        /// Number of evictions
        #[arg(long, value_name = "N", default_value_t = 6000)]
        evictions: u32,
        /// The time over which the evictions are spread
        #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
        spread: Duration,
        /// Evict by idle timeouts instead of requests, and take this long beforehand to set them
        #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
        idle_after: Option<Duration>,
        #[command(flatten)]
        phase: PhaseArguments,
    },
}

#[derive(Args)]
struct HostArguments {
    /// Number of hosts
    #[arg(long, value_name = "N", default_value_t = 800,
        value_parser = clap::value_parser!(u32).range(1..=MAX_HOST_COUNT))]
    hosts: u32,
    /// Number of the first host; processes need disjoint ranges
    #[arg(long, value_name = "N", default_value_t = 0)]
    first_host: u32,
    /// Maximum number of VMs on each host
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    max_vms: u32,
    /// Address to listen on
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Base URL at which the coordinators reach this process [default: from --listen]
    #[arg(long, value_name = "URL", value_parser = parse_base_url)]
    advertise_url: Option<String>,
    /// File with the coordinators' node token; or set SANDPLANE_NODE_TOKEN
    #[arg(long, env = "SANDPLANE_NODE_TOKEN_FILE", value_name = "FILE")]
    node_token_file: Option<PathBuf>,
    #[command(flatten)]
    server: ServerArguments,
}

#[derive(Args)]
struct PhaseArguments {
    /// Number of active sessions in the population
    #[arg(long, value_name = "N", default_value_t = 40_000)]
    active: u32,
    /// Number of idle sessions in the population
    #[arg(long, value_name = "N", default_value_t = 160_000)]
    idle: u32,
    /// Number of the population; processes need different ones
    #[arg(long, value_name = "N", default_value_t = 0)]
    shard: u32,
    /// Number of tenants in the population, with keys and uneven sizes; 0 for the default tenant
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=MAX_TENANT_COUNT))]
    tenants: u32,
    /// Comma-separated base URLs of one cell's coordinators; repeat it for each cell if --coordinators names routers
    #[arg(long, value_name = "URLS", value_parser = parse_cell_urls)]
    cell_coordinators: Vec<CellUrls>,
    /// Number of concurrent clients
    #[arg(long, value_name = "N", default_value_t = 256,
        value_parser = clap::value_parser!(u32).range(1..=MAX_CLIENT_COUNT))]
    clients: u32,
    /// Length of the measurement, except for populate
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_positive_duration)]
    duration: Duration,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(Clone)]
struct CellUrls(Vec<String>);

fn parse_cell_urls(text: &str) -> Result<CellUrls, InvalidConfig> {
    text.split(',').map(parse_base_url).collect::<Result<_, _>>().map(CellUrls)
}

pub(crate) async fn run_load(arguments: LoadArguments) -> anyhow::Result<()> {
    let connection = &arguments.connection;
    let (phase, arguments) = match arguments.command {
        LoadCommand::Hosts(arguments) => return run_hosts(connection, arguments).await,
        LoadCommand::Populate { template, phase } => (Phase::Populate { template }, phase),
        LoadCommand::Commit(phase) => (Phase::Commit, phase),
        LoadCommand::Cycle(phase) => (Phase::Cycle, phase),
        LoadCommand::Churn { batch_length, priority, phase } => {
            (Phase::Churn { batch_length: batch_length.get(), priority }, phase)
        }
        LoadCommand::Contend(phase) => (Phase::Contend, phase),
        LoadCommand::Overload { resume_rate, phase } => (Phase::Overload { resume_rate }, phase),
        LoadCommand::Wave { resume_rate, evictions, spread, idle_after, phase } => (
            Phase::Wave {
                resume_rate,
                eviction_count: evictions,
                eviction_spread: spread,
                idle_preparation_time: idle_after,
            },
            phase,
        ),
    };
    let config = PhaseConfig {
        client: connection.create_client_config()?,
        cell_urls: arguments.cell_coordinators.into_iter().map(|cell| cell.0).collect(),
        tenant_count: arguments.tenants,
        shard: arguments.shard,
        active_count: arguments.active,
        idle_count: arguments.idle,
        client_count: NonZeroU32::try_from(arguments.clients)?,
        duration: arguments.duration,
    };
    connection.transport.check_urls("--cell-coordinators", &config.cell_urls.concat())?;
    let runtime = connection.create_runtime(&config.client)?;
    let report = run_phase(&runtime, config, &phase).await?;
    // A closed standard output exits with 0, so the failures come first.
    let printed = arguments.format.print_result(&report, &report);
    let failure_count: u64 = report.operations.values().map(|it| it.failure_count).sum();
    ensure!(failure_count == 0, "{failure_count} operations failed");
    printed
}

async fn run_hosts(
    connection: &ConnectionArguments,
    arguments: HostArguments,
) -> anyhow::Result<()> {
    let HostArguments { hosts, first_host, max_vms, listen, advertise_url, .. } = arguments;
    ensure!(
        advertise_url.is_some() || !listen.ip().is_unspecified(),
        "--advertise-url is required with --listen {listen}"
    );
    let end = first_host.checked_add(hosts).context("--first-host plus --hosts exceeds 2^32")?;
    let process = NodeProcess::bind(listen, &arguments.server, &connection.transport)?;
    let config = FleetConfig {
        client: connection.create_client_config()?,
        node_token: NODE_TOKEN.read_token(arguments.node_token_file.as_deref())?,
        url: advertise_url.unwrap_or(process.get_url()?),
        host_numbers: first_host..end,
        max_vms,
    };
    connection.transport.check_urls("--coordinators", &config.client.coordinator_urls)?;
    let fleet = SyntheticFleet::connect(process.get_runtime(), config).await?;
    process.serve_router(fleet.router(), async { fleet.run_hosts().await.into() }, async {}).await
}
