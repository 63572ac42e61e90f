//! Selects one page of a listing from an ordered set of keys, in O(page length × log n).

use std::collections::BTreeSet;
use std::ops::Bound;

pub(crate) struct ListQuery {
    pub(crate) prefix: String,
    /// Keys that contain this after `prefix` are grouped into a common prefix. Empty for none.
    pub(crate) delimiter: String,
    /// Only keys and common prefixes above this are listed.
    pub(crate) start_after: String,
    pub(crate) max_entries: usize,
}

#[derive(Default)]
pub(crate) struct ListPage {
    pub(crate) keys: Vec<String>,
    pub(crate) common_prefixes: Vec<String>,
    /// The `start_after` of the next page, if there is one.
    pub(crate) next_start_after: Option<String>,
}

impl ListQuery {
    pub(crate) fn select_page(&self, keys: &BTreeSet<String>) -> ListPage {
        let seek = |start: &str| keys.range::<str, _>((Bound::Included(start), Bound::Unbounded));
        let mut page = ListPage::default();
        let mut last_entry = self.start_after.as_str();
        let mut remaining_keys = seek(last_entry.max(&self.prefix));
        while let Some(key) = remaining_keys.next().filter(|key| key.starts_with(&self.prefix)) {
            let common_prefix = self.find_common_prefix(key);
            let entry = common_prefix.unwrap_or(key);
            if entry <= last_entry {
                continue;
            }
            if page.keys.len() + page.common_prefixes.len() == self.max_entries {
                page.next_start_after = (self.max_entries > 0).then(|| last_entry.to_owned());
                break;
            }
            last_entry = entry;
            if common_prefix.is_some() {
                page.common_prefixes.push(entry.to_owned());
                remaining_keys = seek(&format!("{entry}{}", char::MAX));
            } else {
                page.keys.push(entry.to_owned());
            }
        }
        page
    }

    fn find_common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let offset = key[self.prefix.len()..].find(&self.delimiter)?;
        (!self.delimiter.is_empty())
            .then(|| &key[..self.prefix.len() + offset + self.delimiter.len()])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn pages_contain_each_entry_once(
            keys in prop::collection::btree_set("[ab/\u{10ffff}]{1,4}", 0..60),
            prefix in "[ab/]{0,2}",
            delimiter in "/?",
            max_entries in 1..5_usize,
        ) {
            let expected: BTreeSet<String> = keys
                .iter()
                .filter_map(|key| key.strip_prefix(&prefix))
                .map(|rest| match rest.split_once('/') {
                    Some((segment, _)) if delimiter == "/" => format!("{prefix}{segment}/"),
                    _ => format!("{prefix}{rest}"),
                })
                .collect();
            let mut query = ListQuery { prefix, delimiter, start_after: String::new(), max_entries };
            let mut listed = Vec::new();
            loop {
                let page = query.select_page(&keys);
                let mut entries = [page.keys, page.common_prefixes].concat();
                prop_assert!(entries.len() <= max_entries);
                entries.sort();
                listed.extend(entries);
                let Some(start_after) = page.next_start_after else { break };
                query.start_after = start_after;
            }
            prop_assert_eq!(listed, Vec::from_iter(expected));
        }
    }
}
