//! Proof that a VM may be destroyed.

use crate::VmKey;

/// Authorizes the destruction of one VM.
///
/// Only the host's VM state machine constructs this, and only when a committed assignment retires
/// the VM, no upload is in flight and no request is admitted.
#[derive(Debug, PartialEq, Eq)]
pub struct DestroyPermit {
    key: VmKey,
}

impl DestroyPermit {
    /// Temporary constructor for driver tests, until the VM state machine exists.
    pub fn for_retired_vm(key: VmKey) -> Self {
        Self { key }
    }

    /// Returns the VM that may be destroyed.
    pub fn key(&self) -> &VmKey {
        &self.key
    }
}
