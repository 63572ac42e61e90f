//! The guest's DNS server, which forwards the queries that the policy allows.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use sandplane_lifecycle::{DomainName, Instant};
use simple_dns::rdata::{OPT, RData};
use simple_dns::{
    CLASS, Name, OPCODE, Packet, PacketFlag, QTYPE, Question, RCODE, ResourceRecord, TYPE,
};

use crate::dns_attempt::{Attempt, MAX_REPLY_BYTES};
use crate::egress::Egress;
use crate::filter::{allows_query, to_guest_address};
use crate::{DNS_PORT, GATEWAY_ADDRESS, HostNetwork, HostSocket, Transport};

pub(crate) const RESOLVER_ADDRESS: SocketAddrV4 = SocketAddrV4::new(GATEWAY_ADDRESS, DNS_PORT);
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(1500);
/// With more servers than this, each gets one attempt.
const MIN_ATTEMPT_COUNT: usize = 3;
const MAX_QUERY_BYTES: usize = 512;
/// The reply size of the gateway's own queries, which no common link fragments.
const EDNS_REPLY_BYTES: u16 = 1232;
const TRUNCATION_FLAG: u8 = 2;
/// FORMERR, with which a server refuses EDNS.
const FORMAT_ERROR_CODE: u8 = 1;
/// SERVFAIL, NOTIMP and REFUSED, after which another server may answer.
const FAILURE_CODES: [u8; 3] = [2, 4, 5];
const STATIC_NAME_TTL_SECONDS: u32 = 60;

/// One query in progress.
pub(crate) struct Lookup<S> {
    /// Has one question.
    query: Packet<'static>,
    /// Each attempt that has not failed. A late reply to an earlier one counts too.
    attempts: Vec<Attempt<S>>,
    transport: Transport,
    /// A truncated reply is not returned, and the query is repeated over TCP.
    needs_complete_reply: bool,
    /// A truncated reply with addresses, which is returned if TCP fails.
    partial_reply: Option<Vec<u8>>,
    attempt_count: usize,
    retry_time: Instant,
}

impl<S> Lookup<S> {
    fn new(id: u16, question: Question<'static>) -> Self {
        let mut query = Packet::new_query(id);
        query.set_flags(PacketFlag::RECURSION_DESIRED);
        query.questions.push(question);
        Self {
            query,
            attempts: Vec::new(),
            transport: Transport::Udp,
            needs_complete_reply: false,
            partial_reply: None,
            attempt_count: 0,
            retry_time: Instant::default(),
        }
    }

    /// Takes only the id, the question and the reply size from a guest's query, so that no other
    /// field carries data past the policy. Returns `None` unless `bytes` are an ordinary query.
    pub(crate) fn from_query(bytes: &[u8]) -> Option<Self> {
        let packet = Packet::parse(bytes.get(..MAX_QUERY_BYTES).unwrap_or(bytes)).ok()?;
        let [question] = &packet.questions[..] else { return None };
        if packet.has_flags(PacketFlag::RESPONSE) || packet.opcode() != OPCODE::StandardQuery {
            return None;
        }
        let mut lookup = Self::new(packet.id(), question.clone().into_owned());
        *lookup.query.opt_mut() = packet.opt().map(|options| OPT {
            udp_packet_size: options.udp_packet_size.min(MAX_REPLY_BYTES),
            opt_codes: Vec::new(),
            ..*options
        });
        Some(lookup)
    }

    /// Returns a query for the addresses of `name`.
    pub(crate) fn from_name(id: u16, name: &DomainName) -> Self {
        let name = Name::new_unchecked(name.as_str()).into_owned();
        let mut lookup =
            Self::new(id, Question::new(name, TYPE::A.into(), CLASS::IN.into(), false));
        *lookup.query.opt_mut() = Some(OPT {
            udp_packet_size: EDNS_REPLY_BYTES,
            opt_codes: Vec::new(),
            version: 0,
            flags: 0,
        });
        lookup.require_complete_reply()
    }

    pub(crate) fn require_complete_reply(self) -> Self {
        Self { needs_complete_reply: true, ..self }
    }

    /// Returns the reply once there is one. It can report a failure.
    pub(crate) fn poll_reply<H: HostNetwork<Socket = S>>(
        &mut self,
        egress: &mut Egress<H>,
    ) -> Option<Vec<u8>>
    where
        S: HostSocket,
    {
        let reply = self.answer_locally(egress).or_else(|| self.receive_reply(egress));
        let reply = reply.or_else(|| self.start_due_attempts(egress))?;
        if let Some(name) = self.parse_name() {
            egress.resolutions.record_addresses(name, &parse_addresses(&reply));
        }
        Some(reply)
    }

    /// Returns the reply once all attempts have failed or timed out.
    fn start_due_attempts<H: HostNetwork<Socket = S>>(
        &mut self,
        egress: &mut Egress<H>,
    ) -> Option<Vec<u8>>
    where
        S: HostSocket,
    {
        while self.attempts.is_empty() || egress.poll_deadline(self.retry_time) {
            if self.attempt_count >= MIN_ATTEMPT_COUNT.max(egress.settings.dns_servers.len()) {
                let reply = self.partial_reply.take();
                return reply.or_else(|| Some(self.encode_reply(RCODE::ServerFailure, &[])));
            }
            // An attempt that waits for bandwidth does not count.
            let attempt = self.start_attempt(egress).transpose()?;
            self.attempts.extend(attempt);
            self.attempt_count += 1;
            self.retry_time = egress.now() + ATTEMPT_TIMEOUT;
        }
        None
    }

