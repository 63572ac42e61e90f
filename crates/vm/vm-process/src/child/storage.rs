//! A VM's pages in sparse files and anonymous memory.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{MemfdFlags, memfd_create};
use sandplane_vm::{Device, Geometry};
use sandplane_vm_stand_in::{Area, Storage};

use super::exit_vm_process;
use crate::directory::VmDirectory;
use crate::shared_page::SharedPage;
use crate::wire::FileStamp;

/// Exit code of a VM whose memory or disk file was overwritten by another process.
const OVERWRITTEN_EXIT_CODE: i32 = 65;

/// What holds a VM's memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MemoryBacking {
    /// A memfd, so that no access waits for the writeback of a busy disk.
    Anonymous,
    /// A file, whose cached pages the kernel can reclaim. A monitor maps a second copy of them.
    File,
}

pub(super) struct AreaFile {
    pub(super) file: File,
    length: u64,
    /// The file's stamp after this process last changed it.
    pub(super) stamp: FileStamp,
}

impl AreaFile {
    /// Ends the process if something else has written to the file, such as an older copy of the
    /// data directory that was restored in place. The VM's contents no longer exist then.
    fn exit_if_overwritten(&self) -> io::Result<()> {
        if FileStamp::read(&self.file)? != self.stamp {
            exit_vm_process(OVERWRITTEN_EXIT_CODE, "another process wrote to the VM's files");
        }
        Ok(())
    }
}

/// The files of a VM process.
pub struct FileStorage {
    /// Indexed by [`Area::index`].
    pub(super) files: Vec<AreaFile>,
    change_counter: Arc<SharedPage>,
}

impl FileStorage {
    pub(super) fn create(
        directory: &VmDirectory,
        geometry: Geometry,
        memory_backing: MemoryBacking,
        change_counter: Arc<SharedPage>,
    ) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create_new(true).mode(0o600);
        let create_file = |area| {
            let (file, device) = match area {
                Area::Live(Device::Memory) | Area::Preserved(Device::Memory)
                    if memory_backing == MemoryBacking::Anonymous =>
                {
                    (memfd_create("sandplane-memory", MemfdFlags::CLOEXEC)?.into(), Device::Memory)
                }
                Area::Live(device) => (options.open(directory.get_device_path(device))?, device),
                Area::Preserved(device) => (tempfile::tempfile_in(&directory.path)?, device),
            };
            let length = geometry.device_bytes(device);
            file.set_len(length)?;
            Ok(AreaFile { stamp: FileStamp::read(&file)?, file, length })
        };
        let files = Area::ALL.into_iter().map(create_file).collect::<io::Result<_>>()?;
        Ok(Self { files, change_counter })
    }

    fn change_file<T>(
        &mut self,
        area: Area,
        change: impl FnOnce(&AreaFile) -> io::Result<T>,
    ) -> io::Result<T> {
        let file = &mut self.files[area.index()];
        file.exit_if_overwritten()?;
        if let Area::Live(_) = area {
            self.change_counter.words()[0].fetch_add(1, SeqCst);
        }
        let result = change(file);
        // An error must not hide a change that was made. A stale stamp is caught at the next access.
        file.stamp = FileStamp::read(&file.file).unwrap_or(file.stamp);
        result
    }
}

impl Storage for FileStorage {
    fn read_at(&self, area: Area, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = &self.files[area.index()];
        let result = file.file.read_exact_at(buffer, offset);
        file.exit_if_overwritten().and(result)
    }

    fn write_at(&mut self, area: Area, offset: u64, data: &[u8]) -> io::Result<usize> {
        self.change_file(area, |it| match it.file.write_at(data, offset)? {
            0 => Err(io::ErrorKind::WriteZero.into()),
            written_bytes => Ok(written_bytes),
        })
    }

    fn clear(&mut self, area: Area) -> io::Result<()> {
        self.change_file(area, |it| it.file.set_len(0).and_then(|()| it.file.set_len(it.length)))
    }
}
