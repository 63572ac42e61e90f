//! Applies a driver's commands to the VM.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use futures::future::{self, Either};
use rustix::buffer::spare_capacity;
use sandplane_page_store::{Area, CaptureNumber};
use sandplane_runtime_tokio::run_blocking;
use sandplane_vm::{CaptureInfo, Device, MissingPages, PAGE_BYTES, VmError, describe_failure};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;

use super::storage::{FileStorage, exit_with_loss};
use super::{ProcessPages, VmServer};
use crate::page_file::PageFileError;
use crate::shared_page::{LeasePage, SharedPage};
use crate::wire::{
    CaptureReply, Command, CommandMessage, Frame, Reply, check_length, receive_frame, send_frame,
};

/// Serves one connection. Its capture ends with it, so a dead agent leaves none open.
pub(super) async fn serve_connection(server: Arc<VmServer>, mut stream: UnixStream) {
    let mut capture = None;
    while let Ok(frame) = receive_frame(&mut stream).await {
        let reply = apply_command(&server, &mut stream, frame, &mut capture)
            .await
            .unwrap_or_else(Frame::from);
        let descriptors: Vec<_> = reply.descriptors.iter().map(AsFd::as_fd).collect();
        if send_frame(&mut stream, &reply.message, &reply.payload, &descriptors).await.is_err() {
            break;
        }
    }
    if let Some(number) = capture {
        server.vm.pages.release_capture(number);
    }
}

