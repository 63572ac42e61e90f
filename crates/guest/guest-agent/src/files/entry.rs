//! The message `filesystem.EntryInfo`.

use std::borrow::Cow;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use jiff::Timestamp;
use serde_json::{Value, json};

use super::attributes::read_metadata;
use crate::account::Accounts;

/// Describes `path` itself. The type of a symbolic link is that of its target, if it has one.
pub(super) fn describe_entry(accounts: &Accounts, path: &Path) -> io::Result<Value> {
    let metadata = path.symlink_metadata()?;
    // As in E2B, the target is absolute, unless the link is broken.
    let resolve_link = || path.canonicalize().or_else(|_| path.read_link());
    let link_target = metadata.is_symlink().then(resolve_link).transpose()?;
    let file_type = match path.metadata() {
        Ok(target) if target.is_dir() => "FILE_TYPE_DIRECTORY",
        Err(_) if metadata.is_symlink() => "FILE_TYPE_SYMLINK",
        _ => "FILE_TYPE_FILE",
    };
    let type_letter = if metadata.is_symlink() {
        'L'
    } else if metadata.is_dir() {
        'd'
    } else {
        '-'
    };
    Ok(json!({
        "name": get_file_name(path),
        "type": file_type,
        "path": path.to_string_lossy(),
        "size": metadata.len().to_string(),
        "mode": metadata.mode() & 0o777,
        "permissions": format!("{type_letter}{}", format_permissions(metadata.mode())),
        "owner": accounts.get_user_name(metadata.uid()),
        "group": accounts.get_group_name(metadata.gid()),
        "modifiedTime": clamp_time(metadata.modified()?),
        // The target of a link may not exist.
        "metadata": read_metadata(path).unwrap_or_default(),
        "isSymlink": metadata.is_symlink(),
        "symlinkTarget": link_target.as_deref().map(Path::to_string_lossy),
    }))
}

/// The SDKs cannot decode a listing that has a time outside the years 1 to 9999.
fn clamp_time(time: SystemTime) -> Timestamp {
    const MIN_TIME: Timestamp = Timestamp::constant(-62_135_596_800, 0);
    let limit = if time < UNIX_EPOCH { MIN_TIME } else { Timestamp::MAX };
    Timestamp::try_from(time).map_or(limit, |it| it.max(MIN_TIME))
}

pub(super) fn get_file_name(path: &Path) -> Cow<'_, str> {
    path.file_name().unwrap_or(path.as_os_str()).to_string_lossy()
}

fn format_permissions(mode: u32) -> String {
    let letters = "rwxrwxrwx".char_indices();
    letters.map(|(index, letter)| if mode & (0o400 >> index) == 0 { '-' } else { letter }).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn modification_time_stays_within_the_years_that_the_sdks_decode() {
        for (time, expected_date) in [
            (UNIX_EPOCH - Duration::from_secs(1 << 50), "0001-01-01"),
            (UNIX_EPOCH - Duration::from_secs(1 << 36), "0001-01-01"),
            (UNIX_EPOCH, "1970-01-01"),
            (UNIX_EPOCH + Duration::from_secs(1 << 50), "9999-12-30"),
        ] {
            assert_eq!(&clamp_time(time).to_string()[..10], expected_date);
        }
    }
}
