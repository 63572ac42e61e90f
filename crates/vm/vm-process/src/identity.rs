//! How a VM process is named: in its command line, and in its socket addresses.

use std::fmt;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use sandplane_lifecycle::{VmId, VmKey, VmSize};
use sandplane_vm::{Geometry, PAGE_BYTES};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio::net::unix::SocketAddr;

/// First field of a [`VmName`], which versions the others.
const NAME_PREFIX: &str = "sandplane-vm-v1";

/// Identifies a user's data directory, however its path is spelled and even after it was erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HostTag(String);

impl HostTag {
    pub(crate) fn new(data_dir: &Path) -> io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&rustix::process::geteuid().as_raw().to_le_bytes());
        hasher.update(resolve_path(&std::path::absolute(data_dir)?)?.as_os_str().as_bytes());
        Ok(Self(hasher.finalize().to_hex()[..32].to_owned()))
    }
}

/// Resolves the symbolic links in the part of `path` that exists.
fn resolve_path(path: &Path) -> io::Result<PathBuf> {
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == io::ErrorKind::NotFound => {
            Ok(resolve_path(parent)?.join(name))
        }
        (result, _) => result,
    }
}

/// The last argument of a VM process. It holds everything that adoption needs, so a stopped VM
/// can be adopted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VmName {
    pub(crate) host: HostTag,
    pub(crate) key: VmKey,
    pub(crate) size: VmSize,
}

/// The two sockets on which a VM listens.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Service {
    Control,
    Guest,
}

impl VmName {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let fields: Vec<_> = text.split('/').collect();
        let [NAME_PREFIX, host, cluster, session, vm, memory_bytes, disk_bytes] = fields[..] else {
            return None;
        };
        let size = VmSize {
            memory_bytes: memory_bytes.parse().ok()?,
            disk_bytes: disk_bytes.parse().ok()?,
        };
        Some(Self { host: HostTag(host.to_owned()), key: parse_key(cluster, session, vm)?, size })
    }

    pub(crate) fn geometry(&self) -> Geometry {
        Geometry { size: self.size, page_bytes: PAGE_BYTES }
    }

    /// Returns an abstract address, whose length does not depend on paths or ids.
    pub(crate) fn get_socket_address(&self, service: Service) -> io::Result<SocketAddr> {
        let hash = blake3::hash(format!("{}/{}", self.host.0, self.key).as_bytes());
        let name = format!("{NAME_PREFIX}/{hash}/{}", service as u8);
        Ok(std::os::unix::net::SocketAddr::from_abstract_name(name)?.into())
    }
}

impl fmt::Display for VmName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let VmSize { memory_bytes, disk_bytes } = self.size;
        write!(formatter, "{NAME_PREFIX}/{}/{}/{memory_bytes}/{disk_bytes}", self.host.0, self.key)
    }
}

pub(crate) fn parse_key(cluster: &str, session: &str, vm: &str) -> Option<VmKey> {
    let vm = VmId(vm.parse().ok()?);
    Some(VmKey { cluster: cluster.parse().ok()?, session: session.parse().ok()?, vm })
}

/// Fails unless the peer of `stream` runs as this user. Abstract sockets have no permissions.
pub(crate) fn require_same_user(stream: &UnixStream) -> io::Result<()> {
    let (peer_uid, own_uid) = (stream.peer_cred()?.uid(), rustix::process::geteuid().as_raw());
    if peer_uid != own_uid {
        let message = format!("the socket's peer has uid {peer_uid}, expected {own_uid}");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}
