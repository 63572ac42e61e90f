//! The environment variables that a template defines.

use std::fs;
use std::path::Path;

use sandplane_guest_init::TEMPLATE_ENVIRONMENT_NAME;

use crate::environment::Variables;

/// Returns the variables of `/etc/environment`, and over them those of `template build --env`. Commands
/// can change the former, so each start reads it, and an invalid line does not prevent the start.
pub(crate) fn read_image_variables(root: &Path) -> Variables {
    // Reading a FIFO would block the agent.
    let read_file =
        |path: &Path| path.is_file().then(|| fs::read(path).ok()).flatten().unwrap_or_default();
    let mut variables =
        parse_assignments(&String::from_utf8_lossy(&read_file(&root.join("etc/environment"))));
    let template_file = read_file(&root.join("run").join(TEMPLATE_ENVIRONMENT_NAME));
    variables.extend(serde_json::from_slice::<Variables>(&template_file).unwrap_or_default());
    variables
}

/// Reads the format of `pam_env`: `[export] NAME=VALUE`, with optional quotes and without expansion.
fn parse_assignments(text: &str) -> Variables {
    let parse_line = |line: &str| {
        let (name, value) =
            line.trim().trim_start_matches("export ").trim_start().split_once('=')?;
        let unquoted =
            ['"', '\''].iter().find_map(|&quote| value.strip_prefix(quote)?.strip_suffix(quote));
        let is_name = !name.is_empty()
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        (is_name && !value.contains('\0'))
            .then(|| (name.to_owned(), unquoted.unwrap_or(value).to_owned()))
    };
    text.trim_start_matches('\u{feff}').lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn template_variables_override_the_valid_lines_of_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        assert_eq!(read_image_variables(root), Variables::new());
        ["etc", "run"].iter().for_each(|name| fs::create_dir(root.join(name)).unwrap());
        let text = "\u{feff}A=\"a b\"\r\n# B=1\n export C='$A=#'\nno assignment\n=1\nD=\0\nE=file";
        fs::write(root.join("etc/environment"), text).unwrap();
        fs::write(root.join("run").join(TEMPLATE_ENVIRONMENT_NAME), r#"{"E":"flag"}"#).unwrap();
        let expected = [("A", "a b"), ("C", "$A=#"), ("E", "flag")];
        assert_eq!(
            read_image_variables(root),
            expected.map(|(name, value)| (name.into(), value.into())).into()
        );
    }
}
