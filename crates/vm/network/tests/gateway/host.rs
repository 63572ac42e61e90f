//! A host whose sockets are in memory. The test is each socket's peer.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::net::SocketAddrV4;
use std::rc::Rc;

use sandplane_lifecycle::Instant;
use sandplane_network::{HostNetwork, HostSocket, Transport};

#[derive(Default)]
pub(crate) struct PeerState {
    pub(crate) received: Vec<u8>,
    pub(crate) has_received_end: bool,
    /// When the gateway last connected, sent or shut down.
    pub(crate) last_output_time: Instant,
    pub(crate) unsent: VecDeque<u8>,
    pub(crate) is_finished: bool,
    /// Each call fails once `unsent` is empty.
    pub(crate) is_reset: bool,
    /// The peer accepts neither the connection nor data.
    pub(crate) is_stalled: bool,
    pub(crate) withholds_acknowledgement: bool,
    pub(crate) is_dropped: bool,
}

pub(crate) struct Peer {
    pub(crate) address: SocketAddrV4,
    pub(crate) transport: Transport,
    pub(crate) state: RefCell<PeerState>,
}

#[derive(Clone, Default)]
pub(crate) struct SimHost {
    pub(crate) time: Rc<Cell<Instant>>,
    /// One for each `connect`.
    pub(crate) peers: Rc<RefCell<Vec<Rc<Peer>>>>,
}

impl HostNetwork for SimHost {
    type Socket = SimSocket;

    fn now(&self) -> Instant {
        self.time.get()
    }

    fn connect(&mut self, transport: Transport, address: SocketAddrV4) -> io::Result<SimSocket> {
        let state =
            RefCell::new(PeerState { last_output_time: self.now(), ..PeerState::default() });
        let peer = Rc::new(Peer { address, transport, state });
        self.peers.borrow_mut().push(peer.clone());
        Ok(SimSocket { peer, time: self.time.clone(), connect_time: self.now() })
    }
}

pub(crate) struct SimSocket {
    peer: Rc<Peer>,
    time: Rc<Cell<Instant>>,
    connect_time: Instant,
}

impl HostSocket for SimSocket {
    fn finish_connect(&mut self) -> io::Result<()> {
        let state = self.peer.state.borrow();
        let is_connecting =
            self.peer.transport == Transport::Tcp && self.time.get() == self.connect_time;
        match (state.is_reset, state.is_stalled || is_connecting) {
            (true, _) => Err(ErrorKind::ConnectionReset.into()),
            (_, true) => Err(ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        }
    }

    fn send(&mut self, data: &[u8]) -> io::Result<usize> {
        self.finish_connect()?;
        let mut state = self.peer.state.borrow_mut();
        state.received.extend(data);
        state.last_output_time = self.time.get();
        Ok(data.len())
    }

    fn receive(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut state = self.peer.state.borrow_mut();
        match state.unsent.read(buffer)? {
            0 if state.is_reset => Err(ErrorKind::ConnectionReset.into()),
            0 if !state.is_finished => Err(ErrorKind::WouldBlock.into()),
            length => Ok(length),
        }
    }

    fn shut_down(&mut self) -> io::Result<()> {
        let mut state = self.peer.state.borrow_mut();
        (state.has_received_end, state.last_output_time) = (true, self.time.get());
        Ok(())
    }

    fn is_flushed(&mut self) -> io::Result<bool> {
        Ok(!self.peer.state.borrow().withholds_acknowledgement)
    }
}

impl Drop for SimSocket {
    fn drop(&mut self) {
        self.peer.state.borrow_mut().is_dropped = true;
    }
}
