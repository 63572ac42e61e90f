//! Completes a root file system as a container runtime does: an image lacks the files that describe its
//! machine, and can lack directories or have dangling links in their place.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::path::Path;

use sandplane_guest_init::HOST_NAME;

const DIRECTORIES: [(&str, u32); 5] =
    [("etc", 0o755), ("root", 0o700), ("tmp", 0o1777), ("var/tmp", 0o1777), ("run/lock", 0o1777)];
/// An entry is added unless the file has its first name.
const HOST_ENTRIES: [(&str, &str); 3] =
    [("127.0.0.1", "localhost"), ("::1", "ip6-localhost ip6-loopback"), ("127.0.0.1", HOST_NAME)];
const MAX_LINK_DEPTH: u32 = 8;

/// Creates what the image at `root` lacks. A failure, as on a full disk, does not prevent the boot.
pub(crate) fn complete_image(root: &Path) {
    let apply_step = |path: &str, step: &dyn Fn(&Path) -> io::Result<()>| {
        if let Err(error) = step(&root.join(path)) {
            eprintln!("cannot prepare /{path}: {error}");
        }
    };
    for (path, mode) in DIRECTORIES {
        apply_step(path, &|path| create_directory(path, mode));
    }
    apply_step("etc/hosts", &add_host_entries);
    apply_step("etc/hostname", &|path| replace_file(path, format!("{HOST_NAME}\n").as_bytes()));
    for (path, target) in [("etc/mtab", "/proc/mounts"), ("var/run", "/run")] {
        apply_step(path, &|path| {
            path.symlink_metadata().map(drop).or_else(|_| symlink(target, path))
        });
    }
}

/// Makes `path` a directory, unless it is one. It replaces a file, and creates the target of a link.
pub(crate) fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    create_linked_directory(path, mode, MAX_LINK_DEPTH)
}

fn create_linked_directory(path: &Path, mode: u32, remaining_depth: u32) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_linked_directory(parent, 0o755, remaining_depth)?;
    match (fs::read_link(path), remaining_depth) {
        (Ok(target), 1..) => {
            return create_linked_directory(&parent.join(target), mode, remaining_depth - 1);
        }
        (Err(error), _) if error.kind() == ErrorKind::NotFound => {}
        _ => fs::remove_file(path)?,
    }
    fs::create_dir(path)?;
    fs::set_permissions(path, Permissions::from_mode(mode))
}

/// Replaces the file or link `path`, unless it has `contents`.
pub(crate) fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    if path.is_file() && fs::read(path)? == contents {
        return Ok(());
    }
    let temporary_path = path.with_added_extension("partial");
    fs::write(&temporary_path, contents)?;
    fs::rename(temporary_path, path)
}

fn add_host_entries(path: &Path) -> io::Result<()> {
    let mut contents = if path.is_file() { fs::read(path)? } else { Vec::new() };
    let text = String::from_utf8_lossy(&contents).to_lowercase();
    let lines = text.lines().filter_map(|line| line.split('#').next());
    let known_names: Vec<_> = lines.flat_map(|line| line.split_whitespace().skip(1)).collect();
    for (address, names) in HOST_ENTRIES {
        if !names.split(' ').take(1).all(|name| known_names.contains(&name)) {
            contents.extend(contents.last().is_some_and(|&byte| byte != b'\n').then_some(b'\n'));
            contents.extend(format!("{address} {names}\n").bytes());
        }
    }
    replace_file(path, &contents)
}

/// Copies the directories, files and links in `source` to `target`, with their owners and modes.
pub(crate) fn copy_tree(source: &Path, target: &Path) -> io::Result<()> {
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (source, target, metadata) =
            (entry.path(), target.join(entry.file_name()), entry.metadata()?);
        if metadata.is_symlink() {
            symlink(fs::read_link(source)?, &target)?;
            continue;
        } else if metadata.is_dir() {
            fs::create_dir(&target).and_then(|()| copy_tree(&source, &target))?;
        } else if metadata.is_file() {
            fs::copy(source, &target)?;
        } else {
            continue;
        }
        lchown(&target, Some(metadata.uid()), Some(metadata.gid()))?;
        fs::set_permissions(&target, metadata.permissions())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_directories_and_dangling_links_are_tolerated() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        symlink("missing/configuration", root.join("etc")).unwrap();
        symlink("tmp", root.join("tmp")).unwrap();
        fs::write(root.join("var"), "").unwrap();
        complete_image(root);
        for (path, expected_mode) in DIRECTORIES {
            assert_eq!(root.join(path).metadata().unwrap().mode(), libc::S_IFDIR | expected_mode);
        }
        assert!(root.join("missing/configuration/hosts").is_file());

        let path = root.join("etc/resolv.conf");
        symlink("../run/systemd/resolve/stub-resolv.conf", &path).unwrap();
        replace_file(&path, b"contents").unwrap();
        assert_eq!(fs::read(path).unwrap(), b"contents");
    }

    #[test]
    fn host_entries_of_the_image_are_kept_and_completed_once() {
        let directory = tempfile::tempdir().unwrap();
        let (path, original) =
            (directory.path().join("hosts"), "127.0.0.1\tLocalHost\r\n192.0.2.1 db # sandbox");
        fs::write(&path, original).unwrap();
        for _ in 0..2 {
            add_host_entries(&path).unwrap();
            let expected =
                format!("{original}\n::1 ip6-localhost ip6-loopback\n127.0.0.1 sandbox\n");
            assert_eq!(fs::read_to_string(&path).unwrap(), expected);
        }
    }
}
