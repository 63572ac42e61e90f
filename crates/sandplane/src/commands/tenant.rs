//! `sandplane tenant`.

use anyhow::{Context, bail};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use sandplane_client::Client;
use sandplane_lifecycle::{KeyHash, LogIndex, PriorityClass, RollbackPolicy, TenantName};
use sandplane_local_cluster::generate_secret;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    API_KEY_BYTES, ApiKey, KeyList, KeySettings, Quotas, SetTenant, Tenant, hash_api_key,
};
use serde_json::json;

use crate::RequestApplied;
use crate::arguments::{ConnectionArguments, parse_size};
use crate::output::{OutputFormat, format_table, print_diagnostic};

/// The number of digits of a key's hash that tables show.
const SHORT_HASH_LENGTH: usize = 12;

#[derive(Args)]
pub(crate) struct TenantArguments {
    #[command(subcommand)]
    command: TenantCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
enum TenantCommand {
    /// Create a tenant
    Create {
        /// 1 to 20 lowercase letters, digits or hyphens
        name: TenantName,
        #[command(flatten)]
        quotas: QuotaArguments,
    },
    /// Change some quotas of a tenant; what is above a lowered quota stays
    SetQuotas {
        /// The tenant
        name: TenantName,
        #[command(flatten)]
        quotas: QuotaArguments,
    },
    /// Show the usage and the quotas of all tenants
    List,
    /// Show the usage and the quotas of the token's tenant
    Usage,
    /// Delete a tenant that has no session, snapshot or template, and revoke its keys; its name is not used again
    Delete {
        /// The tenant
        name: TenantName,
    },
    /// Create an API key and print it; it cannot be shown again
    CreateKey {
        /// The key's tenant
        name: TenantName,
        /// A label for `list-keys`
        #[arg(long, value_name = "TEXT")]
        description: Option<String>,
        /// The class of the sessions that it creates without one
        #[arg(long, value_name = "CLASS", value_parser = parse_priority, default_value_t)]
        priority: PriorityClass,
        /// The rollback policy of the sessions that it creates without one [default: manual]
        #[arg(long, value_name = "POLICY", value_parser = super::session::parse_rollback_policy())]
        rollback_policy: Option<RollbackPolicy>,
        /// Let it act as any tenant, for `sandplane e2b --gateway-key-file`
        #[arg(long)]
        gateway: bool,
    },
    /// List a tenant's API keys
    ListKeys {
        /// The tenant
        name: TenantName,
    },
    /// Accept an API key again that a recovery has suspended, once you know that it was not revoked
    ConfirmKey {
        /// The key's tenant
        name: TenantName,
        /// The start of the key's hash, as `list-keys` shows it
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        hash: String,
    },
    /// Revoke an API key for good
    RevokeKey {
        /// The key's tenant
        name: TenantName,
        /// The start of the key's hash, as `list-keys` shows it
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        hash: String,
    },
}

/// `None` is unlimited.
#[derive(Clone, Copy)]
struct Limit(Option<u64>);

#[derive(Args)]
struct QuotaArguments {
    /// Limit on the sessions that are not deleted, or `unlimited`
    #[arg(long, value_name = "N", value_parser = parse_count_limit)]
    max_sessions: Option<Limit>,
    /// Limit on the sessions that have a VM, or `unlimited`
    #[arg(long, value_name = "N", value_parser = parse_count_limit)]
    max_running_sessions: Option<Limit>,
    /// Limit on the total memory of those, or `unlimited`
    #[arg(long, value_name = "SIZE", value_parser = parse_size_limit)]
    max_memory: Option<Limit>,
    /// Limit on the named snapshots, or `unlimited`
    #[arg(long, value_name = "N", value_parser = parse_count_limit)]
    max_snapshots: Option<Limit>,
}

impl QuotaArguments {
    fn update_quotas(&self, quotas: Quotas) -> Quotas {
        let choose = |flag: Option<Limit>, current| flag.map_or(current, |limit| limit.0);
        Quotas {
            sessions: choose(self.max_sessions, quotas.sessions),
            running_sessions: choose(self.max_running_sessions, quotas.running_sessions),
            memory_bytes: choose(self.max_memory, quotas.memory_bytes),
            snapshots: choose(self.max_snapshots, quotas.snapshots),
        }
    }
}

fn parse_count_limit(text: &str) -> Result<Limit, &'static str> {
    let count = (text != "unlimited").then(|| text.parse()).transpose();
    count.map(Limit).map_err(|_| "expected a whole number or `unlimited`")
}

fn parse_size_limit(text: &str) -> Result<Limit, String> {
    (text != "unlimited").then(|| parse_size(text)).transpose().map(Limit)
}

pub(crate) fn parse_priority(text: &str) -> Result<PriorityClass, &'static str> {
    let class = PriorityClass::ALL.iter().find(|class| class.as_str() == text);
    class.copied().ok_or("expected `interactive` or `batch`")
}

