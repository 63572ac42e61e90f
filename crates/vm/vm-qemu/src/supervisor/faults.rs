//! Answers the faults of QEMU's memory, on a thread of its own. Each that waits for a page is a task.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use linux_raw_sys::general::{UFFDIO_COPY_MODE_DONTWAKE, UFFDIO_COPY_MODE_WP};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use sandplane_page_store::{Access, AccessKind, iterate_page_runs};
use sandplane_vm::{Device, PAGE_BYTES};
use sandplane_vm_process::{MemoryFault, ProcessVm};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::guest_memory::GuestMemory;

const PAGE: u64 = PAGE_BYTES as u64;
/// A fault on a page of zeros also fills the other such pages of its block.
const ZERO_BLOCK_PAGES: u32 = 16;
static ZEROS: [u8; (ZERO_BLOCK_PAGES * PAGE_BYTES) as usize] = [0; _];
/// After a failure, such as a lack of memory, the guest waits this long and faults again.
const RETRY_DELAY: Duration = Duration::from_millis(10);

struct FaultServer {
    memory: Arc<GuestMemory>,
    vm: Arc<ProcessVm>,
    runtime: Handle,
    blocked_operations: TaskTracker,
    /// The pages for which a task waits. A signal to QEMU repeats a fault.
    awaited_pages: Mutex<BTreeSet<u32>>,
    qemu_exit: CancellationToken,
}

/// Serves the faults of `memory` until its QEMU has exited.
pub(super) fn start_fault_server(
    memory: Arc<GuestMemory>,
    vm: Arc<ProcessVm>,
    blocked_operations: TaskTracker,
) -> io::Result<()> {
    let (runtime, (awaited_pages, qemu_exit)) = (Handle::current(), Default::default());
    let server =
        Arc::new(FaultServer { memory, vm, runtime, blocked_operations, awaited_pages, qemu_exit });
    std::thread::Builder::new().name("faults".into()).spawn(move || server.serve_faults()).map(drop)
}

impl FaultServer {
    fn serve_faults(self: Arc<Self>) {
        let GuestMemory { userfaultfd, pidfd, pagemap, .. } = &*self.memory;
        loop {
            let mut descriptors =
                [PollFd::new(userfaultfd, PollFlags::IN), PollFd::new(pidfd, PollFlags::IN)];
            if poll(&mut descriptors, None).is_ok() && !descriptors[1].revents().is_empty() {
                return self.qemu_exit.cancel();
            }
            while let Ok(Some(MemoryFault { address, is_write_protected })) =
                userfaultfd.read_fault()
            {
                // QEMU holds the userfaultfd too, so it could register another range.
                if !pagemap.addresses.contains(&address) {
                    continue;
                }
                let page = ((address - pagemap.addresses.start) / PAGE) as u32;
                let result = if is_write_protected {
                    self.memory.allow_write(page)
                } else {
                    self.supply_page(page)
                };
                if result.is_err() {
                    std::thread::sleep(RETRY_DELAY);
                    self.wake_page(page).ok();
                }
            }
        }
    }

    fn wake_page(&self, page: u32) -> io::Result<()> {
        self.memory.userfaultfd.wake_range(self.memory.get_address(page), PAGE)
    }

    /// Answers a fault on a hole, which an install may have filled by now.
    fn supply_page(self: &Arc<Self>, page: u32) -> io::Result<()> {
        let start = page - page % ZERO_BLOCK_PAGES;
        let page_count = self.vm.pages.geometry().page_count(Device::Memory) as u32;
        let block = (start..page_count.min(start + ZERO_BLOCK_PAGES)).collect();
        let present_pages = self.vm.pages.select_present_pages(block);
        if present_pages.contains(page) {
            // `UFFDIO_ZEROPAGE` would leave the pages unprotected.
            let mode = UFFDIO_COPY_MODE_WP | UFFDIO_COPY_MODE_DONTWAKE;
            for (offset, span) in iterate_page_runs(&present_pages, PAGE_BYTES) {
                self.memory.userfaultfd.fill_holes(
                    self.memory.get_address(0) + offset,
                    &ZEROS[span],
                    mode,
                )?;
            }
            return self.wake_page(page);
        }
        if self.awaited_pages.lock().insert(page) {
            let wait = self
                .qemu_exit
                .clone()
                .run_until_cancelled_owned(self.clone().wait_for_install(page));
            self.blocked_operations.spawn_on(wait, &self.runtime);
        }
        Ok(())
    }

    async fn wait_for_install(self: Arc<Self>, page: u32) {
        let access = Access {
            kind: AccessKind::Read,
            device: Device::Memory,
            offset: u64::from(page) * PAGE,
            length: PAGE,
        };
        let Ok(()) =
            self.vm.pages.wait_for_pages(access, || Ok::<_, std::convert::Infallible>(())).await;
        self.awaited_pages.lock().remove(&page);
        // This fails only if QEMU has exited.
        self.wake_page(page).ok();
    }
}
