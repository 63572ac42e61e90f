//! The lock of the local state.

use std::sync::{PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// The standard library's lock, which never hands over to a sleeping thread. `parking_lot`'s does,
/// and the applier then waits until every woken reader was scheduled; see `journal/command-rate.md`.
pub(crate) struct StateLock<T>(RwLock<T>);

impl<T> StateLock<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(RwLock::new(value))
    }

    pub(crate) fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}
