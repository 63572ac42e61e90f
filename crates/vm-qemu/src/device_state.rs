//! A snapshot's device state: the platform's name, a newline and QEMU's migration stream.

use bytes::Bytes;
use sandplane_lifecycle::VmPlatform;

use crate::QemuError;

const STREAM_MAGIC: &[u8] = b"QEVM";

pub(crate) fn encode_device_state(platform: &VmPlatform, stream: &[u8]) -> Bytes {
    [platform.as_str().as_bytes(), b"\n", stream].concat().into()
}

/// Returns the migration stream, if `platform` wrote it.
pub(crate) fn decode_device_state(
    platform: &VmPlatform,
    state: &Bytes,
) -> Result<Bytes, QemuError> {
    let parts = state.iter().position(|&byte| byte == b'\n').and_then(|index| {
        let written_by: VmPlatform = std::str::from_utf8(&state[..index]).ok()?.parse().ok()?;
        Some((written_by, state.slice(index + 1..))).filter(|it| it.1.starts_with(STREAM_MAGIC))
    });
    let cause = match parts {
        Some((written_by, stream)) if written_by == *platform => return Ok(stream),
        Some((written_by, _)) => format!("it is for platform {written_by}, not for {platform}"),
        None => "QEMU did not write it; use a template that was built with --rootfs".to_owned(),
    };
    Err(QemuError::InvalidInput(format!("invalid device state: {cause}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_writing_platform_decodes_a_state() {
        let [first, second] = ["first", "second"].map(|name| name.parse().unwrap());
        let state = encode_device_state(&first, b"QEVM\n1");
        assert_eq!(decode_device_state(&first, &state).unwrap(), &b"QEVM\n1"[..]);
        let error = decode_device_state(&second, &state).unwrap_err().to_string();
        assert!(error.contains("for platform first, not for second"), "{error}");
        for length in 0..10 {
            assert!(decode_device_state(&first, &state.slice(..length)).is_err());
        }
    }
}
