//! The server side of the NBD protocol, as far as QEMU needs it for one disk on a socket pair.

use std::io;
use std::pin::pin;

use futures::{TryStreamExt, stream};
use sandplane_vm::PAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

const GREETING: &[u8] = b"NBDMAGICIHAVEOPT\0\x03";
const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
const OPTION_REPLY_MAGIC: u64 = 0x3_e889_0455_65a9;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;
const OPTION_GO: u32 = 7;
const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;
const REPLY_UNSUPPORTED: u32 = (1 << 31) + 1;
const INFO_EXPORT: u16 = 0;
const INFO_BLOCK_SIZE: u16 = 3;
/// `HAS_FLAGS`, `SEND_TRIM` and `SEND_WRITE_ZEROES`. A flush would have nothing to do, because the disk
/// ends with its process.
const EXPORT_FLAGS: u16 = 1 | 1 << 5 | 1 << 6;
const COMMAND_READ: u16 = 0;
const COMMAND_WRITE: u16 = 1;
const COMMAND_TRIM: u16 = 4;
const COMMAND_WRITE_ZEROES: u16 = 6;
const REPLY_HEADER_BYTES: usize = 16;
const MAX_TRANSFER_BYTES: u32 = 1 << 20;
/// QEMU's own limit.
const MAX_OPEN_REQUESTS: usize = 16;

