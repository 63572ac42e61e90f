//! Copying a root file system to an ext4 image.

use std::io;
use std::path::Path;

use tokio::process::Command;

/// Takes the root file system, an empty directory, the image and the size. The journal lets a guest
/// boot after a crash. It and the inode tables of a sparse file are zeros already; initializing them
/// would make the guest dirty its disk. With an inode for each block, small files cannot exhaust them.
///
/// `tar` only warns about an attribute that it cannot set. Under `fakeroot` it sets no ACL, and a
/// file with attributes loses its type. The labels of SELinux and of other systems are left out.
///
/// `mke2fs` 1.47.0 stores only 32 bits of a time. `debugfs` sets the later times, with one process for
/// each file because a name can contain a newline. It exits with 0 after a failed command.
const SCRIPT: &str = r#"
set -e
PATH=$PATH:/usr/sbin:/sbin
root=$1
if [ ! -d "$1" ]; then
  root=$2
  mkdir -m 755 "$root"
  set -f
  options='--acls --xattrs --xattrs-include=user.* --xattrs-include=trusted.*
    --xattrs-include=security.* --xattrs-include=system.posix_acl_* --xattrs-exclude=security.selinux'
  if ! tar --list -vv $options --file "$1" 2>/dev/null | grep -q '^  [ax]: '; then
    options=
  elif [ -n "$FAKEROOTKEY" ]; then
    echo 'the archive has extended attributes or ACLs, which only root can unpack' >&2
    exit 1
  fi
  log=$(LC_ALL=C tar --extract --numeric-owner --same-owner --same-permissions $options \
    --anchored --exclude='./dev/*' --exclude='dev/*' --file "$1" --directory "$root" 2>&1) ||
    { printf '%s\n' "$log" >&2; exit 1; }
  if printf '%s\n' "$log" | grep --max-count 3 'Cannot set' >&2; then
    echo 'set TMPDIR to a file system with extended attributes and ACLs' >&2
    exit 1
  fi
fi
mke2fs -q -F -t ext4 -b 4096 -i 4096 -O has_journal \
  -E lazy_itable_init=0,lazy_journal_init=1,root_owner=0:0 -d "$root" "$3" "$4"
if find -H "$root" -newermt @2147483647 -printf '%Ts /%P\0' |
  LC_ALL=C sed -zE 's/"/""/g; s/^([0-9]+) (.*)/set_inode_field "\2" mtime @\1/' |
  xargs -0 -r -n 1 debugfs -w "$3" -R 2>&1 | grep -av '^debugfs [0-9]' >&2; then
  echo 'cannot set a modification time after the year 2038' >&2
  exit 1
fi
"#;

/// Fills the first `size_bytes` of `image`, which are zeros, from the directory or archive `rootfs`.
pub(super) async fn create_file_system(
    rootfs: &Path,
    scratch_directory: &Path,
    image: &Path,
    size_bytes: u64,
) -> io::Result<()> {
    // Only root can give the unpacked files their owners.
    let needs_fakeroot = !rustix::process::geteuid().is_root() && !rootfs.is_dir();
    let program = if needs_fakeroot { "fakeroot" } else { "env" };
    let output = Command::new(program)
        .args(["sh", "-c", SCRIPT, "sh"])
        .args([&std::path::absolute(rootfs)?, &scratch_directory.join("root"), image])
        .arg(format!("{}k", size_bytes >> 10))
        .kill_on_drop(true)
        .output()
        .await
        .map_err(|error| io::Error::other(format!("{program}: {error}")))?;
    match output.status.success() {
        true => Ok(()),
        false => Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned())),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::time::{Duration, SystemTime};

    use super::*;

    #[tokio::test]
    async fn modification_time_after_2038_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let (rootfs, image) = (directory.path().join("rootfs"), directory.path().join("image"));
        std::fs::create_dir(&rootfs).unwrap();
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(2_540_000_000);
        File::create(rootfs.join("a \"b\"\n")).unwrap().set_modified(time).unwrap();
        File::create(&image).unwrap().set_len(16 << 20).unwrap();
        create_file_system(&rootfs, directory.path(), &image, 16 << 20).await.unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", r#"PATH=$PATH:/usr/sbin:/sbin debugfs -R "stat <12>" "$0""#]);
        let report = String::from_utf8(command.arg(image).output().await.unwrap().stdout).unwrap();
        let line = report.lines().find(|line| line.contains("mtime:"));
        assert!(line.is_some_and(|line| line.ends_with(" 2050")), "{report}");
    }
}
