//! A sandbox's outbound network policy in E2B's terms.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::Path;
use http::StatusCode;
use sandplane_lifecycle::{Destination, DestinationList, NetworkPolicy};
use sandplane_protocol::ErrorCode;
use sandplane_runtime::Body;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::Adapter;
use crate::error::E2bError;
use crate::lifecycle::read_options;
use crate::options::check_options;
use crate::sandbox::require_complete;

pub(crate) const ACCESS_OPTION: &str = "allow_internet_access";
pub(crate) const LIST_OPTIONS: [&str; 3] = ["allowOut", "denyOut", "dnsServers"];

type Options = BTreeMap<String, Value>;

fn reject_option(name: &str, error: impl std::fmt::Display) -> E2bError {
    ErrorCode::InvalidRequest.with_message(format_args!("{name}: {error}")).into()
}

fn parse_option<T: DeserializeOwned>(options: &Options, name: &str) -> Result<Option<T>, E2bError> {
    let value = options.get(name).cloned().unwrap_or_default();
    serde_json::from_value(value).map_err(|error| reject_option(name, error))
}

/// Reads [`ACCESS_OPTION`] from `options`, and [`LIST_OPTIONS`] from `lists`.
pub(crate) fn parse_policy(options: &Options, lists: &Options) -> Result<NetworkPolicy, E2bError> {
    let [allow_name, deny_name, servers_name] = LIST_OPTIONS;
    let allow_out: DestinationList = parse_option(lists, allow_name)?.unwrap_or_default();
    // As in E2B, these are allowed only together with a domain. The guest's own resolver needs no entry.
    let dns_servers: Vec<IpAddr> = parse_option(lists, servers_name)?.unwrap_or_default();
    let dns_servers =
        dns_servers.into_iter().filter(|_| allow_out.has_names()).map(Destination::Address);
    let destinations = Vec::from_iter(allow_out.as_slice().iter().cloned().chain(dns_servers));
    Ok(NetworkPolicy {
        allow_internet_access: parse_option(options, ACCESS_OPTION)?.unwrap_or(true),
        allow_out: destinations.try_into().map_err(|error| reject_option(allow_name, error))?,
        deny_out: parse_option(lists, deny_name)?.unwrap_or_default(),
    })
}

/// Replaces the whole policy, and answers once it is in force.
pub(crate) async fn update_network(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<StatusCode, E2bError> {
    let (id, options): (_, Options) = (adapter.parse_sandbox_id(&id)?, read_options(body).await?);
    check_options(&options, |name, _| {
        (name == ACCESS_OPTION || LIST_OPTIONS.contains(&name))
            .then_some(())
            .ok_or_else(String::new)
    })?;
    let policy = parse_policy(&options, &options)?;
    require_complete(adapter.find_session(&id).await?)?;
    match adapter.client.set_network_policy(&id, &policy).await {
        Ok(_) => Ok(StatusCode::NO_CONTENT),
        Err(error) => Err(adapter.explain_failure(&id, error).await),
    }
}
