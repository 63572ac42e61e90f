//! The log on standard error.

use std::io::{self, IsTerminal};

use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    /// One line of text for each event
    Text,
    /// One JSON object for each event, with its fields as keys
    Json,
}

#[derive(Args)]
#[command(next_help_heading = "Global options")]
pub(crate) struct LogArguments {
    /// Log filter, such as `debug` or `info,openraft=debug`
    #[arg(
        long,
        global = true,
        env = "SANDPLANE_LOG",
        value_name = "FILTER",
        default_value = "info,openraft=error",
        value_parser = |text: &str| EnvFilter::try_new(text).map(|_| text.to_owned())
    )]
    log: String,
    /// Format of the log on standard error
    #[arg(
        long,
        global = true,
        env = "SANDPLANE_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
}

impl LogArguments {
    pub(crate) fn install_subscriber(&self) {
        let builder = tracing_subscriber::fmt()
            .with_env_filter(&self.log)
            .with_writer(io::stderr)
            .log_internal_errors(false);
        // The local store's library logs signed request headers, so no filter may enable it.
        let guard = filter_fn(|metadata| !metadata.target().starts_with("s3s"));
        match self.log_format {
            LogFormat::Text => {
                builder.with_ansi(io::stderr().is_terminal()).finish().with(guard).init()
            }
            LogFormat::Json => {
                builder.json().flatten_event(true).with_span_list(false).finish().with(guard).init()
            }
        }
    }

    /// Returns the keys that give a node's configuration file the same settings.
    pub(crate) fn to_settings(&self) -> toml::Table {
        let format = self.log_format.to_possible_value().expect("no format is hidden");
        toml::toml! {
            log = (self.log.as_str())
            log_format = (format.get_name())
        }
    }
}
