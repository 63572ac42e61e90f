//! Hooks through which the simulator steers and observes production code.
//!
//! The simulator installs an [`Observer`] on its thread. Without one, every function here does
//! nothing and returns `false`, so production and simulation run the same compiled logic.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;

/// Whether this build contains the deliberate bugs.
pub const HAS_PLANTED_BUGS: bool = cfg!(feature = "planted-bugs");

/// Receives the test points that code reaches on the current thread.
pub trait Observer {
    /// Decides whether the rarely taken branch `name` is taken this time.
    fn should_take_branch(&self, name: &'static str) -> bool;
    /// Records that the rare state `name` was reached.
    fn record_coverage(&self, name: &'static str);
    /// Returns whether the planted bug `name` is enabled. The answer is constant during a run.
    fn is_bug_enabled(&self, name: &'static str) -> bool;
    /// Receives a value passed to [`publish_event`].
    fn receive_event(&self, _event: Box<dyn Any>) {}
}

thread_local! {
    static OBSERVER: RefCell<Option<Rc<dyn Observer>>> = const { RefCell::new(None) };
}

/// Replaces the observer of the current thread.
pub fn set_observer(observer: Option<Rc<dyn Observer>>) {
    OBSERVER.set(observer);
}

/// Returns `true` when the simulator asks the caller to take a legal but rare branch.
///
/// Replicated state machines must not call this: replicas would diverge.
pub fn buggify(name: &'static str) -> bool {
    OBSERVER.with_borrow(|observer| observer.as_ref().is_some_and(|it| it.should_take_branch(name)))
}

/// Marks a rare state that a sweep of simulation runs is expected to reach.
pub fn record_coverage(name: &'static str) {
    OBSERVER.with_borrow(|observer| {
        if let Some(observer) = observer {
            observer.record_coverage(name);
        }
    });
}

/// Shows an event to the simulator's checks. `create_event` is called only if there is an observer.
pub fn publish_event<T: Any>(create_event: impl FnOnce() -> T) {
    OBSERVER.with_borrow(|observer| {
        if let Some(observer) = observer {
            observer.receive_event(Box::new(create_event()));
        }
    });
}

/// Returns whether the deliberate bug `name` is enabled.
///
/// Without the `planted-bugs` feature this is the constant `false` and the bug is not compiled in.
#[inline(always)]
pub fn is_bug_planted(name: &'static str) -> bool {
    HAS_PLANTED_BUGS
        && OBSERVER
            .with_borrow(|observer| observer.as_ref().is_some_and(|it| it.is_bug_enabled(name)))
}

/// Runs `body` on the current thread with only the deliberate bug `name` enabled.
#[cfg(feature = "planted-bugs")]
pub fn run_with_planted_bug<T>(name: &'static str, body: impl FnOnce() -> T) -> T {
    struct PlantedBug(&'static str);

    impl Observer for PlantedBug {
        fn should_take_branch(&self, _name: &'static str) -> bool {
            false
        }

        fn record_coverage(&self, _name: &'static str) {}

        fn is_bug_enabled(&self, name: &'static str) -> bool {
            name == self.0
        }
    }

    let previous = OBSERVER.replace(Some(Rc::new(PlantedBug(name))));
    let output = body();
    set_observer(previous);
    output
}
