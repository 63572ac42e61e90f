//! Copying tenants, keys and templates' tags from the first cell to another.
//!
//! Each function repeats its comparison until it finds no difference. So concurrent or interrupted copies
//! leave the first cell's latest values, in whichever order they run.

use std::collections::{BTreeMap, BTreeSet};

use sandplane_client::{Cause, Client, ClientError};
use sandplane_lifecycle::{TemplateName, TemplateTag, TenantName};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{ApiKey, SetTenant, Tenant};

const MAX_PASS_COUNT: usize = 8;

fn create_error(message: impl std::fmt::Display) -> ClientError {
    Cause::Api(ErrorCode::Unavailable.with_message(message)).into()
}

/// Returns `None` for an error with one of `codes`.
fn ignore_codes<T>(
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
) -> Result<(Option<Tenant>, Vec<ApiKey>), ClientError> {
    let tenant = ignore_codes(client.get_tenant(name).await, &[ErrorCode::NotFound])?;
    let keys = ignore_codes(client.list_keys(name).await, &[ErrorCode::NotFound])?;
    Ok((tenant, keys.map(|list| list.keys).unwrap_or_default()))
}

/// Gives `target` the quotas and keys that tenant `name` has in `source`, or deletes the tenant there.
pub(crate) async fn copy_tenant(
    source: &Client,
    target: &Client,
    name: &TenantName,
) -> Result<(), ClientError> {
    let races = [ErrorCode::StaleEpoch, ErrorCode::NotFound];
    for _ in 0..MAX_PASS_COUNT {
        // In this order, a key that only `target` has was revoked in `source`, and is not a new one.
        let (actual, actual_keys) = read_tenant(target, name).await?;
        let (expected, expected_keys) = read_tenant(source, name).await?;
        let get_quotas = |tenant: &Option<Tenant>| tenant.as_ref().map(|tenant| tenant.quotas);
        if get_quotas(&actual) == get_quotas(&expected) && actual_keys == expected_keys {
            return Ok(());
        }
        for key in actual_keys.iter().filter(|key| !expected_keys.contains(key)) {
            ignore_codes(target.revoke_key(name, &key.hash).await, &races)?;
        }
        let Some(quotas) = get_quotas(&expected) else {
            ignore_codes(target.delete_tenant(name).await, &races)?;
            continue;
        };
        let generation = Some(actual.map(|tenant| tenant.generation).unwrap_or_default());
        ignore_codes(target.set_tenant(name, SetTenant { quotas, generation }).await, &races)?;
        for key in expected_keys.iter().filter(|key| !actual_keys.contains(key)) {
            match ignore_codes(target.add_key(name, &key.hash, &key.settings).await, &races) {
                // Its revocation has reached only `target`.
                Err(error) if error.code() == Some(ErrorCode::AlreadyExists) => {
                    source.revoke_key(name, &key.hash).await?;
                }
                result => _ = result?,
            }
        }
    }
    Err(create_error(format_args!("tenant {name} changed during each of {MAX_PASS_COUNT} copies")))
}

/// Calls [`copy_tenant`] for each tenant of either cell.
pub(crate) async fn copy_tenants(source: &Client, target: &Client) -> Result<(), ClientError> {
    let tenants =
        [source.list_tenants().await?.tenants, target.list_tenants().await?.tenants].concat();
    for name in BTreeSet::from_iter(tenants.into_iter().map(|tenant| tenant.name)) {
        copy_tenant(source, target, &name).await?;
    }
    Ok(())
}

/// Gives `first`, which was imported from a backup, the tenants and keys that only `other` has. A copy would
/// otherwise remove them for good. The keys that `first` has revoked stay revoked.
pub(crate) async fn recover_tenants(first: &Client, other: &Client) -> Result<(), ClientError> {
    for Tenant { name, quotas, .. } in other.list_tenants().await?.tenants {
        if read_tenant(first, &name).await?.0.is_none() {
            let settings = SetTenant { quotas, generation: Some(Default::default()) };
            ignore_codes(first.set_tenant(&name, settings).await, &[ErrorCode::StaleEpoch])?;
        }
        for key in other.list_keys(&name).await?.keys {
            let result = first.add_key(&name, &key.hash, &key.settings).await;
            ignore_codes(result, &[ErrorCode::AlreadyExists])?;
        }
    }
    Ok(())
}

type Tags = BTreeMap<(TemplateName, TemplateTag), u64>;

async fn read_tags(client: &Client, is_private_only: bool) -> Result<Tags, ClientError> {
    let builds = client
        .list_templates()
        .await?
        .into_iter()
        .filter(|build| build.is_private || !is_private_only);
    let tags = builds.flat_map(|build| {
        build.tags.into_iter().map(move |tag| ((build.name.clone(), tag), build.upload_id))
    });
    Ok(tags.collect())
}

/// Gives `target` the tags of the templates that the clients' token may change. It must have their builds.
pub(crate) async fn copy_tags(source: &Client, target: &Client) -> Result<(), ClientError> {
    let is_private_only = !source.get_cluster().await?.tenant.is_default();
    for _ in 0..MAX_PASS_COUNT {
        let actual = read_tags(target, is_private_only).await?;
        let expected = read_tags(source, is_private_only).await?;
        let mut changes = BTreeMap::<_, BTreeMap<_, _>>::new();
        for key in
            actual.keys().chain(expected.keys()).filter(|key| actual.get(key) != expected.get(key))
        {
            changes
                .entry(key.0.clone())
                .or_default()
                .insert(key.1.clone(), expected.get(key).copied());
        }
        if changes.is_empty() {
            return Ok(());
        }
        let mut incomplete_name = None;
        for (name, tags) in changes {
            if ignore_codes(target.update_tags(&name, tags).await, &[ErrorCode::NotFound])?
                .is_none()
            {
                incomplete_name = Some(name);
            }
        }
        if let Some(name) = incomplete_name {
            return Err(create_error(format_args!(
                "it lacks a build of template {name}; run `sandplane cell sync`"
            )));
        }
    }
    Err(create_error(format_args!("the tags changed during each of {MAX_PASS_COUNT} copies")))
}
