//! Object keys. That of a pack or manifest ends in a hash of its contents, so it never has two values.

use sandplane_lifecycle::{
    ClusterId, Incarnation, SessionId, SnapshotId, SnapshotOrigin, SnapshotRef, StoreId,
    TemplateName, VmId,
};

use super::{Hash, truncate_hash};

/// Number of first segments over which keys are spread; S3 limits request rates per prefix.
const PREFIX_COUNT: u8 = 32;

/// The name of the hint among the objects of an unreported snapshot.
const UNREPORTED_HINT_NAME: &str = "unreported";

/// MinIO omits a directory with the first suffix from listings, and SeaweedFS one with the second.
const UNLISTED_SUFFIXES: [&str; 2] = ["__XLDIR__", ".versions"];

/// A session id or template name would be missing from the listings of some object stores.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{name:?} ends in {suffix:?}, which some object stores omit from listings; choose another name"
)]
pub struct UnlistedName {
    name: String,
    suffix: &'static str,
}

/// Checks the name of a new session or template. Earlier releases accepted every name.
pub fn check_listable_name(name: &str) -> Result<(), UnlistedName> {
    match UNLISTED_SUFFIXES.into_iter().find(|suffix| name.ends_with(suffix)) {
        Some(suffix) => Err(UnlistedName { name: name.to_owned(), suffix }),
        None => Ok(()),
    }
}

/// The parts of the key of a session's object.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct SessionKey {
    pub(crate) session: SessionId,
    pub(crate) writer: SnapshotId,
    /// `None` for a manifest.
    pub(crate) pack_id: Option<Hash>,
}

/// Returns the hash in the last segment of `key`, and the extension after it.
pub(crate) fn parse_object_name(key: &str) -> Option<(Hash, &str)> {
    let (id, extension) = key.rsplit('/').next()?.split_once('.')?;
    Some((hex::FromHex::from_hex(id).ok()?, extension))
}

/// Returns the capture in the last but one segment of `key`.
pub(crate) fn parse_writer(key: &str) -> Option<SnapshotId> {
    let numbers = key.rsplit('/').nth(1)?.split('-').map(|it| it.parse().ok());
    let [vm, incarnation, sequence] = numbers.collect::<Option<Vec<u64>>>()?.try_into().ok()?;
    Some(SnapshotId { vm: VmId(vm), incarnation: Incarnation(incarnation), sequence })
}

/// The keys of one cluster.
pub(crate) struct KeySpace {
    pub(crate) cluster: ClusterId,
}

/// Returns the prefix of the keys of all objects of `session` in `cluster`.
pub fn format_session_prefix(cluster: &ClusterId, session: &SessionId) -> String {
    KeySpace { cluster: cluster.clone() }.format_session_prefix(session)
}

impl KeySpace {
    fn format_root(&self, name: &str) -> String {
        let prefix = blake3::hash(name.as_bytes()).as_bytes()[0] % PREFIX_COUNT;
        [&format!("{prefix:02x}"), "/", self.cluster.as_str()].concat()
    }

    pub(crate) fn format_marker_prefix(&self) -> String {
        format!("{}/stores/", self.format_root(self.cluster.as_str()))
    }

    pub(crate) fn format_marker_key(&self, id: StoreId) -> String {
        format!("{}{id}/cluster-marker", self.format_marker_prefix())
    }

    /// Returns the key of the marker that releases without store ids wrote.
    pub(crate) fn format_unbound_marker_key(&self) -> String {
        format!("{}/cluster-marker", self.format_root(self.cluster.as_str()))
    }

    /// Returns the prefix of the objects that name the store ids to which the cluster has moved.
    pub(crate) fn format_move_prefix(&self) -> String {
        format!("{}/moves/", self.format_root(self.cluster.as_str()))
    }

    pub(crate) fn format_challenge_key(&self, nonce: u64) -> String {
        format!("{}/replicas/{nonce:016x}", self.format_root(self.cluster.as_str()))
    }

    pub(crate) fn format_write_probe_key(&self) -> String {
        format!("{}/write-probe", self.format_root(self.cluster.as_str()))
    }

    pub(crate) fn format_lender_key(&self, session: &SessionId) -> String {
        format!("{}/lenders/{session}@", self.format_root(session.as_str()))
    }

    pub(crate) fn format_tombstone_key(&self, session: &SessionId) -> String {
        format!("{}/tombstones/{session}", self.format_root(session.as_str()))
    }

    /// Returns the key of an object of kind `note` beside the tombstone. No id contains `@`.
    pub(crate) fn format_note_key(&self, session: &SessionId, note: &str, floor: u64) -> String {
        format!("{}@{note}-{floor}", self.format_tombstone_key(session))
    }

    /// Returns the key of the hint of `kind` about the session or host `name`.
    pub(crate) fn format_hint_key(&self, kind: &str, name: &str) -> String {
        let escape = if check_listable_name(name).is_ok() { "" } else { "@" };
        format!("{}/hints/{kind}/{escape}{name}{escape}", self.format_root(name))
    }

    /// Returns the prefixes of all hints of `kind`.
    pub(crate) fn format_hint_prefixes(&self, kind: &str) -> Vec<String> {
        (0..PREFIX_COUNT)
            .map(|prefix| format!("{prefix:02x}/{}/hints/{kind}/", self.cluster))
            .collect()
    }

    /// Returns the prefix of the records of named snapshots and forks.
    pub(crate) fn format_catalog_prefix(&self) -> String {
        format!("{}/catalog/", self.format_root("catalog"))
    }

    pub(crate) fn format_template_record_prefix(&self) -> String {
        format!("{}/registrations/", self.format_root(self.cluster.as_str()))
    }

