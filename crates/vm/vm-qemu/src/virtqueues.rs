//! The virtqueues in a migration stream, and their agreement with the guest's memory.
//!
//! A stream has each queue's next available index, and the memory has its used index. A device that
//! completes a buffer after the stream was saved raises only the latter, and QEMU then refuses the pair.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::{Buf, Bytes};
use memchr::memmem;

const NETWORK_DEVICE: &str = "virtio-net";
/// The section names of all devices that access guest memory on their own.
const DEVICES: [&str; 3] = ["virtio-blk", "virtio-console", NETWORK_DEVICE];
const TRANSMIT_QUEUE_INDEX: usize = 1;
const PCI_CONFIG_BYTES: usize = 256;
const PCI_CAPABILITY_POINTER: usize = 0x34;
const MSIX_CAPABILITY_ID: u8 = 0x11;
/// The name and the version of the subsection that has the rings' addresses.
const RING_SUBSECTION: &[u8] = b"\x11virtio/virtqueues\0\0\0\x01";
/// A ring starts with 16 bits of flags, its index and then its entries.
const RING_INDEX_OFFSET: u64 = 2;
const RING_ENTRIES_OFFSET: u64 = 4;
const AVAILABLE_ENTRY_BYTES: u64 = 2;
const USED_ENTRY_BYTES: u64 = 8;
const HIGH_MEMORY_ADDRESS: u64 = 1 << 32;

/// Converts guest-physical addresses to offsets in the memory file.
#[derive(Clone, Copy)]
pub(crate) struct MemoryLayout {
    memory_bytes: u64,
    /// The remaining memory is at [`HIGH_MEMORY_ADDRESS`].
    low_memory_bytes: u64,
}

impl MemoryLayout {
    pub(crate) fn new(machine_type: &str, memory_bytes: u64) -> Self {
        let (threshold, split_bytes) = match machine_type.contains("q35") {
            true => (0xb000_0000, 0x8000_0000),
            false => (0xe000_0000, 0xc000_0000),
        };
        let low_memory_bytes = if memory_bytes < threshold { memory_bytes } else { split_bytes };
        Self { memory_bytes, low_memory_bytes }
    }

    /// Returns `None` unless two bytes of memory are at `address + field_offset`.
    fn get_offset(self, address: u64, field_offset: u64) -> Option<u64> {
        let address = address.checked_add(field_offset)?;
        let offset = match address.checked_sub(HIGH_MEMORY_ADDRESS) {
            Some(high_offset) => self.low_memory_bytes + high_offset,
            None => Some(address).filter(|&it| it < self.low_memory_bytes)?,
        };
        (offset < self.memory_bytes.saturating_sub(1)).then_some(offset)
    }
}

struct Queue {
    size: u16,
    /// QEMU's `last_avail_idx`, and its position in the stream.
    next_index: u16,
    next_index_position: usize,
    /// Both are 0 if the guest has not set the queue up.
    available_address: u64,
    used_address: u64,
}

impl Queue {
    /// QEMU checks this condition when it loads a guest.
    fn accepts_used_index(&self, used_index: u16) -> bool {
        self.next_index.wrapping_sub(used_index) <= self.size
    }

    fn get_used_index_offset(&self, layout: MemoryLayout) -> Option<u64> {
        layout.get_offset(self.used_address, RING_INDEX_OFFSET).filter(|_| self.used_address != 0)
    }
}

struct DeviceSection {
    queues: Vec<Queue>,
    /// Where the fields of the device's type begin in the stream.
    fields_position: usize,
}

fn find_section(stream: &[u8], device: &str) -> Option<usize> {
    // The instance number and the version follow the name.
    let name = format!("/{device}\0\0\0\0");
    Some(memmem::rfind(stream, name.as_bytes())? + name.len() + 4)
}

fn count_msix_vectors(config: &[u8]) -> Option<usize> {
    let mut offset = usize::from(config[PCI_CAPABILITY_POINTER]);
    for _ in 0..PCI_CONFIG_BYTES {
        let &[id, next_offset, low, high] = config.get(offset..)?.first_chunk()?;
        if id == MSIX_CAPABILITY_ID {
            return Some(usize::from(u16::from_le_bytes([low, high]) & 0x7ff) + 1);
        }
        offset = next_offset.into();
    }
    None
}

fn parse_section(stream: &[u8], position: usize) -> Option<DeviceSection> {
    // The PCI state has a version, the configuration space and four interrupt levels.
    let (config, bytes) = stream.get(position + 4..)?.split_at_checked(PCI_CONFIG_BYTES)?;
    let vector_count = count_msix_vectors(config)?;
    // The vector table, its pending bits and the configuration's vector precede the status, the
    // interrupt status, the selected queue and the features.
    let mut bytes = bytes.get(16 + 16 * vector_count + vector_count.div_ceil(8) + 2 + 8..)?;
    let device_config_bytes = bytes.try_get_u32().ok()?;
    bytes = bytes.get(device_config_bytes as usize..)?;
    let queue_count = bytes.try_get_u32().ok()?;
    let mut addresses = &bytes[memmem::find(bytes, RING_SUBSECTION)? + RING_SUBSECTION.len()..];
    let mut queues = Vec::new();
    for _ in 0..queue_count {
        let (size, descriptor_address) = (bytes.try_get_u32().ok()?, bytes.try_get_u64().ok()?);
        let next_index_position = stream.len() - bytes.len();
        let (next_index, _vector) = (bytes.try_get_u16().ok()?, bytes.try_get_u16().ok()?);
        let rings = [addresses.try_get_u64().ok()?, addresses.try_get_u64().ok()?];
        let [available_address, used_address] =
            if descriptor_address == 0 { [0; 2] } else { rings };
        let size = u16::try_from(size).ok().filter(|&it| it > 0)?;
        queues.push(Queue {
            size,
            next_index,
            next_index_position,
            available_address,
            used_address,
        });
    }
    Some(DeviceSection { queues, fields_position: stream.len() - bytes.len() })
}

