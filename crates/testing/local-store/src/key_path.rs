//! The one-to-one mapping between object keys and relative file paths.
//!
//! A key is percent-encoded into one file name, slashes included. A name too long for the file
//! system continues in subdirectories, whose names end in a character that is always escaped.

use std::path::{Path, PathBuf};

use percent_encoding::{percent_decode_str, percent_encode_byte};

const MAX_COMPONENT_BYTES: usize = 240;
const DIRECTORY_SUFFIX: char = '+';

pub(crate) fn encode_key(key: &str) -> PathBuf {
    let mut path = PathBuf::new();
    let mut component = String::new();
    for byte in key.bytes() {
        if component.len() >= MAX_COMPONENT_BYTES {
            component.push(DIRECTORY_SUFFIX);
            path.push(std::mem::take(&mut component));
        }
        // Escaping a leading dot excludes `.` and `..`.
        let is_inner_dot = byte == b'.' && !component.is_empty();
        if byte.is_ascii_alphanumeric() || b"-_".contains(&byte) || is_inner_dot {
            component.push(byte.into());
        } else {
            component.push_str(percent_encode_byte(byte));
        }
    }
    path.join(component)
}

/// Returns `None` if no key encodes to `path`.
pub(crate) fn decode_key(path: &Path) -> Option<String> {
    let encoded = path.to_str()?.replace([DIRECTORY_SUFFIX, '/'], "");
    let key = percent_decode_str(&encoded).decode_utf8().ok()?.into_owned();
    (encode_key(&key) == path).then_some(key)
}

#[cfg(test)]
mod tests {
    use std::path::Component;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn key_round_trips_through_a_path_inside_the_bucket(
            key in "[./]{1,4}|a{238,242}[./]{1,3}|[a./+%é\\x00]{1,512}"
        ) {
            let path = encode_key(&key);
            for component in path.components() {
                prop_assert!(matches!(component, Component::Normal(name) if name.len() <= 255));
            }
            prop_assert_eq!(decode_key(&path), Some(key));
        }
    }

    #[test]
    fn foreign_file_names_are_not_keys() {
        for name in [".hidden", "a b", "a%2fb", "%FF", "directory/file"] {
            assert_eq!(decode_key(Path::new(name)), None, "{name}");
        }
    }
}
