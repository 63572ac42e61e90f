//! The keys of the archive's objects. Numbers have a fixed width, so listings are in numeric order.

use sandplane_lifecycle::ClusterId;

use crate::Base;
use crate::segment::Hash;

/// Returns the prefix of the keys of all objects of the archived log of `cluster`.
pub fn format_archive_prefix(cluster: &ClusterId) -> String {
    format!("archive/{cluster}/")
}

#[derive(Clone)]
pub(crate) struct KeySpace {
    root: String,
}

impl KeySpace {
    pub(crate) fn new(cluster: &ClusterId) -> Self {
        Self { root: format_archive_prefix(cluster) }
    }

    pub(crate) fn format_segment_prefix(&self) -> String {
        format!("{}log/", self.root)
    }

    pub(crate) fn format_segment_key(&self, sequence: u64) -> String {
        format!("{}{sequence:020}", self.format_segment_prefix())
    }

    pub(crate) fn format_copy_prefix(&self) -> String {
        format!("{}copies/", self.root)
    }

    /// Returns the key of a segment's copy, which no other segment can replace.
    pub(crate) fn format_copy_key(&self, sequence: u64, hash: Hash) -> String {
        format!("{}{sequence:020}-{}", self.format_copy_prefix(), blake3::Hash::from(hash))
    }

    pub(crate) fn format_base_prefix(&self) -> String {
        format!("{}base/", self.root)
    }

    pub(crate) fn format_part_key(&self, base: &Base, part_index: u32) -> String {
        let Base { first_sequence, nonce, .. } = base;
        format!("{}{first_sequence:020}-{nonce:016x}-{part_index:05}", self.format_base_prefix())
    }

    pub(crate) fn format_probe_key(&self) -> String {
        format!("{}condition-probe", self.root)
    }
}

/// Returns the sequence number in the key of a segment, of its copy, or of a part of a base.
pub(crate) fn parse_sequence(key: &str) -> Option<u64> {
    key.rsplit('/').next()?.split('-').next().filter(|number| number.len() == 20)?.parse().ok()
}
