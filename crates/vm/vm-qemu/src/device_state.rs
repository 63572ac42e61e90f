//! A snapshot's device state: a line with the platform's name, a line of JSON with the boot layout
//! if the template has one, and QEMU's migration stream unless the guest has yet to boot.

use bytes::Bytes;
use sandplane_lifecycle::VmPlatform;

use crate::QemuError;
use crate::boot::BootLayout;

const STREAM_MAGIC: &[u8] = b"QEVM";

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct DeviceState {
    pub(crate) platform: VmPlatform,
    pub(crate) boot_layout: Option<BootLayout>,
    /// `None` if the guest is off or booting, which requires a `boot_layout`.
    pub(crate) stream: Option<Bytes>,
}

impl DeviceState {
    pub(crate) fn encode(&self) -> Bytes {
        let mut header = format!("{}\n", self.platform);
        if let Some(layout) = &self.boot_layout {
            header += &serde_json::to_string(layout).expect("the serializer is infallible");
            header.push('\n');
        }
        [header.as_bytes(), self.stream.as_deref().unwrap_or_default()].concat().into()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self, QemuError> {
        Self::parse(bytes).ok_or_else(|| {
            let cause = "QEMU did not write it; use a template that was built with --rootfs";
            QemuError::InvalidInput(format!("invalid device state: {cause}"))
        })
    }

    fn parse(mut bytes: Bytes) -> Option<Self> {
        let platform = std::str::from_utf8(&take_line(&mut bytes)?).ok()?.parse().ok()?;
        let boot_layout = match bytes.starts_with(STREAM_MAGIC) {
            true => None,
            false => Some(serde_json::from_slice(&take_line(&mut bytes)?).ok()?),
        };
        Some(Self { platform, boot_layout, stream: Some(bytes).filter(|it| !it.is_empty()) })
    }
}

fn take_line(bytes: &mut Bytes) -> Option<Bytes> {
    let index = bytes.iter().position(|&byte| byte == b'\n')?;
    Some(bytes.split_to(index + 1).slice(..index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stored_form_is_decoded_and_encoded_unchanged() {
        let layout = r#"{"offset":1,"kernel_bytes":2,"initramfs_bytes":3,"command_line":"a\nb"}"#;
        for (text, has_layout, stream) in [
            ("name\nQEVM\n1".to_owned(), false, Some("QEVM\n1")),
            (format!("name\n{layout}\nQEVM\n1"), true, Some("QEVM\n1")),
            (format!("name\n{layout}\n"), true, None),
        ] {
            let state = DeviceState::decode(text.clone().into()).unwrap();
            assert_eq!(state.encode(), text);
            assert_eq!(
                (state.platform.as_str(), state.boot_layout.is_some()),
                ("name", has_layout)
            );
            assert_eq!(state.stream, stream.map(Bytes::from));
        }
        for text in ["", "name", "name\n", "name\nQEV", "name\n{}\nQEVM", "a b\nQEVM"] {
            assert!(DeviceState::decode(text.into()).is_err(), "{text:?}");
        }
    }
}
