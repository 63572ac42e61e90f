//! What the driver reads from QEMU's migration stream, whose format the machine type fixes.

use std::io;

use bytes::Buf;

/// The end of the virtio-serial device's section name, and its instance number.
const SECTION_NAME: &[u8] = b"/virtio-console\0\0\0\0";
/// That device's columns and rows, `max_ports`, bitmap of port ids and number of ports.
const PORT_LIST_HEADER: &[u8] = &[0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 7, 0, 0, 0, 2];
const PORT_COUNT: usize = 2;

/// Returns whether a port was in the middle of its output when `stream` was saved. QEMU continues
/// that output, and advances the ring in guest memory, even if the guest is stopped. `stream` then
/// no longer matches the memory, and cannot be loaded with it.
pub(crate) fn has_pending_output(stream: &[u8]) -> io::Result<bool> {
    find_pending_output(stream)
        .ok_or_else(|| io::Error::other("the migration stream lacks the virtio-serial ports"))
}

fn find_pending_output(stream: &[u8]) -> Option<bool> {
    let section_index = stream.windows(SECTION_NAME.len()).rposition(|it| it == SECTION_NAME)?;
    let section = &stream[section_index..];
    let list_index =
        section.windows(PORT_LIST_HEADER.len()).position(|it| it == PORT_LIST_HEADER)?;
    let mut ports = &section[list_index + PORT_LIST_HEADER.len()..];
    for _ in 0..PORT_COUNT {
        let (_id, _connection_flags) = (ports.try_get_u32().ok()?, ports.try_get_u16().ok()?);
        if ports.try_get_u32().ok()? != 0 {
            return Some(true);
        }
    }
    Some(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pending_output_of_either_port_is_found() {
        let encode_port = |id, is_pending| [0, 0, 0, id, 1, 1, 0, 0, 0, is_pending];
        for (first, second) in [(0, 0), (1, 0), (0, 1)] {
            let ports = [encode_port(1, first), encode_port(2, second)].concat();
            let stream = [PORT_LIST_HEADER, SECTION_NAME, b"queues", PORT_LIST_HEADER, &ports];
            assert_eq!(has_pending_output(&stream.concat()).unwrap(), first + second > 0);
            assert!(has_pending_output(&stream[..4].concat()).is_err());
        }
    }
}
