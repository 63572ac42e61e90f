//! One 32-bit address space for the pages of both devices: memory from 0, the disk from 2^31.

use std::ops::RangeInclusive;

use roaring::RoaringBitmap;
use sandplane_vm::{Device, Geometry, PageSets};

use super::{FormatError, MAX_FRAME_BYTES, ensure};

const MAX_DEVICE_PAGES: u32 = 1 << 31;

fn get_address_range(device: Device) -> RangeInclusive<u32> {
    let start = device as u32 * MAX_DEVICE_PAGES;
    start..=start + (MAX_DEVICE_PAGES - 1)
}

/// Checks that the format can represent `geometry`.
pub(crate) fn validate_geometry(geometry: Geometry) -> Result<(), FormatError> {
    let page_bytes = geometry.page_bytes;
    ensure!(
        (1..=MAX_FRAME_BYTES).contains(&page_bytes),
        "page_bytes is {page_bytes}; expected 1 to {MAX_FRAME_BYTES}"
    );
    for device in Device::ALL {
        let bytes = geometry.device_bytes(device);
        ensure!(
            bytes.is_multiple_of(page_bytes.into())
                && geometry.page_count(device) <= MAX_DEVICE_PAGES.into(),
            "{device:?} size is {bytes}; expected at most 2^31 whole pages of {page_bytes} bytes"
        );
    }
    Ok(())
}

/// Returns whether every one of `addresses` exists in the valid `geometry`.
pub(crate) fn is_within(addresses: &RoaringBitmap, geometry: Geometry) -> bool {
    Device::ALL.into_iter().all(|device| {
        let range = get_address_range(device);
        let last = addresses.range(range.clone()).next_back();
        last.is_none_or(|last| u64::from(last - range.start()) < geometry.page_count(device))
    })
}

/// Converts page indexes to addresses.
pub(crate) fn join_devices(
    pages: &PageSets,
    geometry: Geometry,
) -> Result<RoaringBitmap, FormatError> {
    validate_geometry(geometry)?;
    let mut addresses = RoaringBitmap::new();
    for (device, pages) in Device::ALL.into_iter().zip(pages) {
        let page_count = geometry.page_count(device);
        if let Some(last) = pages.max() {
            ensure!(u64::from(last) < page_count, "{device:?} has no page {last}");
        }
        let start = *get_address_range(device).start();
        let mut pages = pages.iter();
        while let Some(run) = pages.next_range() {
            addresses.insert_range(start + run.start()..=start + run.end());
        }
    }
    Ok(addresses)
}

/// Converts addresses to the page indexes of each device that has any, in address order.
pub(crate) fn split_devices(addresses: &RoaringBitmap) -> Vec<(Device, RoaringBitmap)> {
    let devices = Device::ALL.into_iter().zip(split_page_sets(addresses));
    devices.filter(|(_, pages)| !pages.is_empty()).collect()
}

/// Converts addresses to page indexes, in time proportional to the number of runs.
pub(crate) fn split_page_sets(addresses: &RoaringBitmap) -> PageSets {
    Device::ALL.map(|device| {
        let mut pages = RoaringBitmap::new();
        let mut addresses = addresses.range(get_address_range(device));
        while let Some(run) = addresses.next_range() {
            pages.insert_range(run.start() % MAX_DEVICE_PAGES..=run.end() % MAX_DEVICE_PAGES);
        }
        pages
    })
}

/// Returns the address of a page that exists in a valid geometry.
pub(crate) fn get_address(device: Device, page: u32) -> u32 {
    get_address_range(device).start() | page
}

/// Splits `addresses` into ascending sets of at most `batch_size`.
pub(crate) fn split_batches(
    addresses: RoaringBitmap,
    batch_size: u32,
) -> impl Iterator<Item = RoaringBitmap> + Send {
    let mut addresses = addresses.into_iter();
    std::iter::from_fn(move || {
        let batch: RoaringBitmap = addresses.by_ref().take(batch_size as usize).collect();
        (!batch.is_empty()).then_some(batch)
    })
}

/// Returns the index of `address` among `addresses`, which contain it.
pub(crate) fn find_index(addresses: &RoaringBitmap, address: u32) -> usize {
    addresses.rank(address) as usize - 1
}
