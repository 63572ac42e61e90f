//! Copying tenants, keys and templates' tags from the first cell to another (R41).
//!
//! Each copy reads the target, then the source, and repeats that until it finds no difference. A write names the
//! target's generation from that read, so one that arrives after a later change is void. Deleted tenants and revoked
//! keys need no generation, because every cell records them for good.
//!
//! Only such a record deletes a tenant or revokes a key in another cell. What the source merely lacks is withdrawn.
//! A key that the source has suspended stays as it is. No key is copied from a cell whose bucket is unconfirmed after
//! an import, since that can be a former bucket, which lacks the key's revocation.

use std::collections::{BTreeMap, BTreeSet};

use sandplane_client::{Cause, Client, ClientError};
use sandplane_lifecycle::{
    Generation, KeyHash, LogIndex, ScopedName, TemplateName, TemplateTag, TenantName,
};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    ApiKey, Cell, CellStep, KeyList, Quotas, Removals, SetTenant, SetTenantClosed, Template,
    Tenant, TenantCatalog, UpdateTags, Withdrawal,
};
use sandplane_testpoint::is_bug_planted;

/// So many hashes fit into one request.
const REMOVAL_CHUNK_LENGTH: usize = 4096;
/// The answers to a write that another write has overtaken.
const RACE_CODES: [ErrorCode; 2] = [ErrorCode::StaleEpoch, ErrorCode::NotFound];
const MAX_PASS_COUNT: usize = 10;

fn create_error(message: impl std::fmt::Display) -> ClientError {
    Cause::Api(ErrorCode::Unavailable.with_message(message)).into()
}

/// Returns `None` for an error with one of `codes`.
pub(crate) fn ignore_codes<T>(
    result: Result<T, ClientError>,
    codes: &[ErrorCode],
) -> Result<Option<T>, ClientError> {
    match result {
        Err(error) if error.code().is_some_and(|code| codes.contains(&code)) => Ok(None),
        result => result.map(Some),
    }
}

async fn read_tenant(
    client: &Client,
    name: &TenantName,
) -> Result<(Option<Tenant>, KeyList), ClientError> {
    let tenant = ignore_codes(client.get_tenant(name).await, &[ErrorCode::NotFound])?;
    let keys = ignore_codes(client.list_keys(name).await, &[ErrorCode::NotFound])?;
    Ok((tenant, keys.unwrap_or_default()))
}

/// Tells whether the values that a pass has read from the source can lack a confirmed change.
#[derive(Default)]
struct SourceCheck {
    /// That of the source at the previous pass.
    counter_floor: Option<u64>,
    /// Whether the source's bucket was unconfirmed before the latest reads.
    was_store_unconfirmed: bool,
    /// Whether it was so after them.
    is_store_unconfirmed: bool,
}

impl SourceCheck {
    /// Returns whether `source` has been open ever since the previous call, and so throughout the reads between the
    /// two. Fails while it awaits the other cells' changes after a recovery.
    async fn confirm_reads(&mut self, source: &Client) -> Result<bool, ClientError> {
        let cell = source.get_cell().await?;
        if !cell.is_open {
            return Err(create_error("cell 1 has lost changes; run `sandplane cell sync`"));
        }
        self.was_store_unconfirmed =
            std::mem::replace(&mut self.is_store_unconfirmed, cell.is_store_unconfirmed);
        Ok(self.counter_floor.replace(cell.counter_floor) == Some(cell.counter_floor)
            || is_bug_planted("r41_copy_trusts_outdated_read"))
    }
}

/// Removes `keys` from tenant `name` in `target` at `generation`, or with `None` the tenant. Before rules version 6
/// only a revocation or a delete can do that.
async fn withdraw_from_tenant(
    target: &Client,
    name: &TenantName,
    generation: LogIndex,
    keys: Option<Vec<KeyHash>>,
) -> Result<(), ClientError> {
    let withdrawal = Withdrawal { keys, generation };
    let result = match target.send_withdrawal(name, &withdrawal).await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => match &withdrawal.keys {
            Some(hashes) => {
                for hash in hashes {
                    ignore_codes(target.revoke_key(name, hash).await, &RACE_CODES)?;
                }
                Ok(())
            }
            None => target.delete_tenant(name).await.map(drop),
        },
        result => result,
    };
    ignore_codes(result, &RACE_CODES).map(drop)
}

