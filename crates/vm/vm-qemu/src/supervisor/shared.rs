//! A lazy guest's devices: QEMU maps the page store's memory, and reaches its disk through NBD.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Signal, pidfd_send_signal};
use sandplane_page_store::WriteLog;
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{Device, RoaringBitmap};
use sandplane_vm_process::{LOST_PAGES_EXIT_CODE, ProcessVm, exit_vm_process};
use tokio::sync::Notify;
use tokio_util::task::TaskTracker;

use super::discard::zero_disk_range;
use super::faults::start_fault_server;
use super::nbd::{DiskRequest, serve_disk};
use crate::arguments::{DeviceFiles, DiskFile};
use crate::guest_memory::{GuestMemory, open_userfaultfd_device};
use crate::machine::Machine;
use crate::sparse::list_allocated_pages;

/// A storage error, such as a full disk, blocks the guest's request, which is then retried.
const STORAGE_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct SharedDevices {
    vm: Arc<ProcessVm>,
    memory_file: File,
    userfaultfd_device: File,
    /// That of the latest QEMU.
    memory: Mutex<Option<Arc<GuestMemory>>>,
    /// The memory pages of which a read has been recorded.
    read_pages: Mutex<RoaringBitmap>,
    disk_interruption: Notify,
    blocked_operations: TaskTracker,
}

struct QemuWriteLog {
    memory: Arc<GuestMemory>,
    file: File,
}

impl WriteLog for QemuWriteLog {
    fn take_written_pages(&mut self, pages: &RoaringBitmap) -> RoaringBitmap {
        // The log ends with QEMU's page tables, and a hole has not been written.
        let written = self.memory.take_written_pages(pages);
        let written = written
            .or_else(|_| list_allocated_pages(&self.file).map(|allocated| allocated & pages));
        written.unwrap_or_else(|error| {
            exit_vm_process(
                LOST_PAGES_EXIT_CODE,
                format_args!("cannot list the guest's written pages: {error}"),
            )
        })
    }
}

impl SharedDevices {
    pub(super) fn create(vm: Arc<ProcessVm>) -> io::Result<Self> {
        Ok(Self {
            memory_file: vm.pages.inspect_storage(|storage| storage.open_mappable_memory())?,
            vm,
            userfaultfd_device: open_userfaultfd_device()?,
            memory: Mutex::default(),
            read_pages: Mutex::default(),
            disk_interruption: Notify::new(),
            blocked_operations: TaskTracker::new(),
        })
    }

    /// Starts a server of the disk, which ends with the QEMU that `spawn` starts.
    pub(super) fn spawn_machine(
        self: &Arc<Self>,
        spawn: impl FnOnce(DeviceFiles<'_>) -> io::Result<Machine>,
    ) -> io::Result<Machine> {
        let (socket, qemu_end) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let devices = self.clone();
        let serve = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(devices.serve_disk(socket))
        };
        // A stalled disk must not block the supervisor's runtime.
        std::thread::Builder::new().name("disk".into()).spawn(serve)?;
        spawn(DeviceFiles {
            memory: &self.memory_file,
            disk: DiskFile::NbdSocket(qemu_end.as_fd()),
            userfaultfd_device: Some(&self.userfaultfd_device),
        })
    }

    async fn serve_disk(&self, socket: UnixStream) -> io::Result<()> {
        let (reader, writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
        let execute = async |request: DiskRequest<'_>| {
            let interrupted = self.disk_interruption.notified();
            let mut operation = pin!(self.execute_request(request));
            if (&mut operation).now_or_never().is_some() {
                return true;
            }
            let _blocked = self.blocked_operations.token();
            tokio::select! {
                biased;
                () = operation => true,
                () = interrupted => false,
            }
        };
        serve_disk(reader, writer, self.vm.pages.geometry().size.disk_bytes, execute).await
    }

    async fn execute_request(&self, mut request: DiskRequest<'_>) {
        let store = &self.vm.pages;
        loop {
            let result = match &mut request {
                DiskRequest::Read { offset, buffer } => {
                    store.read_device(Device::Disk, *offset, buffer).await
                }
                DiskRequest::Write { offset, data } => {
                    store.write_device(Device::Disk, *offset, data).await
                }
                DiskRequest::Zero { offset, length } => {
                    let mut range = *offset..*offset + *length;
                    let result = zero_disk_range(store, &mut range).await;
                    (*offset, *length) = (range.start, range.end - range.start);
                    result
                }
            };
            if result.is_ok() {
                return;
            }
            tokio::time::sleep(STORAGE_RETRY_DELAY).await;
        }
    }

    /// Serves the memory of `machine`, which is initialized and has accessed none of it. Any earlier QEMU
    /// has exited.
    pub(super) fn attach_memory(&self, machine: &Machine, is_synchronous: bool) -> io::Result<()> {
        let memory = GuestMemory::register(
            machine,
            &self.memory_file,
            &self.userfaultfd_device,
            is_synchronous,
        )?;
        let (memory, file) = (Arc::new(memory), self.memory_file.try_clone()?);
        start_fault_server(memory.clone(), self.vm.clone(), self.blocked_operations.clone())?;
        *self.memory.lock() = Some(memory.clone());
        self.vm.pages.replace_write_log(Some(Box::new(QemuWriteLog { memory, file })));
        Ok(())
    }

    /// Ends a QEMU that has the memory, and blocks until it has exited.
    pub(super) fn detach(&self) {
        let Some(memory) = self.memory.lock().take() else { return };
        // This fails only if QEMU has exited.
        pidfd_send_signal(&memory.pidfd, Signal::KILL).ok();
        let mut descriptors = [PollFd::new(&memory.pidfd, PollFlags::IN)];
        if let Err(error) = retry_on_intr(|| poll(&mut descriptors, None)) {
            exit_vm_process(
                LOST_PAGES_EXIT_CODE,
                format_args!("cannot wait for QEMU's exit: {error}"),
            );
        }
        self.vm.pages.replace_write_log(None);
    }

    /// Fails the pending requests to the disk.
    pub(super) fn interrupt_disk_requests(&self) {
        self.disk_interruption.notify_waiters();
    }

    pub(super) fn has_blocked_operations(&self) -> bool {
        !self.blocked_operations.is_empty()
    }

    /// Records a read of each page that QEMU has mapped. An install maps none, because it goes through
    /// another mapping. After a failure the next working set is smaller.
    pub(super) async fn record_memory_reads(self: Arc<Self>) {
        let record = move || {
            let Some(memory) = self.memory.lock().clone() else { return Ok(()) };
            let mut read_pages = self.read_pages.lock();
            let unread_pages = self.vm.pages.list_resident_pages(Device::Memory) - &*read_pages;
            let mapped_pages = memory.pagemap.select_mapped_pages(&unread_pages)?;
            self.vm.pages.record_mapped_reads(&mapped_pages);
            *read_pages |= mapped_pages;
            Ok(())
        };
        run_blocking(record).await.ok();
    }
}
