//! Process state that is saved with a snapshot.

use bytes::Bytes;
use sandplane_protocol::guest::BackgroundWrites;
use sandplane_vm::{Geometry, VmError, VmFailure};
use serde::{Deserialize, Serialize};

use crate::request::validate_background_writes;

/// First byte of the encoding.
const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeviceState {
    /// Number of write requests applied.
    pub(crate) write_sequence: u64,
    /// `None` while the rate is zero.
    pub(crate) background_writes: Option<BackgroundWrites>,
    /// Number of background writes made, which seeds the next one.
    pub(crate) background_write_count: u64,
}

impl DeviceState {
    pub(crate) fn encode(&self) -> Bytes {
        postcard::to_vec(&(FORMAT_VERSION, self)).expect("the serializer is infallible").into()
    }

    /// Decodes `bytes`, which are empty for a VM that boots.
    pub(crate) fn decode(bytes: &[u8], geometry: Geometry) -> Result<Self, VmError> {
        let invalid = |cause: &dyn std::fmt::Display| {
            VmError::from(VmFailure::InvalidInput(format!("invalid device state: {cause}")))
        };
        let state: Self = match bytes {
            [] => Self::default(),
            [FORMAT_VERSION, fields @ ..] => {
                postcard::from_bytes_exact(fields).map_err(|error| invalid(&error))?
            }
            [version, ..] => {
                return Err(invalid(&format_args!("version {version}, expected {FORMAT_VERSION}")));
            }
        };
        if let Some(setting) = state.background_writes {
            validate_background_writes(setting, geometry).map_err(|error| invalid(&error))?;
        }
        Ok(state)
    }
}

#[cfg(test)]
mod tests {
    use sandplane_fuzzing::fuzz_decoder;
    use sandplane_lifecycle::VmSize;
    use sandplane_protocol::guest::ByteRange;
    use sandplane_vm::Device;

    use super::*;

    #[test]
    fn mutated_states_are_decoded_in_bounded_memory() {
        let geometry = Geometry { size: VmSize::DEFAULT, page_bytes: 4096 };
        let range = ByteRange { device: Device::Disk, offset: 4096, length: 8192 };
        let background_writes = Some(BackgroundWrites { range, bytes_per_minute: 1000 });
        let state = DeviceState { write_sequence: 1, background_writes, background_write_count: 2 };
        fuzz_decoder(&state.encode(), 5000, |bytes| DeviceState::decode(bytes, geometry).is_ok());
    }
}
