//! The age of unsaved work. An adopted VM's writes are older than its agent, so each agent leaves
//! its successor a time before which every write was saved. An outdated file only overstates the age.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{Instant, VmMachine};
use sandplane_runtime::Disk;

use crate::host::{Host, HostState};

/// Holds nanoseconds of `CLOCK_BOOTTIME`. It needs no sync, because no VM outlives its machine's boot.
const FILE_NAME: &str = "clean-time";
const WRITE_INTERVAL: Duration = Duration::from_secs(30);

/// Returns the longest time since `get_time` of any VM.
pub(super) fn compute_max_age(
    host: &Host,
    state: &HostState,
    get_time: fn(&VmMachine) -> Option<Instant>,
) -> Duration {
    let now = host.runtime.now();
    let inherited_age = host.inherited_clean_time.get().map_or(Duration::ZERO, |it| now - *it);
    let ages = state.vms.values().filter_map(|slot| {
        let machine = slot.machine.lock();
        let age = now - get_time(&machine)?;
        Some(if machine.may_have_inherited_writes() { age.max(inherited_age) } else { age })
    });
    ages.max().unwrap_or_default()
}

pub(super) fn count_overdue_vms(host: &Host, state: &HostState) -> u64 {
    let view = host.create_view(state);
    state.vms.values().filter(|slot| slot.machine.lock().is_save_overdue(&view)).count() as u64
}

/// Reads the predecessor's time, and then keeps the file and the samples of the host's activity current.
pub(crate) async fn record_clean_times(host: Arc<Host>, disk: Arc<dyn Disk>) {
    if let Ok(data) = disk.read_file_at(FILE_NAME, 0, size_of::<u64>()).await
        && let Some(nanos) = data.first_chunk().copied().map(u64::from_le_bytes)
        && nanos > 0
    {
        host.inherited_clean_time.get_or_init(|| Instant::from_nanos(nanos));
    }
    loop {
        super::activity::record_sample(&host);
        let now = host.runtime.now();
        let age = compute_max_age(&host, &host.state.lock(), VmMachine::get_clean_time);
        let data = now.saturating_sub(age).as_nanos().max(1).to_le_bytes().to_vec().into();
        if let Err(error) = async { disk.open(FILE_NAME).await?.write_at(0, data).await }.await {
            tracing::debug!(%error, "cannot write {FILE_NAME}");
        }
        host.runtime.sleep(WRITE_INTERVAL).await;
    }
}
