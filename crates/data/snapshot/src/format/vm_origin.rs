//! The record that a VM keeps as the source of its missing pages.

use bytes::Bytes;
use sandplane_lifecycle::VmOrigin;

use super::{FormatError, VERSION, decode_record, decode_value, encode_record};

const MAGIC: &[u8; 4] = b"SPVM";

pub(crate) fn encode_vm_origin(origin: &VmOrigin) -> Bytes {
    encode_record(MAGIC, VERSION, origin).into()
}

/// A VM of release 9804ebf or earlier has only its base, or nothing after an eager restore.
pub(crate) fn decode_vm_origin(data: &[u8]) -> Result<VmOrigin, FormatError> {
    Ok(match data {
        [] => VmOrigin::default(),
        _ if data.starts_with(MAGIC) => decode_record(MAGIC, data)?.0,
        _ => VmOrigin { base: Some(decode_value(data)?.0), lineage: None },
    })
}
