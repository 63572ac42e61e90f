//! `sandplane fleet`.

mod backup;
mod roll;
mod status;
mod store;
mod verify;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use sandplane_client::{Client, ClientError};
use sandplane_lifecycle::{Generation, HostId, HostState, Incarnation};
use sandplane_protocol::api::{Host, HostList};
use sandplane_runtime_tokio::create_runtime;
use sandplane_throttle::{Latency, StoreProfile};

use super::session::mark_outcome_unknown;
use super::uploads::show_uploads;
use crate::arguments::{
    Bandwidth, ConnectionArguments, ThrottleArguments, format_duration, parse_bandwidth,
    parse_duration,
};
use crate::output::{OutputFormat, create_progress_bar, format_optional, format_table};

#[derive(Args)]
pub(crate) struct FleetArguments {
    #[command(subcommand)]
    command: FleetCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
enum FleetCommand {
    /// Show sessions, hosts, zones, resumes, migrations, unsaved work and replicas
    ///
    /// Problems go to standard error, and the exit code is 1 if one is an error, such as a lost quorum,
    /// a silent host or a failing store. `--json` prints `GET /v1/overview`, and asks no host.
    Status,
    /// List all hosts
    Hosts,
    /// List the uploads in flight, oldest first
    Uploads {
        /// Only this host's [default: those of up to 64 hosts]
        #[arg(long)]
        host: Option<HostId>,
    },
    /// Migrate a host's busy VMs, evict the others, and place no more on it
    Drain {
        #[command(flatten)]
        target: Target,
        /// Wait until it has no VM, and its disk holds nothing that is needed
        #[arg(long)]
        wait: bool,
    },
    /// Let a host accept VMs again
    Undrain(Target),
    /// Drain hosts a few at a time, run a command for each, and wait for it to return
    Roll(roll::RollArguments),
    /// Attest that a silent host's machine is powered off, so that its sessions settle at once
    ConfirmLost {
        /// The host
        #[arg(required_unless_present = "zone", requires = "incarnation")]
        host: Option<HostId>,
        /// The incarnation that `fleet hosts` showed before the machine was powered off
        #[arg(long, value_name = "N", requires = "host")]
        incarnation: Option<u64>,
        /// Attest that all hosts of this zone are powered off
        #[arg(long, conflicts_with_all = ["host", "incarnation"])]
        zone: Option<sandplane_lifecycle::Zone>,
    },
    /// Take a lost host that is gone for good off the lists and alerts
    Remove {
        /// The host
        host: HostId,
    },
    /// Write the coordinators' state to a file, for `sandplane coordinator --restore`
    Backup {
        /// The file, which is replaced atomically
        file: PathBuf,
    },
    /// Move the cluster to another bucket: seal, copy, restart the replicas, open
    #[command(subcommand)]
    Store(store::StoreCommand),
    /// Check every byte of all saved snapshots and templates, and compare the hosts' VMs with the
    /// coordinators' table. Exits with 1 on a finding
    Verify(Box<verify::VerifyArguments>),
    /// Show or change the bandwidth and latency of the store of `sandplane dev`
    Throttle {
        /// Bytes per second of all uploads together, or `unlimited`
        #[arg(long, value_name = "SIZE", value_parser = parse_bandwidth)]
        upload_bandwidth: Option<Bandwidth>,
        /// Bytes per second of all downloads together, or `unlimited`
        #[arg(long, value_name = "SIZE", value_parser = parse_bandwidth)]
        download_bandwidth: Option<Bandwidth>,
        /// Bytes per second of each request, or `unlimited`
        #[arg(long, value_name = "SIZE", value_parser = parse_bandwidth)]
        connection_bandwidth: Option<Bandwidth>,
        /// Delay added to each request
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        latency: Option<Duration>,
    },
}

#[derive(Args)]
struct Target {
    /// The host
    host: HostId,
    /// Fail unless the host has this generation [default: its current generation]
    #[arg(long, value_name = "N")]
    generation: Option<u64>,
}

impl Target {
    async fn resolve_generation(&self, client: &Client) -> Result<Generation, ClientError> {
        match self.generation {
            Some(generation) => Ok(Generation(generation)),
            None => Ok(client.get_host(&self.host).await?.generation),
        }
    }
}

pub(crate) async fn run_fleet_command(arguments: FleetArguments) -> anyhow::Result<()> {
    let FleetArguments { command, format, connection } = arguments;
    let client = connection.create_client()?;
    let host = match command {
        FleetCommand::Status => return status::show_status(&client, format).await,
        FleetCommand::Roll(arguments) => {
            return roll::roll_fleet(&client, &arguments, format).await;
        }
        FleetCommand::Uploads { host } => return show_uploads(&client, host, format).await,
        FleetCommand::Hosts => {
            let list = HostList { hosts: client.list_hosts().await? };
            return format.print_result(&list, format_hosts(&list.hosts));
        }
        FleetCommand::Drain { target, wait } => {
            let generation = target.resolve_generation(&client).await?;
            let host = client.drain_host(&target.host, generation).await?;
            if wait { wait_for_drain(&client, &host).await? } else { host }
        }
        FleetCommand::Undrain(target) => {
            let generation = target.resolve_generation(&client).await?;
            client.undrain_host(&target.host, generation).await?
        }
        FleetCommand::ConfirmLost { zone: Some(zone), .. } => {
            let list = HostList { hosts: client.confirm_zone_lost(&zone).await? };
            return format
                .print_result(&list, format_hosts(&list.hosts))
                .context(crate::RequestApplied);
        }
        FleetCommand::ConfirmLost { host, incarnation, zone: None } => {
            let (host, incarnation) =
                host.zip(incarnation).expect("the parser requires both without a zone");
            client.confirm_host_lost(&host, Incarnation(incarnation)).await?
        }
        FleetCommand::Remove { host } => {
            client.remove_host(&host, client.get_host(&host).await?.incarnation).await?
        }
        FleetCommand::Backup { file } => return backup::write_backup(&client, &file, format).await,
        FleetCommand::Store(command) => {
            return store::run_store_command(&client, command, format).await;
        }
        FleetCommand::Verify(arguments) => {
            return verify::verify_fleet(&client, &connection, &arguments, format).await;
        }
        FleetCommand::Throttle {
            upload_bandwidth,
            download_bandwidth,
            connection_bandwidth,
            latency,
        } => {
            let changes = ThrottleArguments {
                store_upload_bandwidth: upload_bandwidth,
                store_download_bandwidth: download_bandwidth,
                store_connection_bandwidth: connection_bandwidth,
                store_latency: latency,
            };
            let profile = update_throttle(&connection, &changes).await?;
            return format
                .print_result(&profile, format_profile(&profile))
                .context(crate::RequestApplied);
        }
    };
    format
        .print_result(&host, format_hosts(std::slice::from_ref(&host)))
        .context(crate::RequestApplied)
}

async fn wait_for_drain(client: &Client, draining: &Host) -> anyhow::Result<Host> {
    let progress = create_progress_bar(draining.vm_count, "{pos}/{len} VMs saved");
    let has_ended = |host: &Host| {
        progress.set_position(draining.vm_count.saturating_sub(host.vm_count));
        matches!(host.state, HostState::Drained | HostState::Lost)
            || host.generation != draining.generation
    };
    let host = client
        .wait_for_host(&draining.id, has_ended)
        .await
        .map_err(mark_outcome_unknown)
        .context("the drain continues")?;
    if host.state != HostState::Drained {
        let Host { id, state, generation, .. } = host;
        let message =
            format!("the drain did not finish: host {id} is {state} at generation {generation}");
        return Err(anyhow::Error::new(crate::RequestApplied).context(message));
    }
    Ok(host)
}

async fn update_throttle(
    connection: &ConnectionArguments,
    changes: &ThrottleArguments,
) -> anyhow::Result<StoreProfile> {
    ensure!(
        connection.coordinators.is_empty(),
        "`fleet throttle` needs --cluster instead of --coordinators"
    );
    let admin = connection.read_description()?.create_store_admin(create_runtime())?;
    let previous = admin.get_profile().await?;
    let profile = changes.update_profile(previous.clone());
    if profile != previous {
        admin.set_profile(&profile).await?;
    }
    Ok(profile)
}

fn format_hosts(hosts: &[Host]) -> String {
    let rows = hosts.iter().map(|host| {
        let Host {
            id, state, health, vm_count, incarnation, earlier_incarnations, generation, ..
        } = host;
        let earlier: Vec<_> = earlier_incarnations.iter().map(ToString::to_string).collect();
        [
            id.to_string(),
            state.to_string(),
            health.to_string(),
            vm_count.to_string(),
            incarnation.to_string(),
            generation.to_string(),
            format_optional((!earlier.is_empty()).then(|| earlier.join(","))),
            format_optional(host.zone.as_ref()),
        ]
    });
    format_table(
        [
            "ID",
            "STATE",
            "HEALTH",
            "VMS",
            "INCARNATION",
            "GENERATION",
            "EARLIER INCARNATIONS",
            "ZONE",
        ],
        rows,
    )
}

fn format_profile(profile: &StoreProfile) -> String {
    let [upload, download, connection] =
        [profile.upload_bandwidth, profile.download_bandwidth, profile.connection_bandwidth].map(
            |limit| {
                limit.map_or("unlimited".to_owned(), |size| format!("{}/s", size.display().si()))
            },
        );
    let [get_latency, put_latency] =
        [profile.get_latency, profile.put_latency].map(|latency| match latency {
            Latency::Constant(delay) => format_duration(delay),
            Latency::LogNormal { p50, p99 } => {
                format!("p50 {}, p99 {}", format_duration(p50), format_duration(p99))
            }
        });
    let header = ["UPLOAD", "DOWNLOAD", "CONNECTION", "GET LATENCY", "PUT LATENCY"];
    format_table(header, [[upload, download, connection, get_latency, put_latency]])
}
