//! Adding cells to a region (R40).
//!
//! The cells record all progress, and each step accepts a repeat. So any process can continue after a crash
//! at any step, and several can run at once.

use futures::future::LocalBoxFuture;
use sandplane_client::{Client, ClientError, InvalidConfig};
use sandplane_lifecycle::CellNumber;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CellMember, CellStep};

use crate::replication::{copy_tags, copy_tenants, recover_tenants};

/// 4,096 ids of the greatest length fit into one request.
const IMPORT_CHUNK_LENGTH: usize = 4096;

type BoxedError = Box<dyn std::error::Error + Send + Sync>;

/// Copies the tagged builds that the second cluster lacks from the first, and registers them.
pub type CopyBuilds<'a> = dyn Fn(Client, Client) -> LocalBoxFuture<'a, Result<(), BoxedError>> + 'a;

/// An addition has stopped. A repeat continues it.
#[derive(Debug, thiserror::Error)]
pub enum AdditionError {
    /// A cell's URL is invalid.
    #[error(transparent)]
    Config(#[from] InvalidConfig),
    /// A request to the cluster at these URLs has failed.
    #[error("a request to {0} has failed")]
    Request(String, #[source] ClientError),
    /// The open cell at these URLs has refused the copy of a tenant. All other steps have succeeded.
    #[error("the tenants of {0} differ from those of cell 1")]
    Tenant(String, #[source] ClientError),
    /// The builds of the templates were not copied.
    #[error("cannot copy the templates")]
    Builds(#[source] BoxedError),
}

fn name_cluster(client: &Client) -> impl Fn(ClientError) -> AdditionError {
    |error| AdditionError::Request(client.get_urls().join(","), error)
}

async fn apply_step(
    client: &Client,
    step: CellStep,
) -> Result<sandplane_protocol::api::Cell, AdditionError> {
    client.apply_cell_step(&step).await.map_err(name_cluster(client))
}

/// One template's failure stops no other.
async fn copy_templates(
    source: &Client,
    target: &Client,
    copy_builds: &CopyBuilds<'_>,
) -> Result<(), AdditionError> {
    let build_result = copy_builds(source.clone(), target.clone()).await;
    let tag_result = copy_tags(source, target, |_| true).await;
    build_result.map_err(AdditionError::Builds).and(tag_result.map_err(name_cluster(target)))
}

/// Calls [`copy_tenants`]. The inner error is a refusal by an open cell, which stops no other step.
async fn synchronize_tenants(
    first: &Client,
    target: &Client,
) -> Result<Result<(), AdditionError>, AdditionError> {
    let Err(error) = copy_tenants(first, target).await else { return Ok(Ok(())) };
    if error.is_transient() || !target.get_cell().await.map_err(name_cluster(target))?.is_open {
        return Err(name_cluster(target)(error));
    }
    Ok(Err(AdditionError::Tenant(target.get_urls().join(","), error)))
}

/// Adds the clusters of `new_cells` to the region of `entry`, which is a router, a cell, or a cluster that becomes
/// the first cell. Of one that is a cell already, it replaces the URLs.
pub async fn add_cells(
    entry: &Client,
    new_cells: &[Client],
    copy_builds: &CopyBuilds<'_>,
) -> Result<(), AdditionError> {
    let entry_cell = entry.get_cell().await.map_err(name_cluster(entry))?;
    let mut members = Vec::new();
    for client in new_cells {
        let cluster = client.get_cell().await.map_err(name_cluster(client))?.cluster;
        members.push((client, CellMember { cluster, urls: client.get_urls().to_vec() }));
    }
    let known_members = &entry_cell.region.members;
    let founder =
        CellMember { cluster: entry_cell.cluster.clone(), urls: entry.get_urls().to_vec() };
    let first_member = known_members.first().unwrap_or(&founder);
    let relocated_first = members
        .iter()
        .map(|(_, member)| member)
        .find(|member| member.cluster == first_member.cluster);
    let first_member = relocated_first.unwrap_or(first_member).clone();
    let first = entry.with_member(&first_member)?;
    let region = apply_step(&first, CellStep::AddMember(first_member.clone())).await?.region;
    let (existing, added): (Vec<_>, Vec<_>) = (members.into_iter()).partition(|(_, member)| {
        region.members.iter().any(|known| known.cluster == member.cluster)
    });
    for (_, member) in existing {
        apply_step(&first, CellStep::AddMember(member)).await?;
    }
    // This also shows that all cells answer, before any id is without an owner.
    synchronize_from(&first, copy_builds).await?;
    for (client, member) in added {
        apply_step(client, CellStep::Reserve(first_member.cluster.clone())).await?;
        copy_tenants(&first, client).await.map_err(name_cluster(client))?;
        copy_templates(&first, client, copy_builds).await?;
        apply_step(&first, CellStep::AddMember(member)).await?;
        synchronize_from(&first, copy_builds).await?;
    }
    Ok(())
}

/// Gives every cell of the region of `entry` the first one's members, tenants, keys and templates, and finishes
/// their imports. A cluster that is no cell needs nothing.
pub async fn synchronize_cells(
    entry: &Client,
    copy_builds: &CopyBuilds<'_>,
) -> Result<(), AdditionError> {
    match entry.get_cell().await.map_err(name_cluster(entry))?.region.members.first() {
        Some(first) => synchronize_from(&entry.with_member(first)?, copy_builds).await,
        None => Ok(()),
    }
}

async fn synchronize_from(
    first: &Client,
    copy_builds: &CopyBuilds<'_>,
) -> Result<(), AdditionError> {
    let cell = first.get_cell().await.map_err(name_cluster(first))?;
    let mut members = cell.region.clone();
    // After an import, the other cells know of the changes since the backup.
    for member in cell.region.members.iter().filter(|_| !cell.is_open).skip(1) {
        let client = first.with_member(member)?;
        let other = client.get_cell().await.map_err(name_cluster(&client))?;
        recover_tenants(first, &client, &other).await.map_err(name_cluster(first))?;
        if other.is_open {
            copy_templates(&client, first, copy_builds).await?;
        }
        if other.region.members.len() > members.members.len() {
            members = other.region;
        }
    }
    recover_ids(first, &members.members).await?;
    // Unlike a read, this returns only archived members.
    let region = apply_step(first, CellStep::SetRegion(members)).await?.region;
    let clients = region.members.iter().map(|member| first.with_member(member));
    let clients: Vec<_> = clients.collect::<Result<_, _>>()?;
    let (mut template_result, mut tenant_result) = (Ok(()), Ok(()));
    for ((number, _), client) in region.list_cells().zip(&clients).skip(1) {
        // A new or imported cell accepts keys once it has the region.
        tenant_result = tenant_result.and(synchronize_tenants(first, client).await?);
        let cell = apply_step(client, CellStep::SetRegion(region.clone())).await?;
        let result = copy_templates(first, client, copy_builds).await;
        if result.is_err() && !cell.is_open {
            return result;
        }
        template_result = template_result.and(result);
        for source in cell.pending_imports {
            import_ids((source, &clients[usize::from(source.0) - 1]), (number, client)).await?;
        }
    }
    // The first cell may have learned of a revocation from a later cell than these.
    for client in clients.iter().skip(1).rev().skip(1) {
        tenant_result = tenant_result.and(synchronize_tenants(first, client).await?);
    }
    template_result.and(tenant_result)
}

/// Gives each cell that is not open the ids that later cells have left to it. An import can lose their sessions,
/// and no cell would create them again.
async fn recover_ids(first: &Client, members: &[CellMember]) -> Result<(), AdditionError> {
    let clients = members.iter().map(|member| first.with_member(member));
    let clients: Vec<_> = clients.collect::<Result<_, _>>()?;
    for (index, client) in clients.iter().enumerate().take(clients.len().saturating_sub(1)) {
        let cell = client.get_cell().await.map_err(name_cluster(client))?;
        let Some(number) = cell.number.filter(|_| !cell.is_open) else { continue };
        for later_cell in &clients[index + 1..] {
            match copy_ids(later_cell, (number, client)).await {
                // That cell does not know its number yet, or one of the two predates rules version 6.
                Err(AdditionError::Request(_, error))
                    if error.code() == Some(ErrorCode::InvalidState) => {}
                result => result?,
            }
        }
    }
    Ok(())
}

async fn import_ids(
    (source_number, source): (CellNumber, &Client),
    (target_number, target): (CellNumber, &Client),
) -> Result<(), AdditionError> {
    copy_ids(source, (target_number, target)).await?;
    apply_step(target, CellStep::FinishImport(source_number)).await.map(drop)
}

async fn copy_ids(
    source: &Client,
    (target_number, target): (CellNumber, &Client),
) -> Result<(), AdditionError> {
    for (holder, ids) in source.export_ids(target_number).await.map_err(name_cluster(source))?.ids {
        for chunk in Vec::from_iter(ids).chunks(IMPORT_CHUNK_LENGTH) {
            apply_step(target, CellStep::ImportIds { holder, ids: chunk.to_vec() }).await?;
        }
    }
    Ok(())
}
