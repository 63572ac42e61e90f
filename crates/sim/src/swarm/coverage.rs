//! The rare states that a sweep must reach.

/// A sweep of at least this many seeds fails unless it reaches all of [`EXPECTED_COVERAGE`].
pub const MIN_SEEDS_FOR_COVERAGE: u64 = 2000;

/// Names passed to `record_coverage` and `buggify`.
pub const EXPECTED_COVERAGE: &[&str] = &[];
