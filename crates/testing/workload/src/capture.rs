//! Generated contents as a capture, from which a template or an initial snapshot is uploaded.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use roaring::RoaringBitmap;
use sandplane_protocol::guest::ByteRange;
use sandplane_runtime::{CpuWork, Runtime};
use sandplane_vm::{Capture, CaptureInfo, Device, Geometry, PageSets, VmError};

use crate::content::{Extent, Image};

/// A full capture whose pages are generated when they are read. Its `write_sequence` is 0.
pub struct GeneratedCapture {
    runtime: Runtime,
    info: CaptureInfo,
    image: Arc<Image>,
}

fn find_pages(geometry: Geometry, extents: &[Extent]) -> PageSets {
    let page_bytes = u64::from(geometry.page_bytes);
    let mut pages = PageSets::default();
    for Extent { range: ByteRange { device, offset, length }, .. } in extents {
        let end_page = (offset + length).div_ceil(page_bytes);
        pages[*device as usize].insert_range((offset / page_bytes) as u32..end_page as u32);
    }
    pages
}

impl GeneratedCapture {
    /// Creates the capture of a VM that holds `extents`, written in order.
    pub fn new(runtime: Runtime, geometry: Geometry, extents: &[Extent]) -> Self {
        let info = CaptureInfo::from_pages(geometry, find_pages(geometry, extents));
        Self { runtime, info, image: Arc::new(Image::from_extents(extents)) }
    }

    /// Captures only the pages of `writes`. The other pages equal the parent snapshot's.
    #[must_use]
    pub fn into_incremental(mut self, writes: &[Extent]) -> Self {
        let pages = find_pages(self.info.geometry, writes);
        self.info.clean_pages = [0, 1].map(|index| &self.info.pages[index] - &pages[index]);
        self.info.pages = pages;
        self.info.is_incremental = true;
        self
    }
}

#[async_trait]
impl Capture for GeneratedCapture {
    fn info(&self) -> &CaptureInfo {
        &self.info
    }

    async fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        let (image, pages) = (self.image.clone(), pages.clone());
        let length = u64::from(self.info.geometry.page_bytes);
        let generate_pages = move || {
            let mut data = Vec::with_capacity((pages.len() * length) as usize);
            for page in &pages {
                image.read(
                    ByteRange { device, offset: u64::from(page) * length, length },
                    &mut data,
                );
            }
            data.into()
        };
        Ok(self.runtime.compute(CpuWork::Unmetered, generate_pages).await)
    }
}
