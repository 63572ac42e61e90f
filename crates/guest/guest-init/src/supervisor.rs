//! Running the guest agent, and passing its commands on to the next agent.

use std::collections::BTreeMap;
use std::io::{self, PipeWriter, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

use parking_lot::Mutex;
use rustix::io::retry_on_intr;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, recv, socketpair};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, WaitOptions, WaitStatus, getrlimit,
    kill_process, setrlimit, wait, waitid,
};

use crate::command_store::Message;

/// The hard limit on open files of the agent and its commands, as under systemd.
const HARD_DESCRIPTOR_LIMIT: u64 = 524_288;
/// Tells the agent that the guest was restored from a snapshot. A process ignores it by default.
pub const RESTORE_SIGNAL: Signal = Signal::URG;

struct Entry {
    pid: u32,
    descriptors: Vec<OwnedFd>,
    /// Set once this process or an agent has reaped the command.
    wait_status: Option<i32>,
    /// Set while an agent that is not the command's parent waits for `wait_status`.
    status_pipe: Option<PipeWriter>,
}

impl Entry {
    fn deliver_status(&mut self) {
        if let Some(status) = self.wait_status
            && let Some(mut pipe) = self.status_pipe.take()
        {
            // This fails if the agent has exited. The next one gets another pipe.
            pipe.write_all(&status.to_ne_bytes()).ok();
        }
    }

    /// Returns `false` if an agent reaped the command, and exited before it sent the status.
    fn is_status_obtainable(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        self.wait_status.is_some()
            || Pid::from_raw(self.pid.cast_signed())
                .is_some_and(|pid| waitid(WaitId::Pid(pid), options).is_ok())
    }
}

/// The other end of a [`CommandStore`](crate::CommandStore). Its process must be process 1 or a
/// child subreaper, which becomes the parent of the commands when their agent exits.
pub struct Supervisor {
    entries: Mutex<BTreeMap<u64, Entry>>,
    agent_descriptor_limit: Rlimit,
    agent_pid: Mutex<Option<Pid>>,
}

impl Supervisor {
    /// Raises this process's descriptor limit, which must not be below the agent's.
    pub fn new() -> io::Result<Self> {
        let limit = getrlimit(Resource::Nofile);
        let maximum = limit.maximum.map(|count| count.max(HARD_DESCRIPTOR_LIMIT));
        // Only root may raise the hard limit.
        setrlimit(Resource::Nofile, Rlimit { maximum, ..limit }).ok();
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
        Ok(Self {
            entries: Mutex::default(),
            agent_descriptor_limit: limit,
            agent_pid: None.into(),
        })
    }

    /// Sends [`RESTORE_SIGNAL`] to the agent, if one runs.
    pub fn announce_restore(&self) {
        if let Some(pid) = *self.agent_pid.lock() {
            kill_process(pid, RESTORE_SIGNAL).ok();
        }
    }

    /// Runs `command` as the agent until it exits, and reaps every other child in the meantime. After
    /// an error, such as at the limit on threads, it can be called again.
    pub fn run_agent(&self, command: Command) -> io::Result<()> {
        // Zombies count towards the limit on threads.
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            self.record_exit(pid, status);
        }
        let (socket, agent_socket) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let socket = UnixStream::from(socket);
        std::thread::scope(|scope| {
            // This thread is created first, because an agent cannot start commands without it.
            std::thread::Builder::new().spawn_scoped(scope, || {
                while let Ok((1.., _)) = retry_on_intr(|| recv(&socket, &mut [0], RecvFlags::PEEK))
                {
                    self.apply_messages(&socket);
                }
            })?;
            let result = self
                .start_agent(command, agent_socket, &socket)
                .and_then(|agent_pid| self.reap_children(agent_pid, &socket));
            *self.agent_pid.lock() = None;
            result.and(socket.shutdown(Shutdown::Read))
        })
    }

    /// Returns the process id of the agent.
    fn start_agent(
        &self,
        mut command: Command,
        agent_socket: OwnedFd,
        socket: &UnixStream,
    ) -> io::Result<u32> {
        let limit = self.agent_descriptor_limit;
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
        let agent_pid = command.stdin(agent_socket).spawn()?.id();
        *self.agent_pid.lock() = Pid::from_raw(agent_pid.cast_signed());
        // This closes `agent_socket`, so that a send fails instead of blocking if the agent exits.
        drop(command);
        if let Err(error) = self.send_commands(socket) {
            eprintln!("cannot pass the running commands to the guest agent: {error}");
        }
        socket.shutdown(Shutdown::Write)?;
        Ok(agent_pid)
    }

    fn send_commands(&self, socket: &UnixStream) -> io::Result<()> {
        let mut entries = self.entries.lock();
        entries.retain(|_, entry| entry.is_status_obtainable());
        for (&key, entry) in entries.iter_mut() {
            let (reader, writer) = io::pipe()?;
            entry.status_pipe = Some(writer);
            entry.deliver_status();
            let descriptors: Vec<_> =
                entry.descriptors.iter().map(AsFd::as_fd).chain([reader.as_fd()]).collect();
            Message::Store { key, pid: entry.pid }.send(socket, &descriptors)?;
        }
        Ok(())
    }

    /// Applies every message that was sent before this call.
    fn apply_messages(&self, socket: &UnixStream) {
        let mut entries = self.entries.lock();
        while let Ok(Some((message, descriptors))) = Message::receive(socket, RecvFlags::DONTWAIT) {
            match message {
                Message::Store { key, pid } => {
                    let entry = Entry { pid, descriptors, wait_status: None, status_pipe: None };
                    entries.insert(key, entry);
                }
                Message::TruncateDescriptors { key, count } => {
                    entries.entry(key).and_modify(|entry| entry.descriptors.truncate(count));
                }
                Message::SetWaitStatus { key, status } => {
                    entries.entry(key).and_modify(|entry| entry.wait_status = Some(status));
                }
                Message::Remove { key } => drop(entries.remove(&key)),
            }
        }
    }

    fn reap_children(&self, agent_pid: u32, socket: &UnixStream) -> io::Result<()> {
        loop {
            let Some((pid, status)) = retry_on_intr(|| wait(WaitOptions::empty()))? else {
                continue;
            };
            if pid.as_raw_pid().cast_unsigned() == agent_pid {
                return Ok(());
            }
            // A short command can be reaped before the other thread has read its message.
            self.apply_messages(socket);
            self.record_exit(pid, status);
        }
    }

    fn record_exit(&self, pid: Pid, status: WaitStatus) {
        let pid = pid.as_raw_pid().cast_unsigned();
        for entry in self.entries.lock().values_mut().filter(|entry| entry.pid == pid) {
            entry.wait_status.get_or_insert(status.as_raw());
            entry.deliver_status();
        }
    }
}