async fn apply_command(
    server: &VmServer,
    stream: &mut UnixStream,
    frame: Frame<CommandMessage>,
    capture: &mut Option<CaptureNumber>,
) -> Result<Frame<Reply>, VmError> {
    let Frame { message: CommandMessage { instance, command }, payload, mut descriptors } = frame;
    let (backend, store) = (&server.backend, &server.vm.pages);
    let start_control = || server.vm.start_control(instance);
    let start_restore_control = || {
        start_control()?.continue_restore()?;
        backend.unload_guest();
        start_control()
    };
    match command {
        Command::Reset(size) => start_restore_control()?.reset(size)?,
        Command::WritePages(device, pages) => {
            start_restore_control()?.write_pages(device, &pages, &payload)?;
        }
        Command::WriteUnsavedPages(device, pages) => {
            start_restore_control()?.write_unsaved_pages(device, &pages, &payload)?;
        }
        Command::FinishRestore { base } => {
            // Dirty tracking starts first, because loading a device can write guest memory.
            start_restore_control()?.finish_restore(base)?;
            backend.load_guest(payload).await?;
        }
        Command::Run(period) => {
            if start_control()?.is_frozen() {
                copy_mapped_memory(server, ProcessPages::preserve_changed_memory).await;
            }
            let (control, guest) = (start_control()?, server.get_guest()?);
            let descriptor = descriptors.pop().ok_or_else(|| io::Error::other("no descriptor"));
            let page =
                descriptor.and_then(SharedPage::map).map_err(describe_failure("map the lease"))?;
            let run_number = control.run(Arc::new(LeasePage::new(page)), period)?;
            run_with_overflow(server, guest.apply_run_state()).await;
            return Ok(Frame::new(Reply::Running(run_number), Bytes::new()));
        }
        Command::Freeze => {
            let control = start_control()?;
            // A guest that is not loaded is frozen already.
            if let Some(guest) = backend.get_guest() {
                guest.collect_writes();
                control.freeze();
                run_with_overflow(server, guest.apply_run_state()).await;
            }
        }
        Command::ProbeNetwork => {}
        Command::SetNetworkPolicy(policy) => {
            start_control()?;
            backend.set_network_policy(policy).await;
        }
        Command::HasRun => {
            return Ok(Frame::new(Reply::HasRun(start_control()?.has_run()), Bytes::new()));
        }
        Command::IsFrozen => {
            return Ok(Frame::new(Reply::IsFrozen(start_control()?.is_frozen()), Bytes::new()));
        }
        Command::Capture { id, parent, force_full } => {
            if !start_control()?.is_frozen() {
                copy_mapped_memory(server, move |store| store.precopy_memory(parent, force_full))
                    .await;
            }
            let paused = run_with_overflow(server, server.get_guest()?.pause_guest()).await?;
            let (number, mut info) = start_control()?.capture(id, parent, force_full)?;
            info.device_state = paused.device_state.clone();
            *capture = Some(number);
            let reply = describe_capture(server, number, info);
            if !server.vm.run.is_frozen() {
                copy_mapped_memory(server, ProcessPages::preserve_changed_memory).await;
            }
            let reply = reply.map_err(describe_failure("share the VM's files"));
            return (paused.resume)().and(reply).inspect_err(|_| store.release_capture(number));
        }
        Command::ReadCapture(number, device, pages) => {
            return Ok(Frame::new(Reply::Done, store.read_capture(number, device, &pages)?));
        }
        Command::PreserveMemory(number, pages) => {
            let result =
                copy_mapped_memory(server, move |store| store.preserve_memory(number, &pages))
                    .await;
            return Ok(Frame::new(
                Reply::OverwrittenPages(result.transpose()?.unwrap_or_default()),
                Bytes::new(),
            ));
        }
        Command::ReleaseCapture(number) => store.release_capture(number),
        Command::MarkMissing(pages) => {
            start_restore_control()?.mark_missing(MissingPages { pages, source: payload })?;
        }
        Command::InstallPages(device, pages) => {
            wait_while_connected(stream, store.wait_until_writable(device)).await?;
            start_control()?.install_pages(device, &pages, &payload)?;
        }
        Command::InstallStagedPages(device, pages) => {
            wait_while_connected(stream, store.wait_until_writable(device)).await?;
            let data = read_staged_pages(descriptors.pop(), pages.len())
                .map_err(describe_failure("read staged pages"))?;
            start_control()?.install_pages(device, &pages, &data)?;
        }
        Command::OpenInstallTarget => {
            let [missing_pages, _] = start_control()?.get_missing_pages().pages;
            let target = store.inspect_storage(|storage| {
                let mapping = storage.get_install_mapping()?;
                Some((mapping.share_address(), mapping.userfaultfd.as_fd().try_clone_to_owned()))
            });
            if let Some((address, descriptor)) = target {
                let descriptors =
                    vec![descriptor.map_err(describe_failure("share the VM's memory"))?];
                let message = Reply::InstallTarget { address, missing_pages };
                return Ok(Frame { message, payload: Bytes::new(), descriptors });
            }
        }
        Command::ConfirmInstall { address, pages } => {
            if !start_control()?.confirm_install(address, &pages)? {
                return Ok(Frame::new(Reply::InstallTargetRevoked, Bytes::new()));
            }
        }
        Command::GetMissingPages => {
            let MissingPages { pages, source } = start_control()?.get_missing_pages();
            return Ok(Frame::new(Reply::MissingPages(pages), source));
        }
        Command::WaitForFault { previous } => {
            let fault = wait_while_connected(stream, store.wait_for_fault(previous)).await?;
            return Ok(Frame::new(Reply::Fault(fault), Bytes::new()));
        }
        Command::WaitForReboot { known_count } => {
            if let Some(count) =
                wait_while_connected(stream, backend.wait_for_reboot(known_count)).await?
            {
                return Ok(Frame::new(Reply::RebootCount(count), Bytes::new()));
            }
        }
        Command::WaitForStorageNeeds(known) => {
            let wait = store.wait_for_storage_needs(&known);
            let needs = wait_while_connected(stream, wait).await?;
            return Ok(Frame::new(Reply::StorageNeeds(needs), Bytes::new()));
        }
        Command::RepairPages(device, pages) => {
            if let Some(page) = start_control()?.repair_pages(device, &pages, &payload)? {
                let offset = u64::from(page) * u64::from(PAGE_BYTES);
                let mismatch = PageFileError::Mismatch { offset };
                exit_with_loss(
                    device,
                    format_args!("{mismatch}; the saved snapshot lacks that page"),
                );
            }
        }
        Command::TakeAccessedPages => {
            let pages = start_control()?.take_accessed_pages();
            return Ok(Frame::new(Reply::AccessedPages(pages), Bytes::new()));
        }
        Command::CountDirtyPages { parent } => {
            // A guest that is not loaded has made no write.
            let is_exact = backend.get_guest().is_none_or(|guest| guest.collect_writes());
            let page_count = is_exact.then_some(start_control()?.count_dirty_pages(parent));
            return Ok(Frame::new(Reply::DirtyPageCount(page_count), Bytes::new()));
        }
    }
    Ok(Frame::new(Reply::Done, Bytes::new()))
}

