//! Keeps a requested `PATH` in a login shell, which the SDKs use for every command. The
//! `/etc/profile` of most images replaces `PATH`, and then runs the scripts in `/etc/profile.d`.

use std::path::Path;
use std::{fs, io};

/// Carries the requested `PATH` to [`SCRIPT`].
pub(crate) const PATH_VARIABLE: &str = "SANDPLANE_PATH";
/// It runs first, so that the image's own scripts can extend `PATH`.
const SCRIPT_PATH: &str = "etc/profile.d/00-sandplane-path.sh";
const SCRIPT: &str = r#"# Written by sandplane-guest-agent. Restores the PATH that a command was started with.
if [ -n "${SANDPLANE_PATH+set}" ]; then
  export PATH="$SANDPLANE_PATH"
  unset SANDPLANE_PATH
fi
"#;

/// Does nothing in an image without `/etc/profile.d`.
pub(crate) fn install_profile_script(root: &Path) {
    let path = root.join(SCRIPT_PATH);
    if !fs::read(&path).is_ok_and(|contents| contents == SCRIPT.as_bytes())
        && let Err(error) = fs::write(&path, SCRIPT)
        && error.kind() != io::ErrorKind::NotFound
    {
        eprintln!("cannot write {}: {error}", path.display());
    }
}