/// Adds `key` to `target`, or revokes it in `source` if its revocation has reached only `target`.
async fn copy_key(source: &Client, target: &Client, key: &ApiKey) -> Result<(), ClientError> {
    match target.add_key(&key.tenant, &key.hash, &key.settings).await {
        Err(error) if error.code() == Some(ErrorCode::AlreadyExists) => {
            let catalog = read_catalog(target).await?;
            let is_revoked = catalog.removals.keys.contains(&key.hash)
                || !(catalog.records_removals || catalog.keys.iter().any(|it| it.hash == key.hash));
            if is_revoked { source.revoke_key(&key.tenant, &key.hash).await } else { Ok(()) }
        }
        result => ignore_codes(result, &RACE_CODES).map(drop),
    }
}

/// Makes the copies of tenant `name` void that are in transit to `target`. A change that restores the previous value
/// would otherwise write nothing. If the generation is stale, another write has done that.
pub(crate) async fn fence_tenant(target: &Client, name: &TenantName) -> Result<(), ClientError> {
    if let Some(Tenant { is_closed, generation, .. }) =
        ignore_codes(target.get_tenant(name).await, &RACE_CODES)?
        && !is_bug_planted("r41_late_quota_copy_applies")
    {
        let result =
            target.set_tenant_closed(name, SetTenantClosed { is_closed, generation }).await;
        ignore_codes(result, &RACE_CODES)?;
    }
    Ok(())
}

/// Gives `target` the settings and keys that tenant `name` has in `source`, or withdraws the tenant there.
pub(crate) async fn copy_tenant(
    source: &Client,
    target: &Client,
    name: &TenantName,
) -> Result<(), ClientError> {
    let (mut can_close, mut source_check) = (true, SourceCheck::default());
    for _ in 0..MAX_PASS_COUNT {
        // In this order, a key that only `target` has is not a new one of `source`.
        let (actual, KeyList { keys: mut actual_keys, .. }) = read_tenant(target, name).await?;
        let (expected, KeyList { keys: expected_keys, suspended_keys }) =
            read_tenant(source, name).await?;
        actual_keys.retain(|key| !suspended_keys.contains(key));
        let get_settings = |tenant: &Tenant| (tenant.quotas, tenant.is_closed && can_close);
        if actual.as_ref().map(get_settings) == expected.as_ref().map(get_settings)
            && actual_keys == expected_keys
        {
            return Ok(());
        }
        if !source_check.confirm_reads(source).await? {
            continue;
        }
        let generation = actual.as_ref().map(|tenant| tenant.generation).unwrap_or_default();
        let extra_keys = actual_keys.iter().filter(|key| !expected_keys.contains(key));
        let hashes =
            Vec::from_iter(extra_keys.take(REMOVAL_CHUNK_LENGTH).map(|it| it.hash.clone()));
        if !hashes.is_empty() {
            withdraw_from_tenant(target, name, generation, Some(hashes)).await?;
            continue;
        }
        let Some(Tenant { quotas, is_closed, .. }) = expected else {
            copy_tags(source, target, |template| template.get_tenant() == *name).await?;
            withdraw_from_tenant(target, name, generation, None).await?;
            continue;
        };
        match actual {
            Some(Tenant { is_closed: was_closed, .. }) if was_closed != is_closed && can_close => {
                let request = SetTenantClosed { is_closed, generation };
                match target.set_tenant_closed(name, request).await {
                    // Its rules are those of the previous release.
                    Err(error) if error.code() == Some(ErrorCode::NotFound) => can_close = false,
                    result => _ = ignore_codes(result, &RACE_CODES)?,
                }
            }
            Some(tenant) if tenant.quotas == quotas => {}
            _ => {
                let request = SetTenant { quotas, generation: Some(generation) };
                ignore_codes(target.set_tenant(name, request).await, &RACE_CODES)?;
            }
        }
        for key in expected_keys.iter().filter(|key| !actual_keys.contains(key)) {
            if source_check.was_store_unconfirmed {
                source.apply_cell_step(&CellStep::ConfirmStore).await?;
                // An abandonment can have suspended the key since the read, so the next pass reads it again.
                source_check.is_store_unconfirmed = false;
                break;
            }
            copy_key(source, target, key).await?;
        }
    }
    Err(create_error(format_args!("tenant {name} changed during each of {MAX_PASS_COUNT} copies")))
}

