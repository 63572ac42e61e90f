//! Takes settings from flags, the environment and a TOML file, in this precedence.
//!
//! A setting is a flag that has an environment variable. Values from the file become the flags'
//! defaults, so `clap` parses and checks every source in the same way.

use std::collections::BTreeSet;
use std::env;
use std::ffi::{OsStr, OsString};
use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::builder::Resettable;
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, Error, Parser};
use sandplane_local_cluster::read_text_file;
use serde::de::DeserializeOwned;

use crate::arguments::SECRET_VARIABLES;
use crate::output::print_diagnostic;

const VARIABLE_PREFIX: &str = "SANDPLANE_";
const CONFIG_VARIABLE: &str = "SANDPLANE_CONFIG";
const MAX_FILE_BYTES: u64 = 1 << 20;

/// Parses the process's arguments, its environment and the file that `--config` names.
pub(crate) fn parse_arguments<T: Parser>() -> Result<T, Error> {
    let without_environment = map_arguments(T::command(), &|arg| arg.env(Resettable::Reset));
    let flags = without_environment.clone().ignore_errors(true).try_get_matches();
    // `--help` and `--version` end the first pass. The full command prints them.
    let Ok(flags) = flags else { return T::try_parse() };
    let subcommands = std::iter::successors(flags.subcommand(), |(_, flags)| flags.subcommand());
    let settings = list_settings(&T::command(), subcommands.map(|(name, _)| name));

    let mut config_file = flags.get_one::<PathBuf>("config").cloned();
    let mut command = without_environment;
    if flags.get_one("ignore_environment") != Some(&true) {
        command = T::command();
        config_file = config_file.or(env::var_os(CONFIG_VARIABLE).map(PathBuf::from));
        check_environment(&command, &settings)?;
    }
    if let Some(path) = config_file {
        let table: toml::Table =
            read_toml_file(&path).map_err(|it| create_error(format!("{it:#}")))?;
        for (key, value) in table {
            let values = convert_file_value(&settings, &key, value, &path)?;
            command = map_arguments(command, &|arg| {
                if arg.get_id() == &key { arg.default_values(&values).required(false) } else { arg }
            });
        }
    }
    T::from_arg_matches(&match_arguments(command)?)
}

/// Applies the precedence to `cluster` and `coordinators`, which are two settings for one choice.
fn match_arguments(command: Command) -> Result<ArgMatches, Error> {
    let matches = command.clone().try_get_matches()?;
    // The innermost subcommand has the values of all global flags.
    let subcommands = std::iter::successors(Some(&matches), |it| Some(it.subcommand()?.1));
    let innermost = subcommands.last().unwrap_or(&matches);
    let get_source =
        |id| innermost.try_contains_id(id).ok().and_then(|_| innermost.value_source(id));
    use ValueSource::{CommandLine, DefaultValue, EnvVariable};
    match (get_source("cluster"), get_source("coordinators")) {
        (Some(CommandLine), Some(EnvVariable | DefaultValue)) => {
            let reset_coordinators = |arg: Arg| match arg.get_id() == "coordinators" {
                true => arg.env(Resettable::Reset).default_value(Resettable::Reset),
                false => arg,
            };
            map_arguments(command, &reset_coordinators).try_get_matches()
        }
        // A flag can name the file, so neither source is clearly the intended one.
        (Some(EnvVariable), Some(DefaultValue)) => Err(create_error(
            "SANDPLANE_CLUSTER and the key `coordinators` of the configuration file both select a \
             cluster; unset one, or pass --cluster or --coordinators",
        )),
        _ => Ok(matches),
    }
}

/// Reads a TOML file. The error names the file, the line and the cause.
pub(crate) fn read_toml_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let text = read_text_file(path, MAX_FILE_BYTES)?;
    // The error's own text quotes the line. In a malformed or mistaken file that can be a secret.
    if let Err(error) = text.parse::<toml::Table>() {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        bail!("invalid file {}: line {line_number}: {}", path.display(), error.message());
    }
    toml::from_str(&text).with_context(|| format!("invalid file {}", path.display()))
}