/// An operation on a range inside the disk.
pub(super) enum DiskRequest<'a> {
    Read { offset: u64, buffer: &'a mut [u8] },
    Write { offset: u64, data: &'a [u8] },
    Zero { offset: u64, length: u64 },
}

struct Request {
    command: u16,
    cookie: u64,
    offset: u64,
    length: u32,
    payload: Vec<u8>,
}

fn require_valid(is_valid: bool, field: &str) -> io::Result<()> {
    let describe = || io::Error::new(io::ErrorKind::InvalidData, format!("invalid NBD {field}"));
    is_valid.then_some(()).ok_or_else(describe)
}

async fn negotiate_export(
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
    disk_bytes: u64,
) -> io::Result<()> {
    writer.write_all(GREETING).await?;
    let _client_flags = reader.read_u32().await?;
    loop {
        require_valid(reader.read_u64().await? == OPTION_MAGIC, "option")?;
        let (option, length) = (reader.read_u32().await?, reader.read_u32().await?);
        tokio::io::copy(&mut reader.take(length.into()), &mut tokio::io::sink()).await?;
        let encode_reply = |kind: u32, data: &[u8]| {
            let fields = [option, kind, data.len() as u32].map(u32::to_be_bytes);
            [&OPTION_REPLY_MAGIC.to_be_bytes(), fields.as_flattened(), data].concat()
        };
        if option != OPTION_GO {
            writer.write_all(&encode_reply(REPLY_UNSUPPORTED, &[])).await?;
            continue;
        }
        let export = [
            &INFO_EXPORT.to_be_bytes()[..],
            &disk_bytes.to_be_bytes(),
            &EXPORT_FLAGS.to_be_bytes(),
        ]
        .concat();
        let sizes = [1, PAGE_BYTES, MAX_TRANSFER_BYTES].map(u32::to_be_bytes);
        let sizes = [&INFO_BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()].concat();
        let replies = [
            encode_reply(REPLY_INFO, &export),
            encode_reply(REPLY_INFO, &sizes),
            encode_reply(REPLY_ACK, &[]),
        ];
        return writer.write_all(&replies.concat()).await;
    }
}

/// Fails for a request that QEMU never sends, and for a disconnect.
async fn read_request(
    reader: &mut (impl AsyncRead + Unpin),
    disk_bytes: u64,
) -> io::Result<Request> {
    require_valid(reader.read_u32().await? == REQUEST_MAGIC, "request")?;
    let (_flags, command) = (reader.read_u16().await?, reader.read_u16().await?);
    let (cookie, offset, length) =
        (reader.read_u64().await?, reader.read_u64().await?, reader.read_u32().await?);
    require_valid(offset.checked_add(length.into()).is_some_and(|end| end <= disk_bytes), "range")?;
    match command {
        COMMAND_READ | COMMAND_WRITE => require_valid(length <= MAX_TRANSFER_BYTES, "length")?,
        _ => require_valid([COMMAND_TRIM, COMMAND_WRITE_ZEROES].contains(&command), "command")?,
    }
    let mut payload = vec![0; if command == COMMAND_WRITE { length as usize } else { 0 }];
    reader.read_exact(&mut payload).await?;
    Ok(Request { command, cookie, offset, length, payload })
}

/// Serves one client until it disconnects. Its requests run concurrently, and one for which `execute`
/// returns `false` gets `EIO`.
pub(super) async fn serve_disk(
    reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    disk_bytes: u64,
    execute: impl AsyncFn(DiskRequest<'_>) -> bool,
) -> io::Result<()> {
    let mut reader = BufReader::new(reader);
    negotiate_export(&mut reader, &mut writer, disk_bytes).await?;
    let execute = &execute;
    let answer_request = |Request { command, cookie, offset, length, payload }| async move {
        let mut reply =
            vec![0; REPLY_HEADER_BYTES + if command == COMMAND_READ { length as usize } else { 0 }];
        let request = match command {
            COMMAND_READ => DiskRequest::Read { offset, buffer: &mut reply[REPLY_HEADER_BYTES..] },
            COMMAND_WRITE => DiskRequest::Write { offset, data: &payload },
            _ => DiskRequest::Zero { offset, length: length.into() },
        };
        if !execute(request).await {
            reply.truncate(REPLY_HEADER_BYTES);
            reply[4..8].copy_from_slice(&libc::EIO.to_be_bytes());
        }
        reply[..4].copy_from_slice(&REPLY_MAGIC.to_be_bytes());
        reply[8..REPLY_HEADER_BYTES].copy_from_slice(&cookie.to_be_bytes());
        Ok::<_, io::Error>(reply)
    };
    let requests = stream::try_unfold(reader, |mut reader| async move {
        read_request(&mut reader, disk_bytes).await.map(|request| Some((request, reader)))
    });
    let mut replies = pin!(requests.map_ok(answer_request).try_buffer_unordered(MAX_OPEN_REQUESTS));
    while let Some(reply) = replies.try_next().await? {
        writer.write_all(&reply).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn mutated_sessions_stay_inside_the_disk() {
        const DISK_BYTES: u64 = 8192;
        let mut session =
            [&[0, 0, 0, 3][..], b"IHAVEOPT", &[0, 0, 0, 7, 0, 0, 0, 2, 0, 0]].concat();
        for command in [COMMAND_READ, COMMAND_TRIM, COMMAND_WRITE] {
            session.extend(
                [REQUEST_MAGIC, command.into(), 0, 1, 0, 8188, 4]
                    .map(u32::to_be_bytes)
                    .as_flattened(),
            );
        }
        session.extend(b"data");
        sandplane_fuzzing::fuzz_decoder(&session, 5000, |bytes| {
            let request_count = Cell::new(0);
            let execute = async |request: DiskRequest<'_>| {
                let end = match request {
                    DiskRequest::Read { offset, buffer } => offset + buffer.len() as u64,
                    DiskRequest::Write { offset, data } => offset + data.len() as u64,
                    DiskRequest::Zero { offset, length } => offset + length,
                };
                request_count.set(request_count.get() + 1);
                assert!(end <= DISK_BYTES);
                true
            };
            // The input stays open, because its end would cancel the open requests.
            let (open_input, _sender) = tokio::io::duplex(1);
            let serve = serve_disk(bytes.chain(open_input), tokio::io::sink(), DISK_BYTES, execute);
            futures::FutureExt::now_or_never(serve).is_none() && request_count.get() == 3
        });
    }
}
