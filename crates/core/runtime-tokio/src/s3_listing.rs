//! Hides the listed keys that `object_store` cannot represent. It fails a whole page for a key with an
//! empty segment, and turns `a/` into `a`. Only other programs write such keys.

use bytes::Bytes;

use crate::s3::parse_key;

/// Returns the XML document `listing` without the entries whose keys [`parse_key`] refuses.
///
/// XML escapes `<` in text, so a search for a tag cannot match a key.
pub(crate) fn remove_foreign_keys(listing: Bytes) -> Bytes {
    let text = String::from_utf8_lossy(&listing);
    let mut entries = text.split("<Contents>");
    let mut output = entries.next().unwrap_or_default().to_owned();
    for entry in entries {
        let key = entry.split_once("<Key>").and_then(|(_, rest)| rest.split_once("</Key>"));
        match entry
            .split_once("</Contents>")
            .filter(|_| key.is_some_and(|(key, _)| is_foreign(key)))
        {
            Some((_, rest)) => output.push_str(rest),
            None => output.extend(["<Contents>", entry]),
        }
    }
    output.into()
}

fn is_foreign(escaped_key: &str) -> bool {
    !quick_xml::escape::unescape(escaped_key).is_ok_and(|key| parse_key(&key).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_listing(keys: &[&str]) -> Bytes {
        let entries =
            keys.iter().map(|key| format!("<Contents><Key>{key}</Key><Size>1</Size></Contents>"));
        format!("<Result>{}<IsTruncated>false</IsTruncated></Result>", entries.collect::<String>())
            .into()
    }

    #[test]
    fn only_keys_that_no_request_can_name_are_removed() {
        let listing =
            format_listing(&["a//b", "a/b", "a/../b", "a/b/", "a/&amp;&#34;", "a/&#x1;", "a/&#0;"]);
        assert_eq!(remove_foreign_keys(listing), format_listing(&["a/b", "a/&amp;&#34;"]));
    }
}
