//! The age of unsaved work. An adopted VM's writes are older than its agent, so each agent leaves
//! its successor a time before which every write was saved. An outdated file only overstates the age.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{Instant, VmMachine};
use sandplane_runtime::Disk;

use crate::host::{Host, HostState};

/// Holds milliseconds since 1970. It needs no sync, because no VM outlives its machine's page cache.
const FILE_NAME: &str = "clean-time";
const WRITE_INTERVAL: Duration = Duration::from_secs(30);

/// Returns the longest time since `get_time` of any VM.
pub(super) fn compute_max_age(
    host: &Host,
    state: &HostState,
    get_time: fn(&VmMachine) -> Option<Instant>,
) -> Duration {
    let (now, unix_millis) = (host.runtime.now(), host.runtime.wall_time().as_millisecond());
    let inherited_millis =
        host.inherited_clean_time.get().map(|it| unix_millis.saturating_sub(*it));
    let inherited_age = Duration::from_millis(inherited_millis.unwrap_or(0).max(0) as u64);
    let ages = state.vms.values().filter_map(|slot| {
        let machine = slot.machine.lock();
        let age = now - get_time(&machine)?;
        Some(if machine.may_have_inherited_writes() { age.max(inherited_age) } else { age })
    });
    ages.max().unwrap_or_default()
}

/// Reads the predecessor's time, and then keeps the file current.
pub(crate) async fn record_clean_times(host: Arc<Host>, disk: Arc<dyn Disk>) {
    if let Ok(data) = disk.read_file_at(FILE_NAME, 0, size_of::<i64>()).await
        && let Some(unix_millis) = data.first_chunk().copied().map(i64::from_le_bytes)
        && unix_millis > 0
    {
        host.inherited_clean_time.get_or_init(|| unix_millis);
    }
    loop {
        let age = compute_max_age(&host, &host.state.lock(), VmMachine::get_clean_time);
        let unix_millis = host.runtime.wall_time().as_millisecond() - age.as_millis() as i64;
        let data = unix_millis.to_le_bytes().to_vec().into();
        if let Err(error) = async { disk.open(FILE_NAME).await?.write_at(0, data).await }.await {
            tracing::debug!(%error, "cannot write {FILE_NAME}");
        }
        host.runtime.sleep(WRITE_INTERVAL).await;
    }
}
