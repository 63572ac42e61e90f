//! The cluster's own addresses, which guests may not reach (R37).

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, stream};
use sandplane_network::{AddressRange, is_public_address};
use sandplane_protocol::node::ListNodeUrls;
use sandplane_protocol::rpc::RpcClient;
use sandplane_runtime_tokio::run_blocking;
use tokio::time::Instant;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_LOOKUPS: usize = 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// After this, a name is resolved again.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(300);
/// The addresses of these services are not the cluster's: they also serve what guests download.
const SHARED_STORE_DOMAINS: [&str; 6] = [
    ".amazonaws.com",
    ".amazonaws.com.cn",
    ".backblazeb2.com",
    ".googleapis.com",
    ".r2.cloudflarestorage.com",
    ".wasabisys.com",
];

fn get_url_host(url: &str) -> Option<String> {
    Some(url.parse::<http::Uri>().ok()?.host()?.trim_matches(['[', ']']).to_ascii_lowercase())
}

fn is_shared_store(url: &str) -> bool {
    let host = get_url_host(url).unwrap_or_default();
    SHARED_STORE_DOMAINS.iter().any(|domain| host.trim_end_matches('.').ends_with(domain))
}

/// Returns the public IPv4 addresses of `host`. A guest reaches no other kind by default.
async fn resolve_host(host: &str) -> Option<Vec<Ipv4Addr>> {
    let lookup = tokio::time::timeout(LOOKUP_TIMEOUT, tokio::net::lookup_host((host, 0))).await;
    let addresses = lookup.ok()?.ok()?.filter_map(|address| match address.ip() {
        IpAddr::V4(address) => Some(address).filter(|&address| is_public_address(address)),
        IpAddr::V6(_) => None,
    });
    Some(addresses.collect())
}

#[derive(Default)]
struct Lookup {
    addresses: Vec<Ipv4Addr>,
    time: Option<Instant>,
    has_warned: bool,
}

pub(crate) struct ClusterAddresses {
    /// The machines that this host's flags name.
    configured_hosts: BTreeSet<String>,
    lookups: BTreeMap<String, Lookup>,
}

impl ClusterAddresses {
    /// A failed lookup does not prevent the start, because running VMs need their agent.
    pub(crate) async fn resolve(node_urls: &[String], store_url: &str) -> Self {
        let store_url = Some(store_url).filter(|url| !is_shared_store(url));
        let hosts = node_urls.iter().map(String::as_str).chain(store_url).filter_map(get_url_host);
        let mut addresses = Self { configured_hosts: hosts.collect(), lookups: BTreeMap::new() };
        addresses.update_lookups(&[]).await;
        addresses
    }

    pub(crate) fn list_ranges(&self) -> Vec<AddressRange> {
        let addresses =
            BTreeSet::from_iter(self.lookups.values().flat_map(|lookup| &lookup.addresses));
        addresses.into_iter().copied().map(AddressRange::from).collect()
    }

    /// A name whose lookup fails keeps its previous addresses.
    async fn update_lookups(&mut self, node_urls: &[String]) {
        let mut hosts = self.configured_hosts.clone();
        hosts.extend(node_urls.iter().filter_map(|url| get_url_host(url)));
        self.lookups.retain(|host, _| hosts.contains(host));
        for host in hosts {
            self.lookups.entry(host).or_default();
        }
        let update_lookup = async |(host, lookup): (&String, &mut Lookup)| {
            if lookup.time.is_some_and(|time| time.elapsed() < LOOKUP_INTERVAL) {
            } else if let Some(addresses) = resolve_host(host).await {
                *lookup = Lookup { addresses, time: Some(Instant::now()), has_warned: false };
            } else if !std::mem::replace(&mut lookup.has_warned, true) {
                tracing::warn!(
                    host,
                    "cannot resolve a name of the cluster; if its address is public, list it in --guest-deny"
                );
            }
        };
        let updates = Vec::from_iter(self.lookups.iter_mut().map(update_lookup));
        stream::iter(updates).buffer_unordered(MAX_CONCURRENT_LOOKUPS).count().await;
    }

    /// Keeps the addresses of all nodes in the file `path`, which each VM's supervisor reads.
    pub(crate) async fn follow_cluster(
        mut self,
        client: RpcClient,
        urls: Vec<String>,
        path: PathBuf,
    ) {
        // A replica that is behind may lack hosts, so each one's latest answer counts.
        let mut replies = vec![Vec::new(); urls.len()];
        let mut written_ranges = None;
        loop {
            let calls =
                urls.iter().map(|url| client.call_and_close(url, &ListNodeUrls {}, CALL_TIMEOUT));
            for (reply, result) in replies.iter_mut().zip(futures::future::join_all(calls).await) {
                if let Some(node_urls) = result.ok().filter(|node_urls| !node_urls.is_empty()) {
                    *reply = node_urls;
                }
            }
            self.update_lookups(&replies.concat()).await;
            let ranges = self.list_ranges();
            // Without any answer, the previous agent's file is the better one.
            if replies.iter().any(|reply| !reply.is_empty())
                && written_ranges.as_ref() != Some(&ranges)
            {
                let (path, text) = (path.clone(), serde_json::json!(ranges).to_string());
                let write_file = move || {
                    let temporary_path = path.with_extension("tmp");
                    std::fs::write(&temporary_path, text)?;
                    std::fs::rename(temporary_path, path)
                };
                match run_blocking(write_file).await {
                    Ok(()) => written_ranges = Some(ranges),
                    Err(error) => tracing::warn!(%error, "cannot write the cluster's addresses"),
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn public_addresses_of_the_current_nodes_and_the_store_are_listed() {
        let parse_ranges =
            |text: &str| Vec::from_iter(text.split(' ').map(|range| range.parse().unwrap()));
        let node_urls = ["https://203.0.113.1:7401", "https://10.0.0.1", "https://[::1]:7401"]
            .map(String::from);
        let mut addresses = ClusterAddresses::resolve(&node_urls, "https://203.0.113.2").await;
        addresses.update_lookups(&["https://203.0.113.3:7410".into()]).await;
        assert_eq!(addresses.list_ranges(), parse_ranges("203.0.113.1 203.0.113.2 203.0.113.3"));
        addresses.update_lookups(&[]).await;
        assert_eq!(addresses.list_ranges(), parse_ranges("203.0.113.1 203.0.113.2"));
    }

    #[test]
    fn only_a_public_service_is_a_shared_store() {
        assert!(is_shared_store("https://bucket.S3.eu-west-1.Amazonaws.com/"));
        assert!(!is_shared_store("https://s3.example.test:9000"));
        assert!(!is_shared_store("https://amazonaws.com.example.test"));
    }
}
