//! The backend whose guest is the stand-in. It executes on the process's one thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_lifecycle::Instant;
use sandplane_runtime_tokio::read_boot_clock;
use sandplane_vm::VmError;
use sandplane_vm_stand_in::{Guest, Platform};
use tokio::net::UnixStream;
use tokio::sync::Notify;

use super::storage::FileStorage;
use super::{LoadedGuest, MemoryBacking, PausedGuest, VmBackend, requests, run_backend_process};

const BACKGROUND_WRITE_INTERVAL: Duration = Duration::from_millis(100);
/// Without it, background installs would take most of the thread from a long request.
const GUEST_TIME_SLICE: Duration = Duration::from_millis(4);

/// The machine of a VM process.
#[derive(Default)]
struct ProcessPlatform {
    /// When a guest request next lets other tasks run.
    time_slice_end: Mutex<Instant>,
}

impl Platform for ProcessPlatform {
    type Storage = FileStorage;

    fn now(&self) -> Instant {
        read_boot_clock()
    }

    async fn yield_after_io(&self, _byte_count: u64) {
        if self.now() >= *self.time_slice_end.lock() {
            tokio::task::yield_now().await;
            *self.time_slice_end.lock() = self.now() + GUEST_TIME_SLICE;
        }
    }
}

struct StandIn {
    guest: Guest<ProcessPlatform>,
    /// Notified after each run and request, which may have started background writes.
    activity: Notify,
}

struct StandInBackend {
    stand_in: Arc<StandIn>,
    is_loaded: AtomicBool,
}

/// Calls [`run_backend_process`] for a stand-in VM.
pub fn run_vm_process() -> io::Result<()> {
    run_backend_process(MemoryBacking::Anonymous, |context| {
        let guest = Guest::new(ProcessPlatform::default(), context.vm);
        let stand_in = Arc::new(StandIn { guest, activity: Notify::new() });
        tokio::spawn(make_background_writes(stand_in.clone()));
        Ok(Box::new(StandInBackend { stand_in, is_loaded: AtomicBool::new(false) }))
    })
}

async fn make_background_writes(stand_in: Arc<StandIn>) {
    loop {
        stand_in.activity.notified().await;
        while stand_in.guest.make_background_writes() {
            tokio::time::sleep(BACKGROUND_WRITE_INTERVAL).await;
        }
    }
}

#[async_trait]
impl VmBackend for StandInBackend {
    async fn load_guest(&self, device_state: Bytes) -> Result<(), VmError> {
        self.stand_in.guest.load_device_state(&device_state)?;
        self.is_loaded.store(true, SeqCst);
        Ok(())
    }

    fn unload_guest(&self) {
        self.is_loaded.store(false, SeqCst);
    }

    fn get_guest(&self) -> Option<Arc<dyn LoadedGuest>> {
        self.is_loaded.load(SeqCst).then(|| self.stand_in.clone() as _)
    }

    async fn wait_for_reboot(&self, _known_count: u64) -> Option<u64> {
        None
    }
}

#[async_trait]
impl LoadedGuest for StandIn {
    async fn apply_run_state(&self) {
        self.guest.follow_run_state();
        self.activity.notify_one();
    }

    fn collect_writes(&self) -> bool {
        self.guest.make_background_writes();
        true
    }

    /// The guest cannot execute while the caller has the thread.
    async fn pause_guest(&self) -> Result<PausedGuest, VmError> {
        self.guest.make_background_writes();
        Ok(PausedGuest {
            device_state: self.guest.save_device_state(),
            resume: Box::new(|| Ok(())),
        })
    }

    async fn serve_connection(&self, stream: UnixStream) {
        let serve = |request| async {
            let result = self.guest.serve_request(request).await;
            self.activity.notify_one();
            result.ok()
        };
        requests::serve_connection(stream, serve).await;
    }
}
