//! The guest's users and groups. A statically linked program cannot use the C library's lookups.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::extract::FromRequestParts;
use base64::prelude::{BASE64_STANDARD, Engine};
use http::request::Parts;
use http::{HeaderMap, header};

use crate::Agent;
use crate::error::{AgentError, IoContext, reject_argument};

/// A request without a user name uses the first of these that exists.
const DEFAULT_USER_NAMES: [&str; 2] = ["user", "root"];
/// As under a container runtime, root needs no entry in the image.
const DEFAULT_ROOT_ROW: &str = "root:x:0:0::/root:";

/// The user that a request acts for.
#[derive(Clone, Debug)]
pub(crate) struct Account {
    pub(crate) name: String,
    pub(crate) user_id: u32,
    pub(crate) group_id: u32,
    pub(crate) supplementary_group_ids: Vec<u32>,
    pub(crate) home: PathBuf,
    pub(crate) shell: String,
}

impl Account {
    /// Resolves a relative `path`, or one that starts with `~`, against the home directory.
    pub(crate) fn resolve_path(&self, path: &str) -> PathBuf {
        let path = Path::new(path);
        self.home.join(path.strip_prefix("~").unwrap_or(path)).components().collect()
    }
}

/// Extracts the user name of `Authorization: Basic`, which has no password.
impl FromRequestParts<Arc<Agent>> for Account {
    type Rejection = AgentError;

    async fn from_request_parts(parts: &mut Parts, agent: &Arc<Agent>) -> Result<Self, AgentError> {
        let name = parse_user_name(&parts.headers)?;
        Accounts::read(&agent.accounts_directory)?.find_account(name.as_deref())
    }
}

fn parse_user_name(headers: &HeaderMap) -> Result<Option<String>, AgentError> {
    let Some(value) = headers.get(header::AUTHORIZATION) else { return Ok(None) };
    let decode = || {
        let bytes = BASE64_STANDARD.decode(value.as_bytes().strip_prefix(b"Basic ")?).ok()?;
        Some(str::from_utf8(&bytes).ok()?.split_once(':')?.0.to_owned())
    };
    decode()
        .map(Some)
        .ok_or_else(|| reject_argument("expected `Authorization: Basic <base64 of USER:>`"))
}

/// The contents of `passwd` and `group`. Commands can change them, so each request reads them.
pub(crate) struct Accounts {
    passwd: String,
    group: String,
}

impl Accounts {
    pub(crate) fn read(directory: &Path) -> Result<Self, AgentError> {
        let read_table = |name| {
            let path = directory.join(name);
            match std::fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
                result => {
                    Ok(String::from_utf8_lossy(&result.with_path("read", &path)?).into_owned())
                }
            }
        };
        Ok(Self { passwd: read_table("passwd")?, group: read_table("group")? })
    }

    pub(crate) fn find_account(&self, name: Option<&str>) -> Result<Account, AgentError> {
        let names = name.as_ref().map_or(&DEFAULT_USER_NAMES[..], std::slice::from_ref);
        let account = names.iter().find_map(|name| self.parse_account(name));
        account.ok_or_else(|| reject_argument(format_args!("user {:?} does not exist", names[0])))
    }

    fn parse_account(&self, name: &str) -> Option<Account> {
        let row = parse_rows(&self.passwd)
            .chain(parse_rows(DEFAULT_ROOT_ROW))
            .find(|row| row[0] == name)?;
        let [_, _, user_id, group_id, _, home, shell] = row[..] else { return None };
        let supplementary_group_ids = parse_rows(&self.group)
            .filter(|row| row.get(3).is_some_and(|members| members.split(',').any(|it| it == name)))
            .filter_map(|row| row[2].parse().ok());
        Some(Account {
            name: name.to_owned(),
            user_id: user_id.parse().ok()?,
            group_id: group_id.parse().ok()?,
            supplementary_group_ids: supplementary_group_ids.collect(),
            home: home.into(),
            shell: if shell.is_empty() { "/bin/sh" } else { shell }.to_owned(),
        })
    }

    pub(crate) fn get_user_name(&self, user_id: u32) -> String {
        find_name(&self.passwd, user_id)
    }

    pub(crate) fn get_group_name(&self, group_id: u32) -> String {
        find_name(&self.group, group_id)
    }
}

fn parse_rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
    table.lines().map(|line| line.split(':').collect())
}

/// Returns the name in the row of `id`, or else `id` itself.
fn find_name(table: &str, id: u32) -> String {
    let id = id.to_string();
    parse_rows(table)
        .find(|row| row.get(2) == Some(&id.as_str()))
        .map_or(id, |row| row[0].to_owned())
}
