//! Telling a machine from a clone of its disk, which has the same `/etc/machine-id`.

use std::collections::BTreeSet;
use std::fs;

use serde::{Deserialize, Serialize};

/// The MAC addresses of a machine's network devices. Empty if it has none, or in a record of 9804ebf.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub(crate) struct HardwareAddresses(BTreeSet<String>);

/// All values are equal: devices come and go within a boot, which its id alone identifies.
impl PartialEq for HardwareAddresses {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl HardwareAddresses {
    pub(crate) fn read() -> Self {
        let interfaces = fs::read_dir("/sys/class/net").into_iter().flatten().flatten();
        // Bridges, tunnels and other virtual interfaces have no device, and may get random addresses.
        let paths = interfaces.map(|it| it.path()).filter(|path| path.join("device").exists());
        let addresses = paths.filter_map(|path| fs::read_to_string(path.join("address")).ok());
        Self(addresses.map(|address| address.trim().to_owned()).collect())
    }

    /// Returns whether both machines have devices, and share none.
    pub(crate) fn is_other_machine(&self, other: &Self) -> bool {
        !self.0.is_empty() && !other.0.is_empty() && self.0.is_disjoint(&other.0)
    }
}
