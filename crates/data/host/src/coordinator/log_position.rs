//! Keeping the agent's log position on disk. Its successor registers with it, which shows a rollback
//! of all replicas' disks although the agent restarted too. The file also has the trusted store id, which
//! shows a restore that the cluster has moved to another bucket.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sandplane_lifecycle::{ClusterId, Incarnation, LogStatus, StoreId};
use sandplane_protocol::node::LogPosition;
use sandplane_protocol::rpc::{decode_message, encode_message};
use sandplane_runtime::{Disk, File};

use crate::host::Host;

const FILE_NAME: &str = "log-position";
const TEMPORARY_FILE_NAME: &str = "log-position.new";
const CHECKSUM_BYTES: usize = 4;
/// The length of one copy of the record: one sector, which is overwritten in place.
const COPY_BYTES: usize = 512;
/// Each copy is synced before the next is written, so a power loss damages at most one.
const COPY_OFFSETS: [u64; 2] = [0, COPY_BYTES as u64];
/// Limits the syncs of a busy host.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that stalls must not delay the registration.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(2);
const READ_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Limit on the other clusters in a record, which must fit in `COPY_BYTES`.
const MAX_OTHER_CLUSTERS: usize = 2;

/// A trusted store id, and the latest incarnation that has learned it from the coordinators.
pub(crate) type TrustedId = (StoreId, Incarnation);

/// The position, and the trusted store id of each recent cluster, the latest first. Replicas that start empty
/// without a backup form another cluster, and the restore that follows still needs the earlier id.
pub(crate) type PositionRecord = (LogPosition, Vec<(ClusterId, TrustedId)>);

/// Gives `host` the trusted store ids in `record`. An id that it has learned since its start is kept.
pub(crate) fn load_trusted_ids(host: &Host, record: Option<PositionRecord>) {
    let mut ids = record.map(|(_, ids)| ids).unwrap_or_default();
    let cluster = &host.identity.cluster;
    let own_id = ids.iter().position(|(it, _)| it == cluster).map(|index| ids.remove(index).1);
    ids.truncate(MAX_OTHER_CLUSTERS);
    let mut state = host.state.lock();
    state.trusted_store_id = state.trusted_store_id.or(own_id);
    state.foreign_store_ids = ids;
    state.is_position_unread = false;
}

/// Returns the first intact copy, or `None` if the file is missing or truncated.
/// Fails with `InvalidData` if both copies are damaged, because they may have held a trusted store id.
pub(crate) async fn read_log_position(disk: &dyn Disk) -> io::Result<Option<PositionRecord>> {
    read_position_file(disk, FILE_NAME).await
}

/// Returns the latest position of an agent in `cluster`, also if the host has joined another cluster since.
pub(crate) async fn find_cluster_position(
    disk: &dyn Disk,
    cluster: &ClusterId,
) -> io::Result<Option<LogPosition>> {
    for name in [FILE_NAME.to_owned(), format_copy_name(cluster)] {
        let record = read_position_file(disk, &name).await.inspect_err(|error| {
            tracing::warn!(%error, "cannot read {name}; if the replicas' bucket is the latest, delete that file");
        })?;
        if let Some((position, _)) =
            record.filter(|(position, _)| position.identity.cluster == *cluster)
        {
            return Ok(Some(position));
        }
    }
    Ok(None)
}

fn format_copy_name(cluster: &ClusterId) -> String {
    format!("{FILE_NAME}.{cluster}.former")
}

/// Copies a record of another cluster than `cluster`, whose recovery still needs it to refuse an outdated bucket.
async fn copy_foreign_position(disk: &dyn Disk, cluster: &ClusterId) -> io::Result<()> {
    if let Ok(Some(record)) = read_log_position(disk).await
        && record.0.identity.cluster != *cluster
    {
        let file = disk.open(&format_copy_name(&record.0.identity.cluster)).await?;
        write_copies(&*file, &record).await?;
        disk.sync_directory().await?;
    }
    Ok(())
}

async fn read_position_file(disk: &dyn Disk, name: &str) -> io::Result<Option<PositionRecord>> {
    for offset in COPY_OFFSETS {
        let data = match disk.read_file_at(name, offset, COPY_BYTES).await {
            Ok(data) => data,
            Err(error) => match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => return Ok(None),
                _ => return Err(error),
            },
        };
        if let Some(record) = decode_log_position(&data) {
            return Ok(Some(record));
        }
    }
    Err(io::Error::new(io::ErrorKind::InvalidData, "both copies of the record are damaged"))
}

