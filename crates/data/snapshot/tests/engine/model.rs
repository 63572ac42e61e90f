//! A VM as a map of its non-zero pages.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_lifecycle::VmSize;
use sandplane_vm::{
    Capture, CaptureInfo, Device, Geometry, PageSets, PageWriter, RoaringBitmap, VmError,
};

pub(crate) const PAGE_BYTES: usize = 64;
pub(crate) const DEVICE_PAGES: u32 = 1024;
pub(crate) const GEOMETRY: Geometry = Geometry {
    size: VmSize { memory_bytes: DEVICE_BYTES, disk_bytes: DEVICE_BYTES },
    page_bytes: PAGE_BYTES as u32,
};
const DEVICE_BYTES: u64 = DEVICE_PAGES as u64 * PAGE_BYTES as u64;

pub(crate) type Contents = BTreeMap<(Device, u32), Vec<u8>>;

#[derive(Clone, Default)]
pub(crate) struct ModelVm {
    pub(crate) contents: Contents,
    pub(crate) dirty_pages: BTreeSet<(Device, u32)>,
    /// Clean pages that an incremental capture cannot read.
    pub(crate) missing_pages: BTreeSet<(Device, u32)>,
}

impl ModelVm {
    /// Fills `pages` with incompressible data that `value` determines, or with zeros if it is 0.
    pub(crate) fn write(&mut self, device: Device, pages: Range<u32>, value: u64) {
        for page in pages {
            let mut data = vec![0; PAGE_BYTES];
            let seed = format!("{device:?} {page} {value}");
            blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut data);
            match value {
                0 => self.contents.remove(&(device, page)),
                _ => self.contents.insert((device, page), data),
            };
            self.dirty_pages.insert((device, page));
        }
    }

    pub(crate) fn capture(&self, is_incremental: bool) -> Arc<ModelCapture> {
        let mut pages = PageSets::default();
        let resident_pages = self.contents.keys().filter(|_| !is_incremental);
        for (device, page) in self.dirty_pages.iter().chain(resident_pages) {
            pages[*device as usize].insert(*page);
        }
        let mut clean_pages = PageSets::default();
        for (device, page) in self.contents.keys().filter(|it| !self.missing_pages.contains(it)) {
            clean_pages[*device as usize].insert(*page);
        }
        clean_pages.iter_mut().zip(&pages).for_each(|(clean, captured)| *clean -= captured);
        let device_state = self.format_device_state();
        Arc::new(ModelCapture {
            info: CaptureInfo {
                geometry: GEOMETRY,
                device_state,
                pages,
                clean_pages,
                is_incremental,
            },
            contents: self.contents.clone(),
            failures: Mutex::default(),
            clean_page_error: None,
            overwritten_memory: RoaringBitmap::new(),
        })
    }

    pub(crate) fn format_device_state(&self) -> Bytes {
        format!("{} pages", self.contents.len()).into()
    }
}

pub(crate) struct ModelCapture {
    pub(crate) info: CaptureInfo,
    contents: Contents,
    /// Results of the next reads. `None` is a read that never completes.
    pub(crate) failures: Mutex<VecDeque<Option<VmError>>>,
    /// The result of each read that includes a clean page.
    pub(crate) clean_page_error: Option<VmError>,
    /// Clean pages that cannot be read.
    pub(crate) overwritten_memory: RoaringBitmap,
}

#[async_trait]
impl Capture for ModelCapture {
    fn info(&self) -> &CaptureInfo {
        &self.info
    }

    async fn preserve_memory(&self, pages: &RoaringBitmap) -> RoaringBitmap {
        pages & &self.overwritten_memory
    }

    async fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        assert!(device == Device::Disk || pages.is_disjoint(&self.overwritten_memory));
        assert!(pages.is_subset(&self.info.compute_readable_pages()[device as usize]));
        let failure = self.failures.lock().pop_front();
        let read_page =
            |page| self.contents.get(&(device, page)).cloned().unwrap_or(vec![0; PAGE_BYTES]);
        match failure {
            Some(Some(error)) => Err(error),
            Some(None) => std::future::pending().await,
            None if let Some(error) = &self.clean_page_error
                && !pages.is_subset(&self.info.pages[device as usize]) =>
            {
                Err(error.clone())
            }
            None => Ok(pages.iter().flat_map(read_page).collect()),
        }
    }
}

/// Records a restore, and checks that no page is written twice.
#[derive(Default)]
pub(crate) struct RecordingWriter {
    pub(crate) contents: Mutex<Contents>,
    pub(crate) failure: Option<VmError>,
}

#[async_trait]
impl PageWriter for RecordingWriter {
    async fn write_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        assert_eq!(data.len(), pages.len() as usize * PAGE_BYTES);
        for (page, data) in pages.iter().zip(data.chunks(PAGE_BYTES)) {
            let previous = self.contents.lock().insert((device, page), data.to_vec());
            assert_eq!(previous, None, "{device:?} page {page} was written twice");
        }
        self.failure.clone().map_or(Ok(()), Err)
    }
}
