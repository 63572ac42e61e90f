//! The driver's connection to one VM process, which sends commands one at a time, in order.

use std::fmt::Display;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sandplane_page_store::{DriverInstance, LatestRun};
use sandplane_vm::{VmError, VmFailure};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::sync::{Mutex, mpsc, oneshot};

use crate::direct_install::InstallTargetState;
use crate::identity::{Service, VmName, require_same_user};
use crate::pager::PagerChannels;
use crate::process::Process;
use crate::shared_page::LeasePage;
use crate::wire::{Command, CommandMessage, Frame, Reply, receive_frame, send_frame};

const MAX_QUEUED_COMMANDS: usize = 256;
/// A dying process closes its sockets before it has ended. A failed operation waits this long for
/// evidence of the exit, and otherwise reports `Failed`.
const EXIT_EVIDENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// A VM process and its name.
pub(crate) struct Endpoint {
    pub(crate) name: VmName,
    pub(crate) process: Process,
}

impl Endpoint {
    pub(crate) async fn connect(&self, service: Service) -> io::Result<UnixStream> {
        let stream = UnixStream::connect_addr(&self.name.get_socket_address(service)?).await?;
        require_same_user(&stream)?;
        // After a destroy, another process can listen on the same address.
        if stream.peer_cred()?.pid() != Some(self.process.pid.as_raw_pid()) {
            return Err(io::Error::other("another process listens on the VM's socket"));
        }
        Ok(stream)
    }

    /// Converts a communication failure to `Exited` if there is evidence of an exit.
    pub(crate) async fn classify_failure(&self, error: impl Display) -> VmError {
        match tokio::time::timeout(EXIT_EVIDENCE_TIMEOUT, self.process.wait_for_exit()).await {
            Ok(()) => VmError::Exited,
            Err(_) => {
                VmFailure::Unreachable { vm: self.name.key.to_string(), cause: error.to_string() }
                    .into()
            }
        }
    }
}

struct Job {
    command: Command,
    payload: Bytes,
    reply: oneshot::Sender<Result<Frame<Reply>, VmError>>,
}

#[derive(Clone)]
pub(crate) struct Connection {
    pub(crate) endpoint: Arc<Endpoint>,
    pub(crate) latest_run: LatestRun,
    pub(crate) pager_channels: Arc<PagerChannels>,
    pub(crate) install_target: Arc<Mutex<InstallTargetState>>,
    pub(crate) has_pager: bool,
    /// Whether an earlier agent started the VM, which may therefore be of an earlier release.
    pub(crate) is_adopted: bool,
    instance: DriverInstance,
    jobs: mpsc::Sender<Job>,
}

impl Connection {
    /// Starts the task that sends commands and reaps the process. Without a `stream`, the first
    /// command connects.
    pub(crate) fn start(
        endpoint: Endpoint,
        stream: Option<UnixStream>,
        instance: DriverInstance,
        lease: Arc<LeasePage>,
    ) -> Self {
        let (endpoint, is_adopted) = (Arc::new(endpoint), stream.is_none());
        let (jobs, queue) = mpsc::channel(MAX_QUEUED_COMMANDS);
        let sender = CommandSender { endpoint: endpoint.clone(), stream, instance, lease };
        let watched = endpoint.clone();
        tokio::spawn(
            async move { tokio::join!(sender.run(queue), watched.process.wait_for_exit()) },
        );
        Self {
            endpoint,
            latest_run: LatestRun::default(),
            pager_channels: Arc::default(),
            install_target: Arc::default(),
            has_pager: true,
            is_adopted,
            instance,
            jobs,
        }
    }

    /// Queues `command` at once. It is sent even if the returned future is dropped.
    pub(crate) fn submit(
        &self,
        command: Command,
        payload: Bytes,
    ) -> impl Future<Output = Result<Frame<Reply>, VmError>> + use<> {
        let (reply, receiver) = oneshot::channel();
        // A refused job is dropped together with its reply channel.
        self.jobs.try_send(Job { command, payload, reply }).ok();
        async move {
            let frame = receiver
                .await
                .map_err(|_| VmFailure::QueueFull { limit: MAX_QUEUED_COMMANDS })??;
            frame.into_result()
        }
    }

    /// Sends `command` on `stream`, which is connected first if it is `None`. The command is not
    /// ordered with those on other sockets.
    pub(crate) async fn send_unordered(
        &self,
        stream: &mut Option<UnixStream>,
        command: Command,
        payload: &[u8],
        descriptors: &[BorrowedFd<'_>],
    ) -> Result<Frame<Reply>, VmError> {
        match self.exchange_unordered(stream, command, payload, descriptors).await {
            Ok(frame) => frame.into_result(),
            Err(error) => Err(self.endpoint.classify_failure(error).await),
        }
    }

    /// Like [`Self::send_unordered`], but interprets neither the reply nor a failure.
    pub(crate) async fn exchange_unordered(
        &self,
        stream: &mut Option<UnixStream>,
        command: Command,
        payload: &[u8],
        descriptors: &[BorrowedFd<'_>],
    ) -> io::Result<Frame<Reply>> {
        let stream = match stream {
            Some(stream) => stream,
            None => stream.insert(self.endpoint.connect(Service::Control).await?),
        };
        let message = CommandMessage { instance: self.instance, command };
        send_frame(stream, &message, payload, descriptors).await?;
        receive_frame(stream).await
    }
}

struct CommandSender {
    endpoint: Arc<Endpoint>,
    stream: Option<UnixStream>,
    instance: DriverInstance,
    lease: Arc<LeasePage>,
}

impl CommandSender {
    async fn run(mut self, mut queue: mpsc::Receiver<Job>) {
        while let Some(job) = queue.recv().await {
            let result = match self.exchange(job.command, &job.payload).await {
                Ok(frame) => Ok(frame),
                Err(error) => Err(self.endpoint.classify_failure(error).await),
            };
            job.reply.send(result).ok();
        }
    }

    async fn exchange(&mut self, command: Command, payload: &[u8]) -> io::Result<Frame<Reply>> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => self.endpoint.connect(Service::Control).await?,
        };
        let lease = matches!(command, Command::Run(_)).then(|| self.lease.page.as_fd());
        let message = CommandMessage { instance: self.instance, command };
        let result = match send_frame(&mut stream, &message, payload, lease.as_slice()).await {
            Ok(()) => receive_frame(&mut stream).await,
            Err(error) => Err(error),
        };
        if result.is_ok() {
            self.stream = Some(stream);
        } else {
            // Once the VM has closed its end, it cannot apply this command after a later one.
            stream.shutdown().await.ok();
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok();
        }
        result
    }
}