    /// Returns the prefix of the objects that record the counter floor of each restore.
    pub(crate) fn format_restore_prefix(&self) -> String {
        format!("{}/restores/", self.format_root(self.cluster.as_str()))
    }

    /// Returns, for each group of session ids, the prefixes of its objects and of its tombstones.
    pub(crate) fn format_session_roots(&self) -> Vec<[String; 2]> {
        let format_prefixes = |prefix| {
            ["sessions", "tombstones"].map(|kind| format!("{prefix:02x}/{}/{kind}/", self.cluster))
        };
        (0..PREFIX_COUNT).map(format_prefixes).collect()
    }

    pub(crate) fn format_session_prefix(&self, session: &SessionId) -> String {
        [&self.format_root(session.as_str()), "/sessions/", session.as_str(), "/"].concat()
    }

    /// Returns the prefix of the objects of each group of template names.
    pub(crate) fn format_template_roots(&self) -> Vec<String> {
        (0..PREFIX_COUNT).map(|it| format!("{it:02x}/{}/templates/", self.cluster)).collect()
    }

    /// Returns the name and the upload id, if `key` is that of a template's pack or manifest.
    pub(crate) fn parse_template_key(&self, key: &str) -> Option<(TemplateName, u64)> {
        let name = key.split('/').nth(3)?.parse().ok()?;
        let (upload, object) =
            key.strip_prefix(&self.format_template_prefix(&name))?.split_once('/')?;
        let upload_id = u64::from_be_bytes(hex::FromHex::from_hex(upload).ok()?);
        let (_, extension) = parse_object_name(object).filter(|_| !object.contains('/'))?;
        matches!(extension, "pack" | "manifest").then_some((name, upload_id))
    }

    /// Returns the prefix of every upload of the template `name`.
    pub(crate) fn format_template_prefix(&self, name: &TemplateName) -> String {
        [&self.format_root(name.as_str()), "/templates/", name.as_str(), "/"].concat()
    }

    /// Returns the prefix of every object that `origin`'s manifest can name directly.
    pub(crate) fn format_owner_prefix(&self, origin: &SnapshotOrigin) -> String {
        match origin {
            SnapshotOrigin::Session { session, .. } => self.format_session_prefix(session),
            SnapshotOrigin::Template { .. } => self.format_writer_prefix(origin),
        }
    }

    /// Returns the prefix of the objects that `writer` wrote.
    pub(crate) fn format_writer_prefix(&self, writer: &SnapshotOrigin) -> String {
        match writer {
            SnapshotOrigin::Session { session, id } => {
                format!("{}{id}/", self.format_session_prefix(session))
            }
            SnapshotOrigin::Template { name, upload_id, .. } => {
                self.format_upload_prefix(name, *upload_id)
            }
        }
    }

    pub(crate) fn format_upload_prefix(&self, name: &TemplateName, upload_id: u64) -> String {
        format!("{}{upload_id:016x}/", self.format_template_prefix(name))
    }

    pub(crate) fn format_manifest_key(&self, snapshot: &SnapshotRef) -> String {
        let id = hex::encode(truncate_hash(&snapshot.manifest.hash));
        [&self.format_writer_prefix(&snapshot.origin), &id, ".manifest"].concat()
    }

    pub(crate) fn format_unreported_hint_key(&self, writer: &SnapshotOrigin) -> String {
        [&self.format_writer_prefix(writer), UNREPORTED_HINT_NAME].concat()
    }

    /// Returns the snapshot's id if `key` is that of the hint of one of this cluster's unreported snapshots.
    pub(crate) fn parse_unreported_hint_key(&self, key: &str) -> Option<SnapshotId> {
        let id = key.ends_with(UNREPORTED_HINT_NAME).then(|| parse_writer(key))??;
        let writer = SnapshotOrigin::Session { session: key.split('/').nth(3)?.parse().ok()?, id };
        (key == self.format_unreported_hint_key(&writer)).then_some(id)
    }

    /// Returns the capture that wrote `key`, if that is a pack, manifest or hint of one of this cluster's sessions.
    pub(crate) fn parse_session_writer(&self, key: &str) -> Option<SnapshotId> {
        let writer = self.parse_session_key(key).map(|parts| parts.writer);
        writer.or_else(|| self.parse_unreported_hint_key(key))
    }

    pub(crate) fn format_pack_key(&self, writer: &SnapshotOrigin, id: &Hash) -> String {
        [&self.format_writer_prefix(writer), &hex::encode(id), ".pack"].concat()
    }

    /// Returns the writer of the pack or manifest `key` of this cluster. A template's lacks its platform.
    pub(crate) fn parse_origin(&self, key: &str) -> Option<SnapshotOrigin> {
        if let Some(SessionKey { session, writer, .. }) = self.parse_session_key(key) {
            return Some(SnapshotOrigin::Session { session, id: writer });
        }
        let (name, upload_id) = self.parse_template_key(key)?;
        Some(SnapshotOrigin::Template { name, upload_id, platform: None })
    }

    /// Returns `None` unless `key` is that of a pack or manifest of one of this cluster's sessions.
    pub(crate) fn parse_session_key(&self, key: &str) -> Option<SessionKey> {
        let session = key.split('/').nth(3)?.parse().ok()?;
        let (_, name) = key.strip_prefix(&self.format_session_prefix(&session))?.split_once('/')?;
        let writer = parse_writer(key)?;
        let (id, extension) = parse_object_name(name).filter(|_| !name.contains('/'))?;
        match extension {
            "pack" => Some(SessionKey { session, writer, pack_id: Some(id) }),
            "manifest" => Some(SessionKey { session, writer, pack_id: None }),
            _ => None,
        }
    }
}