/// Reads the catalog of a cell. One of the previous release has no route for that, and shows no removals.
async fn read_catalog(client: &Client) -> Result<TenantCatalog, ClientError> {
    if let Some(catalog) = ignore_codes(client.get_tenant_catalog().await, &[ErrorCode::NotFound])?
    {
        return Ok(catalog);
    }
    let (tenants, mut keys) = (client.list_tenants().await?.tenants, Vec::new());
    for tenant in &tenants {
        let list = ignore_codes(client.list_keys(&tenant.name).await, &[ErrorCode::NotFound])?;
        keys.extend(list.into_iter().flat_map(|list| list.keys));
    }
    Ok(TenantCatalog { tenants, keys, ..TenantCatalog::default() })
}

/// Gives `target`, whose catalog is `actual`, those of `removals` that it lacks.
async fn add_removals(
    target: &Client,
    actual: &TenantCatalog,
    removals: &Removals,
) -> Result<(), ClientError> {
    if !actual.records_removals {
        for key in actual.keys.iter().filter(|key| removals.keys.contains(&key.hash)) {
            target.revoke_key(&key.tenant, &key.hash).await?;
        }
        return Ok(());
    }
    let keys = Vec::from_iter(removals.keys.difference(&actual.removals.keys).cloned());
    for chunk in keys.chunks(REMOVAL_CHUNK_LENGTH) {
        let keys = chunk.iter().cloned().collect();
        target.record_removals(&Removals { keys, ..Removals::default() }).await?;
    }
    let tenants = Vec::from_iter(removals.tenants.difference(&actual.removals.tenants).cloned());
    for chunk in tenants.chunks(REMOVAL_CHUNK_LENGTH) {
        let tenants = chunk.iter().cloned().collect();
        target.record_removals(&Removals { tenants, ..Removals::default() }).await?;
    }
    Ok(())
}

/// Gives `target` the deleted tenants and the revoked keys of `source`.
pub(crate) async fn copy_removals(source: &Client, target: &Client) -> Result<(), ClientError> {
    add_removals(target, &read_catalog(target).await?, &read_catalog(source).await?.removals).await
}

type TenantSettings<'a> = BTreeMap<&'a TenantName, (Option<(Quotas, bool)>, Vec<&'a ApiKey>)>;

fn group_by_tenant(catalog: &TenantCatalog) -> TenantSettings<'_> {
    let mut groups = TenantSettings::new();
    for tenant in &catalog.tenants {
        groups.entry(&tenant.name).or_default().0 = Some((tenant.quotas, tenant.is_closed));
    }
    for key in &catalog.keys {
        groups.entry(&key.tenant).or_default().1.push(key);
    }
    groups
}

/// Copies the removals, and calls [`copy_tenant`] for each tenant that differs. One's failure stops no other.
pub(crate) async fn copy_tenants(source: &Client, target: &Client) -> Result<(), ClientError> {
    let (actual, expected) = (read_catalog(target).await?, read_catalog(source).await?);
    add_removals(target, &actual, &expected.removals).await?;
    let (actual, expected) = (group_by_tenant(&actual), group_by_tenant(&expected));
    let mut result = Ok(());
    for name in BTreeSet::from_iter(actual.keys().chain(expected.keys())) {
        if actual.get(name) != expected.get(name) {
            result = keep_first_refusal(result, copy_tenant(source, target, name).await)?;
        }
    }
    result
}

/// Returns the first error of `previous` and `next`. Fails at once if a cell has not answered, since each further
/// request would wait for its timeout too.
fn keep_first_refusal(
    previous: Result<(), ClientError>,
    next: Result<(), ClientError>,
) -> Result<Result<(), ClientError>, ClientError> {
    match next {
        Err(error) if error.is_transient() => Err(error),
        next => Ok(previous.and(next)),
    }
}

/// Gives `first`, which has lost changes, the removals, tenants and keys of `other`. If `other` is open, it has every
/// confirmed change, so its quotas also replace those of `first`. A copy would otherwise undo those.
/// `other_cell` is a previous read of `other`.
pub(crate) async fn recover_tenants(
    first: &Client,
    other: &Client,
    other_cell: &Cell,
) -> Result<(), ClientError> {
    let (mut catalog, is_other_open) = (read_catalog(other).await?, other_cell.is_open);
    if other_cell.is_store_unconfirmed {
        let TenantCatalog { keys, removals, .. } = read_catalog(first).await?;
        let known_hashes =
            BTreeSet::from_iter(keys.iter().map(|key| &key.hash).chain(&removals.keys));
        if catalog.keys.iter().any(|key| !known_hashes.contains(&key.hash)) {
            other.apply_cell_step(&CellStep::ConfirmStore).await?;
            catalog = read_catalog(other).await?;
        } else {
            catalog.keys.clear();
        }
    }
    add_removals(first, &read_catalog(first).await?, &catalog.removals).await?;
    let deleted_names = read_catalog(first).await?.removals.tenants;
    // Generation 0 replaces the quotas of no tenant.
    let generation = (!is_other_open).then_some(LogIndex(0));
    for Tenant { name, quotas, .. } in catalog.tenants {
        if !deleted_names.contains(&name) {
            let result = first.set_tenant(&name, SetTenant { quotas, generation }).await;
            ignore_codes(result, if is_other_open { &[] } else { &[ErrorCode::StaleEpoch] })?;
        }
    }
    for key in catalog.keys.iter().filter(|key| !deleted_names.contains(&key.tenant)) {
        let result = first.add_key(&key.tenant, &key.hash, &key.settings).await;
        ignore_codes(result, &[ErrorCode::AlreadyExists])?;
    }
    Ok(())
}

