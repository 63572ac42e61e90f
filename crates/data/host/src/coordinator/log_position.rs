//! Keeping the agent's log position on disk. Its successor registers with it, which shows a rollback
//! of all replicas' disks although the agent restarted too. The file also has the trusted store id, which
//! shows a restore that the cluster has moved to another bucket.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::StoreId;
use sandplane_protocol::node::{HostIdentity, LogPosition};
use sandplane_protocol::rpc::{decode_message, encode_message};
use sandplane_runtime::{Disk, File};

use crate::host::Host;

const FILE_NAME: &str = "log-position";
const CHECKSUM_BYTES: usize = 4;
/// One sector, which is overwritten in place.
const FILE_BYTES: usize = 512;
/// Limits the syncs of a busy host.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that stalls must not delay the registration.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// The position, and the trusted store id of its cluster.
pub(crate) type PositionRecord = (LogPosition, Option<StoreId>);

/// Returns `None` if the file is missing, unreadable or damaged.
pub(crate) async fn read_log_position(disk: &dyn Disk) -> Option<PositionRecord> {
    let data = disk.read_file_at(FILE_NAME, 0, FILE_BYTES).await.ok()?;
    let (checksum, record) = data.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (&length, record) = record.split_first_chunk()?;
    let record = record.get(..u16::from_le_bytes(length).into())?;
    decode_message(record).ok().filter(|_| crc32fast::hash(record).to_le_bytes() == *checksum)
}

fn encode_log_position(position: &PositionRecord) -> Bytes {
    let record = encode_message(position);
    let (checksum, length) = (crc32fast::hash(&record), record.len() as u16);
    let mut data = [&checksum.to_le_bytes()[..], &length.to_le_bytes(), &record].concat();
    data.resize(FILE_BYTES, 0);
    data.into()
}

/// Writes the position after each change. Nothing waits for that, and a failure is repeated with the
/// next change.
pub(crate) async fn write_log_positions(host: Arc<Host>, disk: Arc<dyn Disk>) {
    let (mut file, identity) = (None::<Arc<dyn File>>, &host.identity);
    loop {
        host.assignment_signal.notified().await;
        let position = {
            let state = host.state.lock();
            let (identity, applied_index) = (HostIdentity::clone(identity), state.applied_index);
            (LogPosition { identity, applied_index }, state.trusted_store_id)
        };
        let write = async {
            let open_file = match file.take() {
                Some(file) => file,
                None => {
                    let file = disk.open(FILE_NAME).await?;
                    disk.sync_directory().await?;
                    file
                }
            };
            open_file.write_at(0, encode_log_position(&position)).await?;
            open_file.sync().await?;
            Ok::<_, io::Error>(open_file)
        };
        file = write
            .await
            .inspect_err(|error| tracing::debug!(%error, "cannot write {FILE_NAME}"))
            .ok();
        host.runtime.sleep(MIN_WRITE_INTERVAL).await;
    }
}
