//! A guest's TCP connection to its DNS server. Each query passes the policy, as one over UDP does.

use std::io::{self, ErrorKind};

use smoltcp::socket::tcp::{RecvError, Socket, State};

use crate::dns::Lookup;
use crate::dns_attempt::{encode_stream_message, take_stream_message};
use crate::egress::Egress;
use crate::{HostNetwork, HostSocket};

/// Answers one query at a time.
pub(crate) struct DnsStream<S> {
    /// The guest's bytes that are not part of `lookup` yet.
    input: Vec<u8>,
    lookup: Option<Lookup<S>>,
}

impl<S: HostSocket> DnsStream<S> {
    pub(crate) fn new() -> Self {
        Self { input: Vec::new(), lookup: None }
    }

    /// Returns whether it has answered a query. Fails after a reset or an invalid query.
    pub(crate) fn answer_queries<H: HostNetwork<Socket = S>>(
        &mut self,
        guest: &mut Socket<'_>,
        egress: &mut Egress<H>,
    ) -> io::Result<bool> {
        let mut has_answered = false;
        // An empty send buffer holds any reply. The guest's acknowledgement causes the next call.
        while guest.state() != State::SynReceived && guest.send_queue() == 0 {
            if let Some(lookup) = &mut self.lookup {
                let Some(reply) = lookup.poll_reply(egress) else { break };
                guest.send_slice(&encode_stream_message(&reply)).map_err(io::Error::other)?;
                (self.lookup, has_answered) = (None, true);
            } else if let Some(query) = take_stream_message(&mut self.input) {
                let lookup = Lookup::from_query(&query).ok_or(ErrorKind::InvalidData)?;
                self.lookup = Some(lookup.require_complete_reply());
            } else if !self.receive_input(guest)? {
                break;
            }
        }
        Ok(has_answered)
    }

    /// Returns whether bytes have arrived. Closes `guest` at the end of its stream.
    fn receive_input(&mut self, guest: &mut Socket<'_>) -> io::Result<bool> {
        let result = guest.recv(|data| {
            self.input.extend(&*data);
            (data.len(), !data.is_empty())
        });
        if result == Err(RecvError::Finished) {
            guest.close();
            return Ok(false);
        }
        result.map_err(io::Error::other)
    }
}
