//! Writes that test the disk of the data directory. See `journal/slow-disks.md`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_runtime::{Disk, Instant, Runtime};
use sandplane_snapshot::ObjectCache;

/// The disk is stalled if a write and sync of [`PROBE_FILE`] takes longer than this.
pub(crate) const DISK_TIMEOUT: Duration = Duration::from_secs(3);
/// A slow disk has recovered once it writes and syncs half a pack within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(250);
const PROBE_FILE: &str = "write-probe";
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Has at most one write open, because each that blocks occupies a thread.
pub(crate) struct DiskProbe {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    cache: Arc<ObjectCache>,
    recovery_bytes: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The start of the write that has not ended.
    open_start: Option<Instant>,
    /// The start of the latest write of `recovery_bytes` that met [`RECOVERY_TIMEOUT`].
    recovered_at: Option<Instant>,
}

impl DiskProbe {
    pub(crate) fn new(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        cache: Arc<ObjectCache>,
        pack_bytes: u32,
    ) -> Self {
        let recovery_bytes = pack_bytes.div_ceil(2) as usize;
        Self { runtime, disk, cache, recovery_bytes, state: Arc::default() }
    }

    /// Starts a write of one byte, unless a write is open.
    pub(crate) fn start_probe(&self) {
        self.start_write(false);
    }

    /// Tests the bandwidth of a slow disk. Once no VM uses it, it would pass a small write promptly.
    pub(crate) fn start_recovery_probe(&self) {
        if self.is_slow() {
            self.start_write(true);
        }
    }

    fn start_write(&self, is_recovery: bool) {
        let (runtime, disk, state) = (self.runtime.clone(), self.disk.clone(), self.state.clone());
        let (start, length) = (runtime.now(), if is_recovery { self.recovery_bytes } else { 1 });
        let open_start = &mut self.state.lock().open_start;
        if open_start.is_some() {
            return;
        }
        *open_start = Some(start);
        self.runtime.spawn_detached(async move {
            let write = async {
                let file = disk.open(PROBE_FILE).await?;
                file.write_at(0, Bytes::from(vec![b'\n'; length])).await?;
                file.sync().await?;
                if is_recovery { file.set_length(1).await } else { Ok(()) }
            };
            // A disk that returns errors fails its restores, which replaces them.
            write.await.ok();
            let mut state = state.lock();
            state.open_start = None;
            if is_recovery && runtime.now() - start <= RECOVERY_TIMEOUT {
                state.recovered_at = Some(start);
            }
        });
    }

    /// Waits until the open write has ended, or the disk counts as stalled or slow.
    pub(crate) async fn wait_for_verdict(&self) {
        let Some(start) = self.state.lock().open_start else { return };
        while self.state.lock().open_start == Some(start) && !self.is_stalled() && !self.is_slow() {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.state.lock().open_start.is_some_and(|start| self.runtime.now() - start > DISK_TIMEOUT)
    }

    /// Returns whether a read or write of the cache was late, and the disk has not recovered since.
    pub(crate) fn is_slow(&self) -> bool {
        self.cache.get_last_late_time() > self.state.lock().recovered_at
    }
}