    fn parse_name(&self) -> Option<DomainName> {
        // A dot inside a label would make the policy see another name than the server does.
        let labels = self.query.questions[0]
            .qname
            .as_bytes()
            .map(|label| str::from_utf8(label).ok().filter(|text| !text.contains('.')));
        labels.collect::<Option<Vec<_>>>()?.join(".").parse().ok()
    }

    fn answer_locally<H>(&self, egress: &Egress<H>) -> Option<Vec<u8>> {
        let (name, qtype) = (self.parse_name(), &self.query.questions[0].qtype);
        if !allows_query(&egress.policy, name.as_ref()) {
            return Some(self.encode_reply(RCODE::NameError, &[]));
        }
        let entries = egress.settings.static_names.iter();
        let addresses: Vec<_> = entries
            .filter(|entry| Some(&entry.name) == name.as_ref())
            .map(|entry| to_guest_address(entry.address))
            .collect();
        match (qtype, addresses.is_empty()) {
            (QTYPE::TYPE(TYPE::A), false) => Some(self.encode_reply(RCODE::NoError, &addresses)),
            // A guest has no IPv6 route.
            (QTYPE::TYPE(TYPE::AAAA), _) | (_, false) => {
                Some(self.encode_reply(RCODE::NoError, &[]))
            }
            _ if egress.settings.dns_servers.is_empty() => {
                Some(self.encode_reply(RCODE::NameError, &[]))
            }
            _ => None,
        }
    }

    fn start_attempt<H: HostNetwork<Socket = S>>(
        &self,
        egress: &mut Egress<H>,
    ) -> io::Result<Option<Attempt<S>>>
    where
        S: HostSocket,
    {
        let query = self.query.build_bytes_vec().map_err(io::Error::other)?;
        Attempt::start(egress, self.transport, self.attempt_count, &query)
    }

    fn receive_reply<H: HostNetwork<Socket = S>>(
        &mut self,
        egress: &mut Egress<H>,
    ) -> Option<Vec<u8>>
    where
        S: HostSocket,
    {
        let (id, mut reply) = (self.query.id().to_be_bytes(), None);
        let is_failure =
            |it: &[u8]| it.get(3).is_some_and(|it| FAILURE_CODES.contains(&(it & 0xf)));
        self.attempts.retain_mut(|attempt| match attempt.poll_message(egress) {
            Ok(Some(message)) if message.starts_with(&id) && !is_failure(&message) => {
                reply = Some(message);
                false
            }
            result => matches!(result, Ok(None)),
        });
        let Some(&[_, _, flags, code]) = reply.as_ref()?.first_chunk() else { return reply };
        if !self.needs_complete_reply {
            return reply;
        }
        if flags & TRUNCATION_FLAG != 0 && self.transport == Transport::Udp {
            self.partial_reply = reply.filter(|it| !parse_addresses(it).is_empty());
            self.transport = Transport::Tcp;
        } else if code & 0xf != FORMAT_ERROR_CODE || self.query.opt_mut().take().is_none() {
            return reply;
        }
        (self.attempts, self.attempt_count) = (Vec::new(), 0);
        None
    }

    fn encode_reply(&self, code: RCODE, addresses: &[Ipv4Addr]) -> Vec<u8> {
        let mut reply = Packet::new_reply(self.query.id());
        reply.set_flags(PacketFlag::RECURSION_DESIRED | PacketFlag::RECURSION_AVAILABLE);
        *reply.rcode_mut() = code;
        reply.questions.clone_from(&self.query.questions);
        reply.answers.extend(addresses.iter().map(|&address| {
            let name = self.query.questions[0].qname.clone();
            ResourceRecord::new(name, CLASS::IN, STATIC_NAME_TTL_SECONDS, RData::A(address.into()))
        }));
        reply.build_bytes_vec().unwrap_or_default()
    }
}

/// Returns the IPv4 addresses in `reply`, as a guest names them.
pub(crate) fn parse_addresses(reply: &[u8]) -> Vec<Ipv4Addr> {
    let answers = Packet::parse(reply).map(|packet| packet.answers).unwrap_or_default();
    let get_address = |record: ResourceRecord| match record.rdata {
        RData::A(address) => Some(to_guest_address(address.into())),
        _ => None,
    };
    answers.into_iter().filter_map(get_address).collect()
}

#[cfg(test)]
mod tests {
    use sandplane_fuzzing::fuzz_decoder;

    use super::*;

    #[test]
    fn mutated_messages_are_parsed_in_bounded_memory() {
        let lookup = Lookup::<()>::from_name(7, &"git.example".parse().unwrap());
        fuzz_decoder(&lookup.query.build_bytes_vec().unwrap(), 10_000, |bytes| {
            let lookup = Lookup::<()>::from_query(bytes);
            lookup.is_some_and(|lookup| !lookup.encode_reply(RCODE::NameError, &[]).is_empty())
        });
        let reply = lookup.encode_reply(RCODE::NoError, &[Ipv4Addr::new(192, 0, 2, 1); 2]);
        fuzz_decoder(&reply, 10_000, |bytes| !parse_addresses(bytes).is_empty());
    }
}
