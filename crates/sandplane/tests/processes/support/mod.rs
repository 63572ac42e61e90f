//! Clusters, sandboxes with a model of their contents, and commands.

mod cluster;
mod command;
mod sandbox;

use std::fmt::Debug;
use std::path::Path;
use std::time::{Duration, Instant};

pub(crate) use cluster::{TestCluster, send_request};
pub(crate) use command::{CommandResult, create_command, run_command};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub(crate) use sandbox::Sandbox;
use sandplane_client::ClientError;
use sandplane_protocol::ErrorCode;

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_sandplane");
pub(crate) const REPLICA_IDS: [&str; 3] = ["1", "2", "3"];
pub(crate) const MIB: usize = 1 << 20;
pub(crate) const SECOND: Duration = Duration::from_secs(1);
/// Ends a test that hangs. No test depends on it to pass.
pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Returns incompressible bytes.
pub(crate) fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut data = vec![0; length];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut data);
    data
}

pub(crate) async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start_time = Instant::now();
    while !condition().await {
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[track_caller]
pub(crate) fn assert_refused<T: Debug>(result: Result<T, ClientError>, expected: ErrorCode) {
    assert_eq!(result.as_ref().err().and_then(ClientError::code), Some(expected), "{result:?}");
}

/// Checks that a host refused an outdated token. It answers `stale_epoch` while it has a VM of the
/// session, and `not_serving` once that VM is destroyed.
#[track_caller]
pub(crate) fn assert_fenced<T: Debug>(result: Result<T, ClientError>) {
    let code = result.as_ref().err().and_then(ClientError::code);
    assert!(matches!(code, Some(ErrorCode::StaleEpoch | ErrorCode::NotServing)), "{result:?}");
}

/// Copies a directory tree that no process is changing.
pub(crate) fn copy_directory(source: &Path, destination: &Path) {
    let status = std::process::Command::new("cp").arg("-a").args([source, destination]).status();
    assert!(status.unwrap().success());
}
