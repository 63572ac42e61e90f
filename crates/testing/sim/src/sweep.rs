//! Runs many seeds in parallel.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::{ControlFlow, Range};
use std::sync::mpsc;
use std::thread;

use parking_lot::Mutex;

use crate::RunReport;

/// Calls `run_seed` for each of `seeds` on `thread_count` threads, and `visit` with each report in
/// ascending order of seed. Stops early when `visit` breaks, and returns its value.
pub fn run_sweep<B>(
    seeds: Range<u64>,
    thread_count: NonZeroUsize,
    run_seed: impl Fn(u64) -> RunReport + Sync,
    mut visit: impl FnMut(RunReport) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let mut next_seed = seeds.start;
    let remaining = Mutex::new(seeds);
    let take_seed = || remaining.lock().next();
    let (sender, receiver) = mpsc::sync_channel(thread_count.get());
    thread::scope(|scope| {
        for _ in 0..thread_count.get() {
            let (sender, take_seed, run_seed) = (sender.clone(), &take_seed, &run_seed);
            scope.spawn(move || {
                std::iter::from_fn(take_seed).try_for_each(|seed| sender.send(run_seed(seed)).ok())
            });
        }
        drop(sender);
        let mut finished = BTreeMap::new();
        for report in receiver {
            finished.insert(report.seed, report);
            while let Some(report) = finished.remove(&next_seed) {
                next_seed += 1;
                visit(report)?;
            }
        }
        ControlFlow::Continue(())
    })
}
