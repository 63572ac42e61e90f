//! `sandplane cell`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use futures::future::{LocalBoxFuture, join_all};
use futures::{FutureExt, TryFutureExt};
use sandplane_client::{Client, parse_base_url};
use sandplane_lifecycle::{CellNumber, ClusterId};
use sandplane_protocol::api::Template;
use sandplane_router::{AdditionError, add_cells, register_build_copy, synchronize_cells};
use sandplane_runtime_tokio::{S3Config, S3Store, create_runtime};
use sandplane_snapshot::{EngineConfig, SnapshotEngine};
use serde::Serialize;

use super::template::wait_for_cluster_marker;
use crate::arguments::{ConnectionArguments, S3Arguments};
use crate::output::{OutputFormat, format_table, print_diagnostic};

const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
pub(crate) struct CellArguments {
    #[command(subcommand)]
    command: CellCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
enum CellCommand {
    /// Add a cluster that has had no session to the region, or replace a cell's URLs; the cluster of
    /// --coordinators becomes cell 1 if it is no cell yet
    Add {
        /// Comma-separated base URLs of its coordinators, as routers reach them
        #[arg(required = true, value_name = "URLS", value_delimiter = ',', value_parser = parse_base_url)]
        urls: Vec<String>,
        #[command(
            flatten,
            next_help_heading = "Object store (with --coordinators, to copy templates)"
        )]
        s3: S3Arguments,
    },
    /// Finish an interrupted `cell add`, and copy cell 1's tenants, keys and templates to the others
    Sync {
        #[command(
            flatten,
            next_help_heading = "Object store (with --coordinators, to copy templates)"
        )]
        s3: S3Arguments,
    },
    /// List the cells. Exits with 1 unless all are ready
    List,
}

#[derive(Serialize)]
struct CellStatus {
    number: CellNumber,
    cluster: ClusterId,
    urls: Vec<String>,
    /// Null if it is ready.
    problem: Option<String>,
}

pub(crate) async fn run_cell_command(arguments: CellArguments) -> anyhow::Result<()> {
    let CellArguments { command, format, connection } = arguments;
    let client = connection.connect(connection.create_client_config()?)?;
    match &command {
        CellCommand::Add { urls, s3 } => {
            connection.transport.check_urls("URLS", urls)?;
            let read_s3_config = || connection.read_s3_config(s3);
            (add_local_cells(&client, &[client.with_urls(urls.clone())?], &read_s3_config).await)
                .context("the cell is not added completely; repeat the command to continue")?;
        }
        CellCommand::Sync { s3 } => {
            synchronize_cells(&client, &create_copier(&|| connection.read_s3_config(s3))).await?
        }
        CellCommand::List => {}
    }
    list_cells(&client, format).await
}

type ReadS3Config<'a> = &'a dyn Fn() -> anyhow::Result<S3Config>;
type CopyFuture<'a> = LocalBoxFuture<'a, Result<(), Box<dyn std::error::Error + Send + Sync>>>;

fn create_copier<'a>(
    read_s3_config: ReadS3Config<'a>,
) -> impl Fn(Client, Client) -> CopyFuture<'a> {
    move |source, target| {
        copy_builds(source, target, read_s3_config).map_err(Into::into).boxed_local()
    }
}

/// Calls [`add_cells`] for cells that share the bucket of `read_s3_config`.
pub(crate) async fn add_local_cells(
    entry: &Client,
    new_cells: &[Client],
    read_s3_config: ReadS3Config<'_>,
) -> anyhow::Result<()> {
    Ok(add_cells(entry, new_cells, &create_copier(read_s3_config)).await?)
}

/// Calls [`synchronize_cells`] likewise, after a build. A cell's refusal of a tenant is only a warning.
pub(crate) async fn distribute_builds(
    entry: &Client,
    read_s3_config: ReadS3Config<'_>,
) -> anyhow::Result<()> {
    match synchronize_cells(entry, &create_copier(read_s3_config)).await {
        Err(error @ AdditionError::Tenant(..)) => {
            print_diagnostic(format_args!("Warning: {:#}", anyhow::Error::new(error)));
            Ok(())
        }
        result => Ok(result?),
    }
}

async fn copy_builds(
    source: Client,
    target: Client,
    read_s3_config: ReadS3Config<'_>,
) -> anyhow::Result<()> {
    let (mut builds, copies) = (source.list_templates().await?, target.list_templates().await?);
    builds.retain(|build| {
        !build.tags.is_empty()
            && !copies
                .iter()
                .any(|copy| (&copy.name, copy.upload_id) == (&build.name, build.upload_id))
    });
    if builds.is_empty() {
        return Ok(());
    }
    let store = Arc::new(S3Store::new(read_s3_config()?)?);
    let open_engine = async |client: &Client| {
        let id = client.get_cluster().await?.id;
        let engine =
            SnapshotEngine::new(create_runtime(), store.clone(), id, EngineConfig::default());
        wait_for_cluster_marker(client, &engine)
            .await
            .context("the cells must share one bucket")?;
        anyhow::Ok(engine)
    };
    let (source_engine, target_engine) = (open_engine(&source).await?, open_engine(&target).await?);
    let copy_build = async |build: &Template| {
        print_diagnostic(format_args!(
            "Copying template {} to {}",
            build.name,
            target.get_urls()[0]
        ));
        let snapshot = build.to_snapshot().context("invalid manifest_hash")?;
        target_engine.copy_template_upload(&source_engine, &snapshot).await?;
        anyhow::Ok(register_build_copy(&target, build).await?)
    };
    // One template's failure stops no other.
    let mut result = Ok(());
    for build in &builds {
        let copy = copy_build(build).await.with_context(|| format!("template {}", build.name));
        result = result.and(copy);
    }
    result
}

async fn list_cells(client: &Client, format: OutputFormat) -> anyhow::Result<()> {
    let region = client.get_cell().await?.region;
    let find_problem = async |urls: Vec<String>, number: CellNumber| {
        let cell = tokio::time::timeout(STATUS_TIMEOUT, client.with_urls(urls)?.get_cell()).await;
        let cell = cell
            .ok()
            .with_context(|| format!("no quorum has answered within {STATUS_TIMEOUT:?}"))??;
        ensure!(
            cell.number == Some(number) && cell.region.version >= region.version && cell.is_open,
            "an addition or an import is unfinished; run `sandplane cell sync`"
        );
        Ok(())
    };
    let cells = join_all(region.list_cells().map(async |(number, member)| CellStatus {
        number,
        cluster: member.cluster.clone(),
        urls: member.urls.clone(),
        problem:
            find_problem(member.urls.clone(), number).await.err().map(|error| format!("{error:#}")),
    }))
    .await;
    let rows = cells.iter().map(|cell| {
        let state = cell.problem.clone().unwrap_or_else(|| "ready".to_owned());
        [cell.number.to_string(), cell.cluster.to_string(), cell.urls.join(","), state]
    });
    let table = format_table(["CELL", "CLUSTER", "COORDINATORS", "STATE"], rows);
    let printed = format.print_result(&serde_json::json!({ "cells": cells }), table);
    let problem_count = cells.iter().filter(|cell| cell.problem.is_some()).count();
    ensure!(problem_count == 0, "{problem_count} of {} cells are not ready", cells.len());
    printed
}
