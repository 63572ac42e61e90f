//! The simulator's side of `sandplane-testpoint`.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use sandplane_client::CompletedResume;
use sandplane_coordinator::{AppliedCommand, ReturnedBinding};
use sandplane_host::link::ServedBinding;
use sandplane_runtime_sim::World;
use sandplane_testpoint::Observer;

use crate::Coverage;
use crate::monitor::Monitor;

/// Probability that an enabled `buggify` site takes its rare branch.
const BRANCH_PROBABILITY: f64 = 0.25;

thread_local! {
    static IS_SUSPENDED: Cell<bool> = const { Cell::new(false) };
}

/// Runs a checker's own use of production code, without planted bugs, rare branches or coverage.
pub(crate) fn suspend_testpoints<T>(body: impl FnOnce() -> T) -> T {
    IS_SUSPENDED.set(true);
    let output = body();
    IS_SUSPENDED.set(false);
    output
}

pub(crate) struct Testpoints {
    world: World,
    monitor: Arc<Monitor>,
    planted_bug: Option<String>,
    buggify_probability: f64,
    /// The random stream of each enabled site; `None` for a disabled one.
    sites: RefCell<BTreeMap<&'static str, Option<ChaCha8Rng>>>,
    pub(crate) coverage: RefCell<Coverage>,
}

impl Testpoints {
    pub(crate) fn new(
        world: World,
        monitor: Arc<Monitor>,
        planted_bug: Option<String>,
        buggify_probability: f64,
    ) -> Self {
        // A panic in an earlier run may have left it set.
        IS_SUSPENDED.set(false);
        let (sites, coverage) = Default::default();
        Self { world, monitor, planted_bug, buggify_probability, sites, coverage }
    }
}

impl Observer for Testpoints {
    fn should_take_branch(&self, name: &'static str) -> bool {
        if IS_SUSPENDED.get() || !self.monitor.has_faults() {
            return false;
        }
        let mut sites = self.sites.borrow_mut();
        let site = sites.entry(name).or_insert_with(|| {
            let mut rng = self.world.create_rng(name);
            rng.random_bool(self.buggify_probability).then_some(rng)
        });
        let is_taken = self.monitor.forced_branches.lock().contains(&name)
            || site.as_mut().is_some_and(|rng| rng.random_bool(BRANCH_PROBABILITY));
        if is_taken {
            self.record_coverage(name);
        }
        is_taken
    }

    fn record_coverage(&self, name: &'static str) {
        if !IS_SUSPENDED.get() {
            *self.coverage.borrow_mut().entry(name).or_default() += 1;
        }
    }

    fn is_bug_enabled(&self, name: &'static str) -> bool {
        self.planted_bug.as_deref() == Some(name) && !IS_SUSPENDED.get()
    }

    fn receive_event(&self, event: Box<dyn Any>) {
        let event = match event.downcast::<AppliedCommand>() {
            Ok(applied) => return self.monitor.observe_command(*applied),
            Err(event) => event,
        };
        let event = match event.downcast::<ServedBinding>() {
            Ok(binding) => return self.monitor.observe_served_binding(*binding),
            Err(event) => event,
        };
        let event = match event.downcast::<CompletedResume>() {
            Ok(resume) => return self.monitor.observe_completed_resume(*resume),
            Err(event) => event,
        };
        let event = match event.downcast::<sandplane_snapshot::ErasedFiles>() {
            Ok(files) => return self.monitor.observe_erased_files(*files),
            Err(event) => event,
        };
        let event = match event.downcast::<sandplane_host::CapturedRewritePart>() {
            Ok(part) => return self.monitor.observe_rewrite_part(*part),
            Err(event) => event,
        };
        if let Ok(binding) = event.downcast::<ReturnedBinding>() {
            self.monitor.observe_returned_binding(*binding);
        }
    }
}
