//! The sandbox's environment variables. They are on the guest's disk, so that they survive a
//! restart of the agent and a reboot.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::error::{AgentError, IoContext, reject_argument};
use crate::image_environment::read_image_variables;
use crate::state_directory::StateDirectory;

const FILE_NAME: &str = "environment.json";
/// The kernel's limit for `NAME=VALUE` and its NUL byte.
const MAX_VARIABLE_BYTES: usize = 128 << 10;
/// Half of the kernel's default limit for the environment and the arguments together.
const MAX_TOTAL_BYTES: usize = 1 << 20;

pub(crate) type Variables = BTreeMap<String, String>;

pub(crate) struct Environment {
    root: PathBuf,
    directory: StateDirectory,
    /// `None` until the file has been read. An unreadable file fails each command instead of the
    /// agent's start, so the file calls can still repair it.
    variables: Mutex<Option<Variables>>,
}

impl Environment {
    pub(crate) fn new(root: &Path, directory: StateDirectory) -> Self {
        Self { root: root.to_owned(), directory, variables: Mutex::default() }
    }

    /// Returns the image's variables, and over them the sandbox's.
    pub(crate) fn read_all_variables(&self) -> Result<Variables, AgentError> {
        let mut variables = read_image_variables(&self.root);
        variables.extend(self.load_variables()?.clone());
        Ok(variables)
    }

    fn load_variables(&self) -> Result<MappedMutexGuard<'_, Variables>, AgentError> {
        let mut variables = self.variables.lock();
        if variables.is_none() {
            let path = self.directory.get_path().join(FILE_NAME);
            *variables = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                result => result
                    .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
                    .with_path("read the sandbox's environment from", &path)?,
            };
        }
        Ok(MutexGuard::map(variables, Option::get_or_insert_default))
    }

    /// Returns once `additions` are durable.
    pub(crate) fn add_variables(&self, additions: Variables) -> Result<(), AgentError> {
        let mut variables = self.load_variables()?;
        let mut extended = variables.clone();
        extended.extend(additions);
        validate_variables(&extended)?;
        self.save_variables(&extended)
            .with_path("save the sandbox's environment in", self.directory.get_path())?;
        *variables = extended;
        Ok(())
    }

    fn save_variables(&self, variables: &Variables) -> io::Result<()> {
        let directory = self.directory.create_directory()?;
        let path = directory.join(FILE_NAME);
        let temporary_path = path.with_extension("partial");
        let mut options = File::options();
        let mut file =
            options.write(true).create(true).truncate(true).mode(0o600).open(&temporary_path)?;
        file.write_all(&serde_json::to_vec(variables)?)?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        File::open(directory)?.sync_all()
    }
}

pub(crate) fn validate_variables(variables: &Variables) -> Result<(), AgentError> {
    let mut total_bytes = 0;
    for (name, value) in variables {
        if name.is_empty() || name.contains(['=', '\0']) || value.contains('\0') {
            return Err(reject_argument(format_args!(
                "environment variable {name:?} has an empty name, `=` in its name, or a NUL byte"
            )));
        }
        let byte_count = name.len() + value.len() + "=\0".len();
        total_bytes += byte_count + size_of::<usize>();
        if byte_count > MAX_VARIABLE_BYTES || total_bytes > MAX_TOTAL_BYTES {
            return Err(reject_argument(format_args!(
                "environment variable {name:?} exceeds the limit of {MAX_VARIABLE_BYTES} bytes \
                 for one variable, or of {MAX_TOTAL_BYTES} for all"
            )));
        }
    }
    Ok(())
}