pub(crate) async fn run_tenant_command(arguments: TenantArguments) -> anyhow::Result<()> {
    let TenantArguments { command, format, connection } = arguments;
    let client = connection.create_client()?;
    let print_tenant = |tenant: Tenant| {
        format.print_result(&tenant, format_tenants(std::slice::from_ref(&tenant)))
    };
    let printed = match command {
        TenantCommand::Create { name, quotas } => {
            let quotas = quotas.update_quotas(Quotas::default());
            let request = SetTenant { quotas, generation: Some(LogIndex(0)) };
            print_tenant(client.set_tenant(&name, request).await?)
        }
        TenantCommand::SetQuotas { name, quotas } => {
            let tenant = client.get_tenant(&name).await?;
            let quotas = quotas.update_quotas(tenant.quotas);
            let request = SetTenant { quotas, generation: Some(tenant.generation) };
            print_tenant(client.set_tenant(&name, request).await?)
        }
        TenantCommand::List => {
            let list = client.list_tenants().await?;
            return format.print_result(&list, format_tenants(&list.tenants));
        }
        TenantCommand::Usage => return print_tenant(client.get_own_tenant().await?),
        TenantCommand::Delete { name } => {
            let tenant = client.delete_tenant(&name).await?;
            format.print_result(&tenant, format_args!("deleted tenant {name}"))
        }
        TenantCommand::CreateKey { name, description, priority, rollback_policy, gateway } => {
            let secret = &generate_secret()?[..2 * API_KEY_BYTES];
            let hash = hash_api_key(secret).context("the generated key has the wrong form")?;
            let description = description.unwrap_or_default();
            let settings =
                KeySettings { description, is_gateway: gateway, priority, rollback_policy };
            let key = client.add_key(&name, &hash, &settings).await?;
            print_diagnostic(format_args!(
                "created key {hash:.SHORT_HASH_LENGTH$} of tenant {name}"
            ));
            format.print_result(&json!({ "secret": secret, "key": key }), secret)
        }
        TenantCommand::ListKeys { name } => {
            let list = client.list_keys(&name).await?;
            return format.print_result(&list, format_keys(&list));
        }
        TenantCommand::ConfirmKey { name, hash } => {
            let (hash, settings) = find_key(&client, &name, &hash).await?;
            let settings =
                settings.with_context(|| format!("key {hash:.SHORT_HASH_LENGTH$} is revoked"))?;
            let key = client.add_key(&name, &hash, &settings).await?;
            format.print_result(&key, format_args!("confirmed key {hash:.SHORT_HASH_LENGTH$}"))
        }
        TenantCommand::RevokeKey { name, hash } => {
            let (hash, settings) = find_key(&client, &name, &hash).await?;
            client.revoke_key(&name, &hash).await?;
            let key = json!({ "hash": hash, "tenant": name, "settings": settings });
            format.print_result(&key, format_args!("revoked key {hash:.SHORT_HASH_LENGTH$}"))
        }
    };
    printed.context(RequestApplied)
}

/// Returns the key whose hash begins with `prefix`. It also finds a revoked one, which has no settings, so that a
/// repeat finishes a revocation that has missed a cell.
async fn find_key(
    client: &Client,
    tenant: &TenantName,
    prefix: &str,
) -> anyhow::Result<(KeyHash, Option<KeySettings>)> {
    let prefix = prefix.to_ascii_lowercase();
    let has_prefix = |(hash, _): &(KeyHash, _)| hash.as_str().starts_with(&prefix);
    let list = client.list_keys(tenant).await?;
    let keys = list.keys.into_iter().chain(list.suspended_keys);
    let mut keys =
        Vec::from_iter(keys.map(|key| (key.hash, Some(key.settings))).filter(has_prefix));
    if keys.is_empty() && prefix.len() >= SHORT_HASH_LENGTH {
        let revoked_hashes = match client.get_tenant_catalog().await {
            // The previous release lists no revoked keys, but accepts a whole hash.
            Err(error)
                if matches!(error.code(), Some(ErrorCode::NotFound | ErrorCode::Misdirected)) =>
            {
                prefix.parse().into_iter().collect()
            }
            result => result?.removals.keys,
        };
        keys.extend(revoked_hashes.into_iter().map(|hash| (hash, None)).filter(has_prefix));
    }
    match <[_; 1]>::try_from(keys) {
        Ok([key]) => Ok(key),
        Err(keys) => bail!("tenant {tenant} has {} keys with such a hash; expected 1", keys.len()),
    }
}

fn format_tenants(tenants: &[Tenant]) -> String {
    let format_cell = |used: u64, quota: Option<u64>, format_amount: fn(u64) -> String| {
        let suffix = quota.map(|quota| format!(" of {}", format_amount(quota)));
        format_amount(used) + &suffix.unwrap_or_default()
    };
    let format_count = |count: u64| count.to_string();
    let rows = tenants.iter().map(|Tenant { name, quotas, usage, .. }| {
        [
            name.to_string(),
            format_cell(usage.sessions, quotas.sessions, format_count),
            format_cell(usage.running_sessions, quotas.running_sessions, format_count),
            format_cell(usage.memory_bytes, quotas.memory_bytes, |bytes| {
                ByteSize(bytes).to_string()
            }),
            format_cell(usage.snapshots, quotas.snapshots, format_count),
        ]
    });
    format_table(["NAME", "SESSIONS", "RUNNING", "MEMORY", "SNAPSHOTS"], rows)
}

fn format_keys(list: &KeyList) -> String {
    let suspended_keys = list.suspended_keys.iter().map(|key| (key, " (suspended)"));
    let keys = list.keys.iter().map(|key| (key, "")).chain(suspended_keys);
    let rows = keys.map(|(ApiKey { hash, settings, .. }, suffix)| {
        [
            format!("{hash:.SHORT_HASH_LENGTH$}{suffix}"),
            settings.priority.to_string(),
            settings.rollback_policy.unwrap_or(RollbackPolicy::Manual).to_string(),
            if settings.is_gateway { "yes" } else { "no" }.to_owned(),
            settings.description.escape_debug().to_string(),
        ]
    });
    format_table(["HASH", "PRIORITY", "ROLLBACKS", "GATEWAY", "DESCRIPTION"], rows)
}