fn map_arguments(command: Command, update: &dyn Fn(Arg) -> Arg) -> Command {
    command.mut_args(update).mut_subcommands(|subcommand| map_arguments(subcommand, update))
}

/// Returns the settings of `root` and of each subcommand along `path`.
fn list_settings<'a>(root: &Command, mut path: impl Iterator<Item = &'a str>) -> Vec<Arg> {
    std::iter::successors(Some(root), |command| command.find_subcommand(path.next()?))
        .flat_map(Command::get_arguments)
        .filter(|arg| arg.get_env().is_some())
        .cloned()
        .collect()
}

fn list_variables(command: &Command) -> BTreeSet<&OsStr> {
    let own_variables = command.get_arguments().filter_map(Arg::get_env);
    own_variables.chain(command.get_subcommands().flat_map(list_variables)).collect()
}

fn check_environment(root: &Command, settings: &[Arg]) -> Result<(), Error> {
    let mut known_names = list_variables(root);
    known_names.extend(SECRET_VARIABLES.iter().chain([&CONFIG_VARIABLE]).map(OsStr::new));
    for (name, value) in env::vars_os() {
        let source = format!("environment variable {}", name.display());
        if let Some(setting) = settings.iter().find(|arg| arg.get_env() == Some(&name)) {
            check_value(setting, value, &source)?;
        } else if name.to_string_lossy().starts_with(VARIABLE_PREFIX)
            && !known_names.contains(&*name)
        {
            // Not an error: a wrapper script may use the prefix for its own variables.
            print_diagnostic(format_args!("warning: ignoring unknown {source}"));
        }
    }
    Ok(())
}

/// Returns the flag values that the file's entry stands for.
fn convert_file_value(
    settings: &[Arg],
    key: &str,
    value: toml::Value,
    path: &Path,
) -> Result<Vec<String>, Error> {
    let source = format!("key `{key}` in {}", path.display());
    let Some(setting) = settings.iter().find(|arg| arg.get_id() == key) else {
        let keys: Vec<_> = settings.iter().map(|arg| arg.get_id().as_str()).collect();
        return Err(create_error(format!(
            "unknown {source}; this command accepts {}",
            keys.join(", ")
        )));
    };
    let values = match value {
        toml::Value::Array(values) if setting.get_value_delimiter().is_some() => values,
        value => vec![value],
    };
    let convert = |value| {
        let text = match value {
            toml::Value::String(text) => text,
            toml::Value::Integer(number) => number.to_string(),
            toml::Value::Boolean(flag) => flag.to_string(),
            other => {
                let kind = other.type_str();
                return Err(create_error(format!(
                    "{source}: expected a string, an integer or a boolean, found {kind}"
                )));
            }
        };
        check_value(setting, text.clone().into(), &source).map(|()| text)
    };
    values.into_iter().map(convert).collect()
}

/// Parses `value` on its own, so that an error can name its `source`.
fn check_value(setting: &Arg, value: OsString, source: &str) -> Result<(), Error> {
    let argument = Arg::new(setting.get_id().clone())
        .value_parser(setting.get_value_parser().clone())
        .value_delimiter(setting.get_value_delimiter());
    let result = Command::new("").arg(argument).try_get_matches_from([
        OsStr::new(""),
        OsStr::new("--"),
        &value,
    ]);
    result.map(drop).map_err(|error| {
        let cause =
            std::error::Error::source(&error).map_or(error.kind().to_string(), |it| it.to_string());
        create_error(format!("invalid value {value:?} for {source}: {cause}"))
    })
}

fn create_error(message: impl Display) -> Error {
    Error::raw(ErrorKind::InvalidValue, format!("{message}\n"))
}
