//! `sandplane store`.

use std::net::SocketAddr;
use std::path::PathBuf;

use sandplane_local_store::{Store, StoreConfig};
use sandplane_runtime_tokio::create_runtime;

use crate::arguments::{BucketArguments, STORE_ADMIN_TOKEN, ThrottleArguments};
use crate::network_arguments::NetworkArguments;
use crate::node::NodeProcess;
use crate::settings::read_toml_file;

#[derive(clap::Args)]
pub(crate) struct StoreArguments {
    /// Address to listen on
    #[arg(
        long,
        env = "SANDPLANE_LISTEN",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:7404"
    )]
    listen: SocketAddr,
    /// Directory of the objects
    #[arg(long, env = "SANDPLANE_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// File with the token of the admin routes; or set SANDPLANE_STORE_ADMIN_TOKEN
    #[arg(long, env = "SANDPLANE_STORE_ADMIN_TOKEN_FILE", value_name = "FILE")]
    store_admin_token_file: Option<PathBuf>,
    #[command(flatten)]
    bucket: BucketArguments,
    /// TOML file with bandwidths, latency distributions and faults [default: no limits]
    #[arg(long, env = "SANDPLANE_PROFILE_FILE", value_name = "FILE")]
    profile_file: Option<PathBuf>,
    #[command(flatten)]
    throttle: ThrottleArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub(crate) async fn run_store(arguments: StoreArguments) -> anyhow::Result<()> {
    let profile = arguments.profile_file.as_deref().map(read_toml_file).transpose()?;
    let config = StoreConfig {
        data_directory: arguments.data_dir,
        credentials: arguments.bucket.read_credentials()?,
        bucket: arguments.bucket.s3_bucket,
        admin_token: STORE_ADMIN_TOKEN.read_token(arguments.store_admin_token_file.as_deref())?,
        profile: arguments.throttle.update_profile(profile.unwrap_or_default()),
    };
    let store = Store::open(config, create_runtime()).await?;
    let process = NodeProcess::bind(
        arguments.listen,
        &arguments.network.server,
        &arguments.network.transport,
    )?;
    process.serve_router(store.router(), std::future::pending(), async {}).await
}
