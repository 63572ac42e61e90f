//! A guest that writes its mapping at random points of the store's operations.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_lifecycle::{Incarnation, VmId, VmSize};
use sandplane_vm::Geometry;

use super::*;
use crate::{Area, DriverInstance, VmState};

/// A page is one byte.
const PAGE_COUNT: usize = 64;

struct Machine {
    /// The live memory and its preserved copy.
    areas: [Vec<u8>; 2],
    written: RoaringBitmap,
    is_executing: bool,
    rng: ChaCha8Rng,
}

#[derive(Clone)]
struct Mapping(Arc<Mutex<Machine>>);

impl Mapping {
    fn execute_guest(&self) {
        let machine = &mut *self.0.lock();
        if machine.is_executing && machine.rng.random_ratio(1, 8) {
            let page = machine.rng.random_range(0..PAGE_COUNT);
            machine.areas[0][page] = machine.rng.random();
            machine.written.insert(page as u32);
        }
    }
}

fn get_index(area: Area) -> usize {
    usize::from(area != Area::Live(Device::Memory))
}

impl Storage for Mapping {
    fn read_at(&self, area: Area, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.execute_guest();
        buffer.copy_from_slice(
            &self.0.lock().areas[get_index(area)][offset as usize..][..buffer.len()],
        );
        self.execute_guest();
        Ok(())
    }

    fn write_at(&mut self, area: Area, offset: u64, data: &[u8]) -> io::Result<usize> {
        self.0.lock().areas[get_index(area)][offset as usize..][..data.len()].copy_from_slice(data);
        Ok(data.len())
    }

    fn clear(&mut self, area: Area) -> io::Result<()> {
        self.0.lock().areas[get_index(area)].fill(0);
        Ok(())
    }
}

impl WriteLog for Mapping {
    fn take_written_pages(&mut self, pages: &RoaringBitmap) -> RoaringBitmap {
        let written = &self.0.lock().written & pages;
        self.0.lock().written -= &written;
        self.execute_guest();
        written
    }
}

#[test]
fn capture_of_mapped_memory_returns_the_paused_contents_or_an_error_for_a_clean_page() {
    let (rng, areas) = (ChaCha8Rng::seed_from_u64(1), [(); 2].map(|()| vec![0; PAGE_COUNT]));
    let machine = Machine { areas, written: RoaringBitmap::new(), is_executing: true, rng };
    let mapping = Mapping(Arc::new(Mutex::new(machine)));
    let size = VmSize { memory_bytes: PAGE_COUNT as u64, disk_bytes: 0 };
    let vm = VmState::new(mapping.clone(), Geometry { size, page_bytes: 1 });
    let control = vm.start_control(DriverInstance(1)).unwrap();
    control.finish_restore(None).unwrap();
    vm.pages.replace_write_log(Some(Box::new(mapping.clone())));
    let (mut saved, mut parent, mut refusal_count) = (vec![0; PAGE_COUNT], None, 0);
    for sequence in 0..500 {
        let id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence };
        vm.pages.precopy_memory(parent, sequence % 7 == 0);
        mapping.0.lock().is_executing = false;
        let expected = mapping.0.lock().areas[0].clone();
        let (number, info) = control.capture(id, parent, sequence % 7 == 0).unwrap();
        vm.pages.preserve_changed_memory();
        mapping.0.lock().is_executing = true;
        let read_page = |page: u32| vm.pages.read_capture(number, Device::Memory, &[page].into());
        let requested: RoaringBitmap = info.clean_pages[MEMORY].iter().step_by(2).collect();
        let preserved = &requested - vm.pages.preserve_memory(number, &requested).unwrap();
        for page in &info.clean_pages[MEMORY] {
            match read_page(page) {
                Ok(data) => assert_eq!(data[0], expected[page as usize]),
                Err(_) if !preserved.contains(page) => refusal_count += 1,
                Err(error) => panic!("preserved page {page}: {error}"),
            }
        }
        for page in &info.pages[MEMORY] {
            saved[page as usize] = read_page(page).unwrap()[0];
        }
        assert_eq!(saved, expected, "capture {sequence}");
        parent = Some(id);
    }
    assert_ne!(refusal_count, 0);
}
