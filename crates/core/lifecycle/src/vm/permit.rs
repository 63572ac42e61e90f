//! Proof that a VM may be destroyed.

use crate::VmKey;

/// Authorizes the destruction of one VM.
///
/// Only [`VmMachine`](super::VmMachine) constructs this, and only when a committed assignment
/// retires the VM, no upload is in flight and no request is admitted. Retirement is permanent, so
/// a permit cannot become outdated.
#[derive(Debug, PartialEq, Eq)]
pub struct DestroyPermit {
    key: VmKey,
}

impl DestroyPermit {
    pub(super) fn new(key: VmKey) -> Self {
        Self { key }
    }

    /// Returns the VM that may be destroyed.
    pub fn key(&self) -> &VmKey {
        &self.key
    }
}
