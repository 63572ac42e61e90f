//! Further cells and a router beside a local cluster, which is the first cell.

use std::path::{Path, PathBuf};

use crate::files::{read_secret_file, replace_file};
use crate::layout::{accepts_empty_store, convert_path};
use crate::{ClusterDescription, ClusterError, ClusterOptions, NodeDescription, PortReservation};

/// The router's node id.
pub const ROUTER_ID: &str = "router";

/// Returns the directory of cell `number` of the region in `data_dir`.
pub fn get_cell_directory(data_dir: &Path, number: u8) -> PathBuf {
    if number == 1 { data_dir.to_owned() } else { data_dir.join(format!("cells/{number}")) }
}

impl ClusterOptions {
    /// Returns the first port after those of `cell_count` cells with these options, or 0 for any.
    pub fn get_port_after_cells(&self, cell_count: u8) -> Result<u16, ClusterError> {
        let offset = u32::from(cell_count) * (4 + u32::from(self.host_count));
        let port = if self.port == 0 { 0 } else { u32::from(self.port) + offset };
        u16::try_from(port).map_err(|_| {
            ClusterError::Invalid(format!(
                "port {} leaves no room for {cell_count} cells",
                self.port
            ))
        })
    }

    /// Returns the options of cell `number`, and gives it the API tokens of the cluster `first`, which was started
    /// with these options. It uses the same bucket.
    pub fn prepare_cell(
        &self,
        first: &ClusterDescription,
        number: u8,
    ) -> Result<Self, ClusterError> {
        let data_dir = get_cell_directory(&self.data_dir, number);
        for name in ["secrets/api-token", "secrets/client-token", "secrets/metrics-token"] {
            replace_file(
                &data_dir.join(name),
                &(read_secret_file(&self.data_dir.join(name))? + "\n"),
            )?;
        }
        Ok(Self {
            data_dir,
            port: self.get_port_after_cells(number - 1)?,
            external_store: Some(first.read_s3_config()?),
            accepts_empty_store: Some(accepts_empty_store(self, &self.data_dir)?),
            awaits_router: false,
            ..self.clone()
        })
    }
}

/// Writes the configuration of a router that begins with the coordinators `urls`.
pub(crate) fn write_router_configuration(
    program: &str,
    root: &Path,
    port: &PortReservation,
    urls: Vec<String>,
) -> Result<NodeDescription, ClusterError> {
    let directory = root.join("nodes").join(ROUTER_ID);
    let config_file = directory.join("config.toml");
    let settings = toml::toml! {
        listen = (port.address().to_string())
        coordinators = urls
        api_token_file = (convert_path(&root.join("secrets/client-token"))?)
    };
    replace_file(&config_file, &settings.to_string())?;
    let argv =
        [program, "router", "--config", &convert_path(&config_file)?, "--ignore-environment"];
    Ok(NodeDescription {
        id: ROUTER_ID.to_owned(),
        url: format!("http://{}", port.address()),
        pid: 0,
        data_dir: directory.join("data"),
        argv: argv.map(str::to_owned).into(),
        log_file: directory.join("node.log"),
    })
}
