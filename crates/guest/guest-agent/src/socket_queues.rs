//! How much a server in the guest has left to read. No write shows that: the buffers of a loopback
//! connection hold megabytes, and Linux wakes a blocked writer only when a third of its own is free.

/// The ports of a loopback connection from the agent to a server.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionPorts {
    pub(crate) agent_port: u16,
    pub(crate) server_port: u16,
}

impl ConnectionPorts {
    /// Adds the agent's send queue and the server's receive queue. An unreadable table counts as empty.
    pub(crate) fn count_unread_bytes(self) -> u64 {
        let mut byte_count = 0;
        // A server's IPv6 socket also accepts IPv4.
        // The reads block, because a guest at its limit on threads must still serve its ports.
        for path in ["/proc/net/tcp", "/proc/net/tcp6"] {
            let table = std::fs::read_to_string(path).unwrap_or_default();
            byte_count += table.lines().filter_map(|row| self.parse_queue_length(row)).sum::<u64>();
        }
        byte_count
    }

    /// `row` starts with `INDEX: ADDRESS:PORT PEER_ADDRESS:PEER_PORT STATE SEND_QUEUE:RECEIVE_QUEUE`.
    fn parse_queue_length(self, row: &str) -> Option<u64> {
        let mut pairs = row.split_whitespace().skip(1).filter_map(|field| field.split_once(':'));
        let mut parse_port = || u16::from_str_radix(pairs.next()?.1, 16).ok();
        let ports = (parse_port()?, parse_port()?);
        let (send_queue, receive_queue) = pairs.next()?;
        let length = if ports == (self.agent_port, self.server_port) {
            send_queue
        } else if ports == (self.server_port, self.agent_port) {
            receive_queue
        } else {
            return None;
        };
        u64::from_str_radix(length, 16).ok()
    }
}
