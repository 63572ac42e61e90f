//! Detection of panics inside a simulation.
//!
//! `catch_unwind` is not enough: a `Task` handle catches the panic of its task and rethrows it only
//! if it is awaited. A panic hook sees every panic.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

thread_local! {
    static IS_CAPTURING: Cell<bool> = const { Cell::new(false) };
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn install_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if !IS_CAPTURING.get() {
            return previous_hook(info);
        }
        let backtrace = Backtrace::capture();
        let message = match backtrace.status() {
            BacktraceStatus::Captured => format!("{info}\n{backtrace}"),
            _ => info.to_string(),
        };
        FIRST_PANIC.with_borrow_mut(|first| first.get_or_insert(message).len());
    }));
}

/// Returns whether this thread has panicked within the current [`capture_panics`].
pub(crate) fn has_panicked() -> bool {
    FIRST_PANIC.with_borrow(Option::is_some)
}

/// Runs `body`, and returns the message of its first panic, even of one that was caught.
pub(crate) fn capture_panics<T>(body: impl FnOnce() -> T) -> Result<T, String> {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(install_hook);
    let was_capturing = IS_CAPTURING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(body));
    IS_CAPTURING.set(was_capturing);
    match FIRST_PANIC.take() {
        Some(message) => Err(message),
        None => result.map_err(|_| "unwinding was resumed without a panic".to_owned()),
    }
}
