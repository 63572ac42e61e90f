//! The socket over which the guest agent gives process 1 copies of each command's descriptors.
//!
//! The copies keep the command's pipes and terminal open when the agent exits. The socket is the
//! agent's stdin. A new agent first receives one [`Message::Store`] for each stored command, with
//! an additional last descriptor: a pipe that delivers the command's wait status.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketType, recvmsg, sendmsg, sockopt,
};
use serde::{Deserialize, Serialize};

const MAX_MESSAGE_BYTES: usize = 128;
const MAX_DESCRIPTOR_COUNT: usize = 8;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT));

/// The agent chooses each `key`. Unlike a process id, it is known before `fork`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Store { key: u64, pid: u32 },
    TruncateDescriptors { key: u64, count: usize },
    SetWaitStatus { key: u64, status: i32 },
    Remove { key: u64 },
}

impl Message {
    /// Does not allocate.
    pub(crate) fn send(&self, socket: impl AsFd, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let mut text = io::Cursor::new([0; MAX_MESSAGE_BYTES]);
        serde_json::to_writer(&mut text, self)?;
        let data = [IoSlice::new(&text.get_ref()[..text.position() as usize])];
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !control.push(SendAncillaryMessage::ScmRights(descriptors)) {
            return Err(io::ErrorKind::ArgumentListTooLong.into());
        }
        retry_on_intr(|| sendmsg(&socket, &data, &mut control, SendFlags::NOSIGNAL))?;
        Ok(())
    }

    /// Returns `None` once the peer has stopped sending.
    pub(crate) fn receive(
        socket: impl AsFd,
        flags: RecvFlags,
    ) -> io::Result<Option<(Self, Vec<OwnedFd>)>> {
        let mut text = [0; MAX_MESSAGE_BYTES];
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let (mut data, flags) = ([IoSliceMut::new(&mut text)], flags | RecvFlags::CMSG_CLOEXEC);
        let length = retry_on_intr(|| recvmsg(&socket, &mut data, &mut control, flags))?.bytes;
        if length == 0 {
            return Ok(None);
        }
        let descriptors = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
            _ => Vec::new(),
        };
        Ok(Some((serde_json::from_slice(&text[..length])?, descriptors)))
    }
}

/// A command that an earlier agent started.
pub struct StoredCommand {
    /// The key under which it was stored.
    pub key: u64,
    /// Its process id.
    pub pid: u32,
    /// The stored descriptors, in their original order.
    pub descriptors: Vec<OwnedFd>,
    /// Delivers the wait status as a native-endian `i32` once process 1 has reaped the command.
    pub status_pipe: OwnedFd,
}

/// The agent's end of the socket.
pub struct CommandStore(OwnedFd);

impl CommandStore {
    /// Returns `None` unless a [`Supervisor`](crate::Supervisor) started this process.
    pub fn from_stdin() -> io::Result<Option<Self>> {
        let socket = io::stdin().as_fd().try_clone_to_owned()?;
        Ok((sockopt::socket_type(&socket) == Ok(SocketType::SEQPACKET)).then_some(Self(socket)))
    }

    /// Returns the commands of earlier agents. Call it once, before any other method.
    pub fn receive_commands(&self) -> io::Result<Vec<StoredCommand>> {
        let mut commands = Vec::new();
        while let Some((message, mut descriptors)) = Message::receive(&self.0, RecvFlags::empty())?
        {
            if let (Message::Store { key, pid }, Some(status_pipe)) = (message, descriptors.pop()) {
                commands.push(StoredCommand { key, pid, descriptors, status_pipe });
            }
        }
        Ok(commands)
    }

    /// Stores the calling process as command `key`. It may be called between `fork` and `exec`, so
    /// that no command runs before it is stored.
    pub fn store_current_process(&self, key: u64, descriptors: &[OwnedFd]) -> io::Result<()> {
        let mut buffer = [self.0.as_fd(); MAX_DESCRIPTOR_COUNT - 1];
        let borrowed =
            buffer.get_mut(..descriptors.len()).ok_or(io::ErrorKind::ArgumentListTooLong)?;
        for (slot, descriptor) in borrowed.iter_mut().zip(descriptors) {
            *slot = descriptor.as_fd();
        }
        Message::Store { key, pid: std::process::id() }.send(&self.0, borrowed)
    }

    /// Closes all but the first `count` stored descriptors of command `key`.
    pub fn truncate_descriptors(&self, key: u64, count: usize) -> io::Result<()> {
        Message::TruncateDescriptors { key, count }.send(&self.0, &[])
    }

    /// Stores the wait status of command `key`, which the caller has reaped.
    pub fn set_wait_status(&self, key: u64, status: i32) -> io::Result<()> {
        Message::SetWaitStatus { key, status }.send(&self.0, &[])
    }

    /// Removes command `key`, if it is stored, and closes its descriptors.
    pub fn remove_command(&self, key: u64) -> io::Result<()> {
        Message::Remove { key }.send(&self.0, &[])
    }
}