/// Registers in `target` the copy of another cell's `build`. It names no tags, which would apply however late it
/// arrives, unless `target` needs one: as the first cell, or before rules version 6.
pub async fn register_build_copy(target: &Client, build: &Template) -> Result<(), ClientError> {
    let untagged_build = Template { tags: BTreeSet::new(), ..build.clone() };
    match target.register_template(&untagged_build).await {
        Err(error) if error.code() == Some(ErrorCode::InvalidRequest) => {
            target.register_template(build).await.map(drop)
        }
        result => result.map(drop),
    }
}

/// The `upload_id` of the build that each tag of one template selects.
type Tags = BTreeMap<TemplateTag, u64>;

/// Returns the tags of the templates for which `is_selected` holds, and the generation of their list.
async fn read_tags(
    client: &Client,
    is_selected: impl Fn(&Template) -> bool,
) -> Result<(BTreeMap<TemplateName, Tags>, Generation), ClientError> {
    let (list, mut tags) = (client.get_template_list().await?, BTreeMap::<_, Tags>::new());
    for build in list.templates {
        if is_selected(&build) && !build.tags.is_empty() {
            let build_tags = build.tags.into_iter().map(|tag| (tag, build.upload_id));
            tags.entry(build.name).or_default().extend(build_tags);
        }
    }
    Ok((tags, list.generation))
}

/// Gives `target` the tags of the templates for which `is_selected` holds. It must have their builds. One's failure
/// stops no other.
pub(crate) async fn copy_tags(
    source: &Client,
    target: &Client,
    is_selected: impl Fn(&TemplateName) -> bool,
) -> Result<(), ClientError> {
    let is_selected = |build: &Template| is_selected(&build.name);
    let actual = read_tags(target, &is_selected).await?.0;
    let expected = read_tags(source, &is_selected).await?.0;
    let mut result = Ok(());
    for name in BTreeSet::from_iter(actual.keys().chain(expected.keys())) {
        if actual.get(name) != expected.get(name) {
            result = keep_first_refusal(result, copy_template_tags(source, target, name).await)?;
        }
    }
    result
}

/// Like [`copy_tags`], for template `name`.
pub(crate) async fn copy_template_tags(
    source: &Client,
    target: &Client,
    name: &TemplateName,
) -> Result<(), ClientError> {
    // A tenant's list has the public template of a name for which it has none of its own.
    let is_private_only = !source.get_cluster().await?.tenant.is_default();
    let name = &if is_private_only { name.to_unqualified() } else { name.clone() };
    let is_selected =
        |build: &Template| build.name == *name && (build.is_private || !is_private_only);
    let mut source_check = SourceCheck::default();
    for _ in 0..MAX_PASS_COUNT {
        let (mut actual, generation) = read_tags(target, is_selected).await?;
        let actual = actual.remove(name).unwrap_or_default();
        let expected = read_tags(source, is_selected).await?.0.remove(name).unwrap_or_default();
        if actual == expected {
            return Ok(());
        }
        if !source_check.confirm_reads(source).await? {
            continue;
        }
        let tags = actual.keys().chain(expected.keys());
        let tags = tags.map(|tag| (tag.clone(), expected.get(tag).copied())).collect();
        match target.send_tag_update(name, &UpdateTags { tags, generation }).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                let message =
                    format!("it lacks a build of template {name}; run `sandplane cell sync`");
                return Err(Cause::Api(ErrorCode::NotFound.with_message(message)).into());
            }
            result => _ = ignore_codes(result, &[ErrorCode::StaleEpoch])?,
        }
    }
    Err(create_error(format_args!(
        "template {name} changed during each of {MAX_PASS_COUNT} copies"
    )))
}
