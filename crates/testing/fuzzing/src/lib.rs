//! Seeded mutation and allocation counting for the tests of decoders.
//!
//! This crate replaces the global allocator, so use it only as a dev-dependency.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// What a decoder may allocate for any input. Length prefixes are trusted up to 1 MiB by serde, and
/// up to 65,536 containers by roaring.
const BASE_ALLOCATION_BYTES: usize = 4 << 20;
/// What a decoder may allocate in addition for each byte of its input.
const ALLOCATION_PER_INPUT_BYTE: usize = 64;
const MAX_U32_VARINT: &[u8] = b"\xff\xff\xff\xff\x0f";
const MAX_U64_VARINT: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01";

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward their arguments to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get().saturating_add(layout.size()));
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `pointer` came from `System.alloc` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Calls `decode`, and panics if the sum of its allocations is more than `input` justifies.
#[track_caller]
pub fn assert_bounded_allocation<T>(input: &[u8], decode: impl FnOnce(&[u8]) -> T) -> T {
    ALLOCATED_BYTES.set(0);
    let output = decode(input);
    let (allocated_bytes, input_bytes) = (ALLOCATED_BYTES.get(), input.len());
    assert!(
        allocated_bytes <= BASE_ALLOCATION_BYTES + ALLOCATION_PER_INPUT_BYTE * input_bytes,
        "decoding {input_bytes} bytes allocated {allocated_bytes} bytes"
    );
    output
}

/// Multiplies `iteration_count` by the environment variable `SANDPLANE_FUZZ_SCALE`, if it is set.
pub fn scale_count(iteration_count: u64) -> u64 {
    let parse_scale = |text: String| text.parse().expect("SANDPLANE_FUZZ_SCALE is an integer");
    iteration_count * std::env::var("SANDPLANE_FUZZ_SCALE").map_or(1, parse_scale)
}

/// Returns the non-empty `original` after one to three random changes.
pub fn mutate_bytes(rng: &mut ChaCha8Rng, original: &[u8]) -> Vec<u8> {
    let mut data = original.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let index = rng.random_range(0..data.len());
        match rng.random_range(0..7) {
            0 => data[index] ^= 1 << rng.random_range(0..8),
            1 => data[index] = rng.random(),
            2 => data[index] = 0,
            3 => data.truncate(index + 1),
            4 => replace_varint(&mut data, index, MAX_U32_VARINT),
            5 => replace_varint(&mut data, index, MAX_U64_VARINT),
            _ => data[index..].iter_mut().take(2).for_each(|byte| *byte = 0xff),
        }
    }
    data
}

fn replace_varint(data: &mut Vec<u8>, start: usize, varint: &[u8]) {
    let length = data[start..].iter().position(|byte| *byte < 0x80).unwrap_or(0) + 1;
    data.splice(start..start + length, varint.iter().copied());
}

/// Passes `iteration_count` mutations of `sample` to `decode`, which returns whether its input was
/// valid. Panics if it refuses `sample`, accepts every mutation, or allocates too much.
#[track_caller]
pub fn fuzz_decoder(sample: &[u8], iteration_count: u64, mut decode: impl FnMut(&[u8]) -> bool) {
    assert!(decode(sample), "the unchanged sample was refused");
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut is_every_mutation_valid = true;
    for _ in 0..scale_count(iteration_count) {
        let mutation = mutate_bytes(&mut rng, sample);
        is_every_mutation_valid &= assert_bounded_allocation(&mutation, &mut decode);
    }
    assert!(!is_every_mutation_valid, "no mutation was refused");
}
