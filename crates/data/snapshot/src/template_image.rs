//! Raw image files as a capture, from which a template is built.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use roaring::RoaringBitmap;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use sandplane_runtime::{CpuWork, Runtime};
use sandplane_vm::{Capture, CaptureInfo, Device, Geometry, PageSets, VmError};

use crate::format::address::validate_geometry;

/// An image cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ImageError {
    /// The snapshot format cannot represent the geometry.
    #[error("invalid geometry: {0}")]
    Geometry(String),
    /// The file cannot be read, or is not a regular file.
    #[error("cannot read the image {path}: {cause}")]
    Unreadable {
        /// The image.
        path: PathBuf,
        /// The failure.
        cause: io::Error,
    },
    /// The file is larger than its device.
    #[error("the image {path} has {length} bytes, but the device has only {device_bytes}")]
    TooLarge {
        /// The image.
        path: PathBuf,
        /// The image's length.
        length: u64,
        /// The device's size.
        device_bytes: u64,
    },
}

struct Image {
    path: PathBuf,
    file: File,
    length: u64,
}

/// A full capture of raw memory and disk images on the local file system.
///
/// A device is zero beyond the end of its image, or entirely if it has none. Holes in sparse files
/// are never read.
pub struct ImageCapture {
    runtime: Runtime,
    info: CaptureInfo,
    images: [Option<Arc<Image>>; 2],
}

impl ImageCapture {
    /// Opens the images and finds their allocated pages. Blocks on file metadata only.
    pub fn open(
        runtime: Runtime,
        geometry: Geometry,
        memory_path: Option<&Path>,
        disk_path: Option<&Path>,
    ) -> Result<Self, ImageError> {
        validate_geometry(geometry).map_err(|error| ImageError::Geometry(error.to_string()))?;
        let mut images = [None, None];
        let mut pages = PageSets::default();
        for (device, path) in Device::ALL.into_iter().zip([memory_path, disk_path]) {
            let Some(path) = path else { continue };
            let describe_error = |cause| ImageError::Unreadable { path: path.to_owned(), cause };
            let image = Image::open(path).map_err(describe_error)?;
            let (length, device_bytes) = (image.length, geometry.device_bytes(device));
            if length > device_bytes {
                return Err(ImageError::TooLarge { path: image.path, length, device_bytes });
            }
            pages[device as usize] =
                image.find_allocated_pages(geometry.page_bytes.into()).map_err(describe_error)?;
            images[device as usize] = Some(Arc::new(image));
        }
        let info = CaptureInfo::from_pages(geometry, pages);
        Ok(Self { runtime, info, images })
    }

    /// Sets the device state, for images of a guest that was running.
    pub fn with_device_state(mut self, device_state: Bytes) -> Self {
        self.info.device_state = device_state;
        self
    }
}

impl Image {
    fn open(path: &Path) -> io::Result<Self> {
        // Checked before opening, which blocks on a FIFO.
        let metadata = path.metadata()?;
        if !metadata.is_file() {
            return Err(io::Error::other("not a regular file"));
        }
        Ok(Self { path: path.to_owned(), file: File::open(path)?, length: metadata.len() })
    }

    fn find_allocated_pages(&self, page_bytes: u64) -> io::Result<RoaringBitmap> {
        let mut pages = RoaringBitmap::new();
        let mut offset = 0;
        while offset < self.length {
            let start = match seek(&self.file, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => break,
                result => result?,
            };
            offset = seek(&self.file, SeekFrom::Hole(start))?.min(self.length);
            pages.insert_range((start / page_bytes) as u32..offset.div_ceil(page_bytes) as u32);
        }
        Ok(pages)
    }

    fn read_pages(&self, pages: &RoaringBitmap, page_bytes: u64) -> io::Result<Bytes> {
        let mut data = Vec::with_capacity((pages.len() * page_bytes) as usize);
        let mut pages = pages.iter();
        while let Some(run) = pages.next_range() {
            let offset = u64::from(*run.start()) * page_bytes;
            let run_bytes = (u64::from(*run.end()) + 1) * page_bytes - offset;
            let file_bytes = run_bytes.min(self.length.saturating_sub(offset));
            let start = data.len();
            data.resize(start + run_bytes as usize, 0);
            self.file.read_exact_at(&mut data[start..][..file_bytes as usize], offset)?;
        }
        Ok(data.into())
    }
}

#[async_trait]
impl Capture for ImageCapture {
    fn info(&self) -> &CaptureInfo {
        &self.info
    }

    async fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        let Some(image) = self.images[device as usize].clone() else { return Ok(Bytes::new()) };
        let (pages, page_bytes) = (pages.clone(), self.info.geometry.page_bytes.into());
        let job = move || {
            image.read_pages(&pages, page_bytes).map_err(|cause| {
                VmError::from_io(format_args!("read the image {}", image.path.display()), cause)
            })
        };
        self.runtime.compute(CpuWork::Unmetered, job).await
    }
}
