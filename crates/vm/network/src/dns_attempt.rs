//! One query to one of the operator's DNS servers, over UDP or TCP.

use std::io::{self, ErrorKind};

use crate::egress::Egress;
use crate::host::ignore_would_block;
use crate::{HostNetwork, HostSocket, Transport};

/// The largest reply over UDP.
pub(crate) const MAX_REPLY_BYTES: u16 = 4096;
const LENGTH_BYTES: usize = 2;

/// Returns `message` with the length that precedes it in a stream.
pub(crate) fn encode_stream_message(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}

/// Removes the first message from the `bytes` of a stream, if it is complete.
pub(crate) fn take_stream_message(bytes: &mut Vec<u8>) -> Option<Vec<u8>> {
    let end = LENGTH_BYTES + usize::from(u16::from_be_bytes(*bytes.first_chunk()?));
    (bytes.len() >= end).then(|| bytes.drain(..end).skip(LENGTH_BYTES).collect())
}

pub(crate) struct Attempt<S> {
    socket: S,
    transport: Transport,
    unsent: Vec<u8>,
    received: Vec<u8>,
}

impl<S: HostSocket> Attempt<S> {
    /// Returns `None` if the bandwidth admits no datagram now.
    pub(crate) fn start<H: HostNetwork<Socket = S>>(
        egress: &mut Egress<H>,
        transport: Transport,
        attempt_index: usize,
        query: &[u8],
    ) -> io::Result<Option<Self>> {
        let mut socket = egress.connect_dns_server(transport, attempt_index)?;
        let unsent = match transport {
            Transport::Tcp => Some(encode_stream_message(query)),
            Transport::Udp => egress.send(transport, &mut socket, query)?.map(|_| Vec::new()),
        };
        Ok(unsent.map(|unsent| Self { socket, transport, unsent, received: Vec::new() }))
    }

    /// Returns the server's message once it is complete.
    pub(crate) fn poll_message<H: HostNetwork<Socket = S>>(
        &mut self,
        egress: &mut Egress<H>,
    ) -> io::Result<Option<Vec<u8>>> {
        let Self { socket, transport, unsent, received } = self;
        while !unsent.is_empty() {
            let Some(()) = ignore_would_block(socket.finish_connect())? else { return Ok(None) };
            let Some(length) = egress.send(*transport, socket, unsent)? else { return Ok(None) };
            unsent.drain(..length);
        }
        let mut buffer = [0; MAX_REPLY_BYTES as usize];
        while let Some(length) = egress.receive(*transport, socket, &mut buffer)? {
            match transport {
                Transport::Udp => return Ok(Some(buffer[..length].to_vec())),
                Transport::Tcp if length == 0 => return Err(ErrorKind::UnexpectedEof.into()),
                Transport::Tcp => received.extend(&buffer[..length]),
            }
            if let Some(message) = take_stream_message(received) {
                return Ok(Some(message));
            }
        }
        Ok(None)
    }
}