struct UsedIndex {
    device: &'static str,
    queue_index: usize,
    offset: u64,
    value: u16,
}

/// The used index of each virtqueue when a stream was saved or loaded.
#[derive(Default)]
pub(crate) struct UsedIndexes(Vec<UsedIndex>);

fn read_index(memory: &File, offset: u64) -> io::Result<u16> {
    let mut bytes = [0; 2];
    memory.read_exact_at(&mut bytes, offset).map(|()| u16::from_le_bytes(bytes))
}

impl UsedIndexes {
    /// Fails if QEMU would refuse to load `stream` with `memory`.
    pub(crate) fn read(stream: &[u8], memory: &File, layout: MemoryLayout) -> io::Result<Self> {
        let mut indexes = Vec::new();
        for device in DEVICES {
            let section = match find_section(stream, device) {
                None if device == NETWORK_DEVICE => continue,
                position => position.and_then(|it| parse_section(stream, it)).ok_or_else(|| {
                    io::Error::other(format!("the migration stream lacks the queues of {device}"))
                })?,
            };
            for (queue_index, queue) in section.queues.iter().enumerate() {
                let Some(offset) = queue.get_used_index_offset(layout) else { continue };
                let value = read_index(memory, offset)?;
                if !queue.accepts_used_index(value) {
                    return Err(io::Error::other(format!(
                        "queue {queue_index} of {device} has used index {value} in memory, and \
                         next index {} in the device state",
                        queue.next_index
                    )));
                }
                indexes.push(UsedIndex { device, queue_index, offset, value });
            }
        }
        Ok(Self(indexes))
    }

    /// Fails if a device has completed a buffer since [`Self::read`].
    pub(crate) fn verify_unchanged(&self, memory: &File) -> io::Result<()> {
        self.0.iter().try_for_each(|&UsedIndex { device, queue_index, offset, value }| {
            match read_index(memory, offset)? {
                current if current == value => Ok(()),
                current => Err(io::Error::other(format!(
                    "the used index of queue {queue_index} of {device} changed from {value} to \
                     {current} after the device state was saved"
                ))),
            }
        })
    }
}

/// Makes a snapshot loadable.
pub(crate) struct TransmitRepair {
    /// Replaces the snapshot's stream.
    pub(crate) stream: Bytes,
    /// Where `used_index` must be written to the memory.
    pub(crate) used_index_offset: u64,
    pub(crate) used_index: u16,
}

/// Returns `None` unless the network card transmitted after `stream` was saved, as it could in earlier
/// releases. `read_index` returns the 16 bits at an offset of the memory.
///
/// The card had one pending frame, which precedes the stream's next index, and completed frames in
/// order. The stopped guest saw none of that, so the repair returns them all to the ring.
pub(crate) async fn plan_transmit_repair<F: Future<Output = io::Result<u16>>>(
    stream: &[u8],
    layout: MemoryLayout,
    read_index: impl Fn(u64) -> F,
) -> io::Result<Option<TransmitRepair>> {
    let section = find_section(stream, NETWORK_DEVICE).and_then(|it| parse_section(stream, it));
    let Some(section) = section else { return Ok(None) };
    let Some(queue) = section.queues.get(TRANSMIT_QUEUE_INDEX) else { return Ok(None) };
    let Some(used_index_offset) = queue.get_used_index_offset(layout) else { return Ok(None) };
    let used_index = read_index(used_index_offset).await?;
    if queue.accepts_used_index(used_index) {
        return Ok(None);
    }
    let create_error = || {
        io::Error::other(format!(
            "the snapshot's transmit queue has used index {used_index} in memory and next index {} \
             in the device state, and its rings do not allow a repair",
            queue.next_index
        ))
    };
    let get_entry_offset = |address, entry_bytes: u64, index: u16| {
        let field_offset = RING_ENTRIES_OFFSET + entry_bytes * u64::from(index % queue.size);
        layout.get_offset(address, field_offset).ok_or_else(create_error)
    };
    // Each frame that an earlier restore has lost separates the two indexes by one, so the last
    // completed frame is found by its descriptor.
    let last_entry_offset =
        get_entry_offset(queue.used_address, USED_ENTRY_BYTES, used_index.wrapping_sub(1))?;
    let last_descriptor = read_index(last_entry_offset).await?;
    let pending_index = queue.next_index.wrapping_sub(1);
    for completed_count in 1..=queue.size {
        let index = pending_index.wrapping_add(completed_count - 1);
        let offset = get_entry_offset(queue.available_address, AVAILABLE_ENTRY_BYTES, index)?;
        if read_index(offset).await? == last_descriptor {
            let mut stream = stream.to_vec();
            stream[queue.next_index_position..][..2].copy_from_slice(&pending_index.to_be_bytes());
            // `tx_waiting` follows the MAC address. It makes the card transmit once the guest runs.
            *stream.get_mut(section.fields_position + 9).ok_or_else(create_error)? = 1;
            let used_index = used_index.wrapping_sub(completed_count);
            return Ok(Some(TransmitRepair {
                stream: stream.into(),
                used_index_offset,
                used_index,
            }));
        }
    }
    Err(create_error())
}

#[cfg(test)]
mod tests;