/// Repeats a read that failed or timed out at the agent's start, without a timeout. After an error it gives
/// up only if `host` has learned the current id, which must then replace the unreadable record.
async fn retry_position_read(host: &Host, disk: &dyn Disk) {
    while host.state.lock().is_position_unread {
        match read_log_position(disk).await {
            Ok(record) => load_trusted_ids(host, record),
            Err(error) => {
                tracing::warn!(%error, "cannot read {FILE_NAME}");
                if host.state.lock().trusted_store_id.is_some() {
                    return;
                }
                host.runtime.sleep(READ_RETRY_DELAY).await;
            }
        }
    }
}

fn decode_log_position(data: &[u8]) -> Option<PositionRecord> {
    let (checksum, record) = data.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (&length, record) = record.split_first_chunk()?;
    let record = record.get(..u16::from_le_bytes(length).into())?;
    if crc32fast::hash(record).to_le_bytes() != *checksum {
        return None;
    }
    // A record of format version 4 ends before the status of the log.
    let fields = decode_message(record)
        .or_else(|_| decode_message(record).map(|fields| (fields, LogStatus::default())));
    let ((identity, applied_index, ids), log) = fields.ok()?;
    Some((LogPosition { identity, applied_index, log }, ids))
}

fn encode_log_position((position, ids): &PositionRecord) -> Bytes {
    let record = encode_message(&(&position.identity, position.applied_index, ids, position.log));
    let (checksum, length) = (crc32fast::hash(&record), record.len() as u16);
    let mut data = [&checksum.to_le_bytes()[..], &length.to_le_bytes(), &record].concat();
    data.resize(COPY_BYTES, 0);
    data.into()
}

/// Opens or creates the file, and syncs its directory entry if `is_first_open`.
async fn open_position_file(disk: &dyn Disk, is_first_open: bool) -> io::Result<Arc<dyn File>> {
    let file = disk.open(FILE_NAME).await?;
    if is_first_open {
        disk.sync_directory().await?;
    }
    Ok(file)
}

async fn write_copies(file: &dyn File, position: &PositionRecord) -> io::Result<()> {
    for offset in COPY_OFFSETS {
        file.write_at(offset, encode_log_position(position)).await?;
        file.sync().await?;
    }
    Ok(())
}

/// Writes the first record through a rename, so that an interrupted write cannot look like damage.
async fn replace_position_file(
    disk: &dyn Disk,
    position: &PositionRecord,
) -> io::Result<Arc<dyn File>> {
    let file = disk.open(TEMPORARY_FILE_NAME).await?;
    write_copies(&*file, position).await?;
    disk.rename(TEMPORARY_FILE_NAME, FILE_NAME).await?;
    disk.sync_directory().await?;
    Ok(file)
}

/// Writes the position after each change. Nothing waits for that, and a failure is repeated with the
/// next change.
pub(crate) async fn write_log_positions(host: Arc<Host>, disk: Arc<dyn Disk>) {
    let (mut file, identity) = (None::<Arc<dyn File>>, &host.identity);
    retry_position_read(&host, &*disk).await;
    loop {
        host.assignment_signal.notified().await;
        let position = {
            let state = host.state.lock();
            let own_id = state.trusted_store_id.map(|id| (identity.cluster.clone(), id));
            let ids = own_id.into_iter().chain(state.foreign_store_ids.clone()).collect();
            (host.get_log_position(&state), ids)
        };
        let write = async {
            if file.is_none() {
                copy_foreign_position(&*disk, &identity.cluster).await?;
            }
            // The file may have been deleted. The previous handle serves at the limit on open files.
            let open_file = match open_position_file(&*disk, file.is_none()).await {
                Ok(open_file) => file.insert(open_file),
                Err(error) => file.as_mut().ok_or(error)?,
            };
            if open_file.get_length().await? > 0 {
                return write_copies(&**open_file, &position).await;
            }
            // After a failure the next open syncs the directory.
            file = None;
            file = Some(replace_position_file(&*disk, &position).await?);
            Ok(())
        };
        match write.await {
            Ok(()) => host.state.lock().stored_timeline = position.0.log.timeline,
            Err(error) => tracing::debug!(%error, "cannot write {FILE_NAME}"),
        }
        host.position_signal.notify_waiters();
        host.runtime.sleep(MIN_WRITE_INTERVAL).await;
    }
}
