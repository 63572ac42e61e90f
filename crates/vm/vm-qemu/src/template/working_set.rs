//! Recording the memory pages that a template's guest needs to resume and run a command.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use sandplane_vm::RoaringBitmap;

use super::BOOT_TIMEOUT;
use super::trial::run_trial_command;
use crate::QemuSettings;
use crate::arguments::{MachineConfig, StartMode};
use crate::boot::BootLayout;
use crate::channel::Channel;
use crate::machine::{Machine, create_memory_file, get_descriptor_path};
use crate::pagemap::Pagemap;
use crate::sparse::{list_allocated_pages, visit_chunks};

fn copy_file(source: &File, target: File) -> io::Result<File> {
    target.set_len(source.metadata()?.len())?;
    let write_chunk = |offset, data: &[u8]| target.write_all_at(data, offset);
    let read_chunk = |offset, buffer: &mut _| source.read_exact_at(buffer, offset);
    visit_chunks(read_chunk, &list_allocated_pages(source)?, write_chunk).map(|()| target)
}

/// Resumes a copy of the guest with the memory and disk `files` and the migration `stream`, runs a
/// command in it, and returns the memory pages that this touched.
pub(super) async fn record_working_set(
    settings: &QemuSettings,
    files: &[File; 2],
    layout: &BootLayout,
    stream: &[u8],
) -> io::Result<RoaringBitmap> {
    let copies = [
        copy_file(&files[0], create_memory_file()?)?,
        copy_file(&files[1], tempfile::tempfile()?)?,
    ];
    let (memory_bytes, start_mode) = (files[0].metadata()?.len(), StartMode::Incoming);
    let mut machine =
        Machine::spawn(&MachineConfig::new(settings, memory_bytes, &copies, start_mode))?;
    machine.initialize().await?;
    machine.hide_boot_files(layout).await?;
    machine.load_state(stream).await?;
    machine.resume().await?;
    let channel = Channel::open(machine.ports.clone(), true, false)?;
    tokio::select! {
        result = tokio::time::timeout(BOOT_TIMEOUT, run_trial_command(&channel)) => result??,
        () = machine.wait_for_exit() => return Err(io::Error::other("QEMU has exited")),
    }
    let memory_path = fs::read_link(get_descriptor_path(&copies[0]))?;
    Pagemap::open(machine.pid, &memory_path.to_string_lossy())?
        .select_mapped_pages(&list_allocated_pages(&files[0])?)
}