fn read_staged_pages(descriptor: Option<OwnedFd>, page_count: u64) -> io::Result<Vec<u8>> {
    let descriptor = descriptor.ok_or_else(|| io::Error::other("no descriptor"))?;
    let length = check_length(page_count as usize * PAGE_BYTES as usize)?;
    let mut data = Vec::with_capacity(length);
    rustix::io::pread(descriptor, spare_capacity(&mut data), 0)?;
    // The file can end with pages of an earlier install. The guest refuses a short read.
    data.truncate(length);
    Ok(data)
}

/// Runs `wait` until the driver closes `stream`.
async fn wait_while_connected<T>(
    stream: &mut UnixStream,
    wait: impl Future<Output = T>,
) -> Result<T, VmError> {
    match future::select(pin!(wait), pin!(stream.read_u8())).await {
        Either::Left((output, _)) => Ok(output),
        Either::Right(_) => Err(VmError::from_io("wait", "the driver has closed the connection")),
    }
}

/// Runs `copy` on another thread if the guest maps its memory. Otherwise it completes without yielding.
async fn copy_mapped_memory<T: Send + 'static>(
    server: &VmServer,
    copy: impl FnOnce(&ProcessPages) -> T + Send + 'static,
) -> Option<T> {
    if !server.vm.pages.is_memory_mapped() {
        return None;
    }
    let vm = server.vm.clone();
    run_with_overflow(server, run_blocking(move || Ok(copy(&vm.pages)))).await.ok()
}

/// Runs `operation`, which stops or saves the guest, without waiting for a full disk. At all
/// other times a full disk blocks the guest, and fails a restore.
async fn run_with_overflow<T>(server: &VmServer, operation: impl Future<Output = T>) -> T {
    server.vm.pages.inspect_storage(|storage| storage.overflow_user_count.fetch_add(1, SeqCst));
    let output = operation.await;
    server.vm.pages.inspect_storage(|storage| storage.overflow_user_count.fetch_sub(1, SeqCst));
    output
}

/// The guest has been paused since capture `number` was made.
fn describe_capture(
    server: &VmServer,
    number: CaptureNumber,
    info: CaptureInfo,
) -> io::Result<Frame<Reply>> {
    // Raising the count also ends direct reads of the previous capture.
    let counter = &server.change_counter.words()[0];
    let change_count = counter.fetch_add(1, SeqCst) + 1;
    if server.vm.pages.has_pending_undo()
        || server.vm.pages.inspect_storage(FileStorage::has_overflowed)
    {
        // The files hold a part of a refused write, or lack pages. Only the guest can read them.
        counter.fetch_add(1, SeqCst);
    }
    server.vm.pages.inspect_storage(|storage| {
        let [memory, disk] = Device::ALL.map(|device| &storage.files[Area::Live(device).index()]);
        let checksums = disk.checksums.iter().chain(&memory.checksums).map(AsFd::as_fd);
        let shared = [memory.data.as_fd(), disk.data.as_fd(), server.change_counter.as_fd()];
        let shared = shared.into_iter().chain(checksums);
        let descriptors =
            shared.map(|descriptor| descriptor.try_clone_to_owned()).collect::<Result<_, _>>()?;
        let CaptureInfo { device_state, pages, clean_pages, is_incremental, .. } = info;
        let reply = CaptureReply { number, pages, is_incremental, change_count };
        Ok(Frame {
            message: Reply::CapturedWithChecksums { reply, clean_pages },
            payload: device_state,
            descriptors,
        })
    })
}
