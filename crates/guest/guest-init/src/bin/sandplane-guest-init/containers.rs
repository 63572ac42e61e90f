//! The guest's other network namespaces, and their connections through NAT.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

/// Returns the source port and the destination of each TCP connection whose source is translated to
/// `own_address`, and whose real peer `is_external`.
pub(crate) fn list_translated_connections(
    own_address: Ipv4Addr,
    is_external: impl Fn(Ipv4Addr) -> bool,
) -> BTreeSet<(u16, SocketAddrV4)> {
    // The file exists only once the guest has loaded connection tracking.
    let table = fs::read_to_string("/proc/net/nf_conntrack").unwrap_or_default();
    let parse_line = |line: &str| {
        let fields = line.split_whitespace();
        // Each key occurs for the original direction, and then for the replies.
        let get_value =
            |key: &str, index| fields.clone().filter_map(|it| it.strip_prefix(key)).nth(index);
        let get_address = |key, index| get_value(key, index)?.parse::<Ipv4Addr>().ok();
        let get_port = |key| get_value(key, 0)?.parse::<u16>().ok();
        let is_selected = fields.clone().nth(2) == Some("tcp")
            && get_address("src=", 0)? != own_address
            && get_address("dst=", 1)? == own_address
            && is_external(get_address("src=", 1)?);
        let destination = SocketAddrV4::new(get_address("dst=", 0)?, get_port("dport=")?);
        is_selected.then_some((get_port("sport=")?, destination))
    };
    table.lines().filter_map(parse_line).collect()
}

/// Calls `visit` on a thread that is in each process's network namespace in turn, also after a failure.
pub(crate) fn visit_network_namespaces(
    visit: impl Fn() -> io::Result<()> + Send,
) -> io::Result<()> {
    let visit_all = move || {
        let (mut inodes, mut result) = (BTreeSet::new(), Ok(()));
        for entry in fs::read_dir("/proc")?.flatten() {
            // Most other entries have no such file, and neither has a process that has exited.
            let Ok(namespace) = File::open(entry.path().join("ns/net")) else { continue };
            if inodes.insert(namespace.metadata()?.ino()) {
                move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
                result = result.and(visit());
            }
        }
        result
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, visit_all)?;
        thread.join().unwrap_or_else(|_| Err(io::Error::other("the thread has panicked")))
    })
}
