//! The latest addresses that the gateway's DNS server has given for each name.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;

use sandplane_lifecycle::DomainName;

/// One more name replaces the oldest.
const MAX_NAME_COUNT: usize = 512;
const MAX_ADDRESS_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct Resolutions {
    addresses: BTreeMap<DomainName, Vec<Ipv4Addr>>,
    /// The keys of `addresses`, from the oldest.
    names: VecDeque<DomainName>,
}

impl Resolutions {
    pub(crate) fn record_addresses(&mut self, name: DomainName, addresses: &[Ipv4Addr]) {
        if addresses.is_empty() {
            return;
        }
        let addresses = addresses.iter().copied().take(MAX_ADDRESS_COUNT).collect();
        if self.addresses.insert(name.clone(), addresses).is_none() {
            self.names.push_back(name);
        }
        if self.names.len() > MAX_NAME_COUNT
            && let Some(oldest) = self.names.pop_front()
        {
            self.addresses.remove(&oldest);
        }
    }

    pub(crate) fn contains_address(&self, name: &DomainName, address: Ipv4Addr) -> bool {
        self.addresses.get(name).is_some_and(|addresses| addresses.contains(&address))
    }
}
