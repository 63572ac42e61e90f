//! The global allocator: the system's, except that `sim`, `coordinator` and `load` use mimalloc.
//!
//! They allocate many small objects and are dominated by TLB misses, which mimalloc's
//! transparent huge pages avoid. They would add megabytes to each of a host's VM processes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: SwitchableAllocator = SwitchableAllocator;
static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

/// Serves all later allocations from mimalloc. Must precede the start of any thread.
pub(crate) fn enable_mimalloc() {
    // The next seed needs the freed memory again, so it is never returned to the kernel.
    // SAFETY: `mi_option_set` takes no pointers, and no other thread reads the options yet.
    unsafe { mimalloc::sys::mi_option_set(mimalloc::sys::mi_option_purge_delay, -1) };
    IS_MIMALLOC_ENABLED.store(true, Relaxed);
}

struct SwitchableAllocator;

fn is_mimalloc_block(pointer: *mut u8) -> bool {
    // SAFETY: `mi_any_heap_contains` accepts any address, and does not dereference it.
    IS_MIMALLOC_ENABLED.load(Relaxed)
        && unsafe { mimalloc::sys::mi_any_heap_contains(pointer.cast()) }
}

// SAFETY: each block is resized and freed by the allocator that returned it.
unsafe impl GlobalAlloc for SwitchableAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let is_mimalloc = IS_MIMALLOC_ENABLED.load(Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe { if is_mimalloc { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let is_mimalloc = IS_MIMALLOC_ENABLED.load(Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe {
            if is_mimalloc { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) }
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller meets the same contract, and the chosen allocator owns `pointer`.
        unsafe {
            match is_mimalloc_block(pointer) {
                true => MiMalloc.dealloc(pointer, layout),
                false => System.dealloc(pointer, layout),
            }
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller meets the same contract, and the chosen allocator owns `pointer`.
        unsafe {
            match is_mimalloc_block(pointer) {
                true => MiMalloc.realloc(pointer, layout, new_size),
                false => System.realloc(pointer, layout, new_size),
            }
        }
    }
}
