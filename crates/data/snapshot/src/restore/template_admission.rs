//! Choosing the templates that a host's cache holds whole.
//!
//! A copy costs as much as several resumes, so least-recently-used replacement would download more
//! templates than sessions once they exceed the cache. Only a clearly more popular template replaces
//! another.

use std::sync::Arc;

use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef, TemplateName};
use sandplane_testpoint::record_coverage;

use super::source::Template;
use crate::SnapshotEngine;

/// Limit on the decoded manifests.
const MAX_TEMPLATES: usize = 256;
/// Whole templates use at most one in this many bytes of the cache.
const CACHE_SHARE_DIVISOR: u64 = 2;
/// A template replaces others if it has this many times their restores, plus the margin.
const REPLACEMENT_FACTOR: u64 = 2;
const REPLACEMENT_MARGIN: u64 = 8;
/// Every restore count is halved after this many restores, so that old popularity fades.
const RESTORES_PER_HALVING: u64 = 256;

struct Entry {
    template: Arc<Template>,
    restore_count: u64,
    /// Whether the cache holds the template whole, or is about to.
    is_admitted: bool,
}

impl Entry {
    fn revoke_admission(&mut self) {
        self.is_admitted = false;
        self.template.copy.release_packs();
    }
}

/// The templates that a host has read, by age.
#[derive(Default)]
pub(crate) struct TemplateTable {
    entries: Vec<Entry>,
    restore_count: u64,
}

impl TemplateTable {
    fn find_index(&self, snapshot: &SnapshotRef) -> Option<usize> {
        self.entries.iter().position(|entry| entry.template.snapshot == *snapshot)
    }

    pub(super) fn find_template(&self, snapshot: &SnapshotRef) -> Option<Arc<Template>> {
        self.find_index(snapshot).map(|index| self.entries[index].template.clone())
    }

    /// Adds `template` unless the table has one of its snapshot. Returns the table's.
    pub(super) fn add_template(&mut self, template: Template) -> Arc<Template> {
        if let Some(template) = self.find_template(&template.snapshot) {
            return template;
        }
        if self.entries.len() == MAX_TEMPLATES {
            let get_value = |index: &usize| {
                (self.entries[*index].is_admitted, self.entries[*index].restore_count)
            };
            let index = (0..MAX_TEMPLATES).min_by_key(get_value).unwrap_or_default();
            self.entries.remove(index).revoke_admission();
        }
        let template = Arc::new(template);
        self.entries.push(Entry {
            template: template.clone(),
            restore_count: 0,
            is_admitted: false,
        });
        template
    }

    pub(super) fn record_restore(&mut self, snapshot: &SnapshotRef) {
        let Some(index) = self.find_index(snapshot) else { return };
        self.entries[index].restore_count += 1;
        self.restore_count += 1;
        if self.restore_count.is_multiple_of(RESTORES_PER_HALVING) {
            self.entries.iter_mut().for_each(|entry| entry.restore_count /= 2);
        }
    }

    /// Returns whether a cache of `cache_bytes` should hold all of the template `snapshot`, and
    /// revokes the admission of those that it replaces.
    pub(super) fn admit_template(&mut self, snapshot: &SnapshotRef, cache_bytes: u64) -> bool {
        let Some(index) = self.find_index(snapshot) else { return false };
        let entries = &mut self.entries;
        let mut others: Vec<_> =
            (0..entries.len()).filter(|&it| it != index && entries[it].is_admitted).collect();
        others.sort_by_key(|&other| entries[other].restore_count);
        let get_bytes = |index: &usize| entries[*index].template.stored_bytes;
        let mut total_bytes = get_bytes(&index) + others.iter().map(get_bytes).sum::<u64>();
        let max_bytes = cache_bytes / CACHE_SHARE_DIVISOR;
        others.retain(|other| {
            let is_replaced = total_bytes > max_bytes;
            total_bytes -= if is_replaced { get_bytes(other) } else { 0 };
            is_replaced
        });
        let replaced_count: u64 = others.iter().map(|&other| entries[other].restore_count).sum();
        let min_count = replaced_count * REPLACEMENT_FACTOR + REPLACEMENT_MARGIN;
        if total_bytes > max_bytes
            || (!others.is_empty() && entries[index].restore_count < min_count)
        {
            record_coverage("template_not_admitted");
            entries[index].revoke_admission();
            return false;
        }
        others.into_iter().for_each(|other| entries[other].revoke_admission());
        entries[index].is_admitted = true;
        true
    }

    pub(super) fn count_admitted_bytes(&self) -> u64 {
        let entries = self.entries.iter().filter(|entry| entry.is_admitted);
        entries.map(|entry| entry.template.stored_bytes).sum()
    }

    pub(super) fn is_admitted(&self, snapshot: &SnapshotRef) -> bool {
        self.find_index(snapshot).is_some_and(|index| self.entries[index].is_admitted)
    }

    pub(super) fn revoke_admission(&mut self, snapshot: &SnapshotRef) {
        self.find_index(snapshot).inspect(|&index| self.entries[index].revoke_admission());
    }
}

impl SnapshotEngine {
    /// Returns the templates that the cache holds whole, or is copying.
    pub fn list_cached_templates(&self) -> Vec<TemplateName> {
        let table = self.shared.templates.lock();
        let get_name = |entry: &Entry| match &entry.template.snapshot.origin {
            SnapshotOrigin::Template { name, .. } if entry.is_admitted => Some(name.clone()),
            _ => None,
        };
        table.entries.iter().filter_map(get_name).collect()
    }
}
