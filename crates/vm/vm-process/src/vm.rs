//! The [`Vm`] interface on a connection to a VM process.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header;
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use sandplane_lifecycle::{LeasePeriod, NetworkPolicy, SnapshotId};
use sandplane_protocol::guest::GUEST_AGENT_HEADER;
use sandplane_runtime::{Body, Request, Response};
use sandplane_vm::{
    AccessedPages, Capture, Device, Geometry, PageWriter, Pager, RoaringBitmap, StorageNeeds, Vm,
    VmError,
};

use crate::capture::ProcessCapture;
use crate::connection::Connection;
use crate::identity::Service;
use crate::wire::{Command, FROZEN_HEADER, Reply, describe_unexpected_reply};

const RECONNECT_DELAY: Duration = Duration::from_secs(1);

#[async_trait]
impl PageWriter for Connection {
    async fn write_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        self.submit(Command::WritePages(device, pages.clone()), data).await.map(drop)
    }
}

#[async_trait]
impl Vm for Connection {
    fn geometry(&self) -> Geometry {
        self.endpoint.name.geometry()
    }

    fn get_pager(&self) -> Option<Arc<dyn Pager>> {
        self.has_pager.then(|| Arc::new(self.clone()) as _)
    }

    async fn set_page_source(&self, source: Bytes) -> Result<(), VmError> {
        self.submit(Command::MarkMissing(Default::default()), source).await.map(drop)
    }

    async fn take_accessed_pages(&self) -> Result<AccessedPages, VmError> {
        match self.submit(Command::TakeAccessedPages, Bytes::new()).await?.message {
            Reply::AccessedPages(pages) => Ok(pages),
            _ => Err(describe_unexpected_reply("its accessed pages")),
        }
    }

    async fn count_dirty_pages(&self, parent: Option<SnapshotId>) -> Result<Option<u64>, VmError> {
        match self.submit(Command::CountDirtyPages { parent }, Bytes::new()).await?.message {
            Reply::DirtyPageCount(page_count) => Ok(page_count),
            Reply::MinDirtyPageCount(_) => Ok(None),
            _ => Err(describe_unexpected_reply("its dirty page count")),
        }
    }

    async fn write_unsaved_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        self.submit(Command::WriteUnsavedPages(device, pages.clone()), data).await.map(drop)
    }

    async fn finish_restore(
        &self,
        device_state: Bytes,
        base: Option<SnapshotId>,
    ) -> Result<(), VmError> {
        self.submit(Command::FinishRestore { base }, device_state).await.map(drop)
    }

    async fn run(&self, period: LeasePeriod) -> Result<(), VmError> {
        let Reply::Running(run_number) =
            self.submit(Command::Run(period), Bytes::new()).await?.message
        else {
            return Err(describe_unexpected_reply("its run number"));
        };
        self.latest_run.set_number(run_number);
        Ok(())
    }

    async fn set_network_policy(&self, policy: NetworkPolicy) -> Result<(), VmError> {
        // An unknown command would end the ordered connection, and with it any capture.
        if self.wait_for_reply(|| Command::ProbeNetwork).await.is_none() {
            return Ok(());
        }
        self.submit(Command::SetNetworkPolicy(policy), Bytes::new()).await.map(drop)
    }

    async fn freeze(&self) -> Result<(), VmError> {
        self.submit(Command::Freeze, Bytes::new()).await.map(drop)
    }

    async fn is_frozen(&self) -> Result<bool, VmError> {
        match self.submit(Command::IsFrozen, Bytes::new()).await?.message {
            Reply::IsFrozen(is_frozen) => Ok(is_frozen),
            _ => Err(describe_unexpected_reply("its run state")),
        }
    }

    async fn has_run(&self) -> Result<bool, VmError> {
        match self.submit(Command::HasRun, Bytes::new()).await?.message {
            Reply::HasRun(has_run) => Ok(has_run),
            _ => Err(describe_unexpected_reply("whether it has run")),
        }
    }

    async fn capture(
        &self,
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    ) -> Result<Arc<dyn Capture>, VmError> {
        let reply = self.submit(Command::Capture { id, parent, force_full }, Bytes::new());
        let connection = self.clone();
        let describe = |error: std::io::Error| VmError::from_io("open the capture", error);
        // The task outlives a cancelled caller, and then drops the capture, which releases it.
        let task =
            tokio::spawn(
                async move { ProcessCapture::new(connection, reply.await?).map_err(describe) },
            );
        Ok(Arc::new(task.await.map_err(|error| describe(error.into()))??))
    }

    fn send_request(&self, mut request: Request) -> BoxFuture<'_, Result<Response, VmError>> {
        self.latest_run.tag_request(&mut request);
        Box::pin(self.deliver_request(request))
    }

    async fn wait_for_exit(&self) {
        self.endpoint.process.wait_for_exit().await;
    }

    async fn wait_for_reboot(&self, known_count: u64) -> u64 {
        match self.wait_for_reply(|| Command::WaitForReboot { known_count }).await {
            Some(Reply::RebootCount(reboot_count)) => reboot_count,
            _ => std::future::pending().await,
        }
    }

    async fn wait_for_storage_needs(&self, known: &StorageNeeds) -> StorageNeeds {
        match self.wait_for_reply(|| Command::WaitForStorageNeeds(known.clone())).await {
            Some(Reply::StorageNeeds(needs)) => needs,
            _ => std::future::pending().await,
        }
    }

    async fn repair_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        let command = Command::RepairPages(device, pages.clone());
        self.send_unordered(&mut None, command, &data, &[]).await.map(drop)
    }
}

impl Connection {
    /// Sends a command that waits for an event, and again whenever its connection fails. Returns `None`
    /// if the VM has exited or does not know the command.
    async fn wait_for_reply(&self, create_command: impl Fn() -> Command) -> Option<Reply> {
        while !self.endpoint.process.has_exited() {
            match self.exchange_unordered(&mut None, create_command(), &[], &[]).await {
                Ok(frame) => return Some(frame.message),
                // The VM is exiting, or is of an earlier release.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                Err(_) => tokio::time::sleep(RECONNECT_DELAY).await,
            }
        }
        None
    }

    async fn deliver_request(&self, mut request: Request) -> Result<Response, VmError> {
        // These describe the caller's connection. `Connection: close` would let the VM close the
        // socket during the upload of a refused body, and the refusal could be lost.
        *request.version_mut() = http::Version::HTTP_11;
        request.headers_mut().remove(header::EXPECT);
        if !request.headers().contains_key(header::UPGRADE) {
            request.headers_mut().remove(header::CONNECTION);
        }
        let stream = match self.endpoint.connect(Service::Guest).await {
            Ok(stream) => stream,
            Err(error) => return Err(self.endpoint.classify_failure(error).await),
        };
        match exchange_request(stream, request).await {
            Ok(response) if is_frozen_refusal(&response) => Err(VmError::Frozen),
            Ok(response) => Ok(response),
            Err(error) if error.is_user() => Err(VmError::from_io("forward the request", error)),
            Err(error) => Err(self.endpoint.classify_failure(error).await),
        }
    }
}

/// Returns whether the VM's process has refused a request. A supervisor copies the guest's responses
/// unchanged, so a server in the guest can send [`FROZEN_HEADER`] too.
fn is_frozen_refusal(response: &Response) -> bool {
    let headers = response.headers();
    headers.contains_key(FROZEN_HEADER) && !headers.contains_key(GUEST_AGENT_HEADER)
}

/// Sends `request` on a connection of its own, which closes when the response is dropped.
async fn exchange_request(
    stream: tokio::net::UnixStream,
    request: Request,
) -> hyper::Result<Response> {
    let (mut sender, connection) = hyper::client::conn::http1::Builder::new()
        .max_headers(sandplane_runtime::MAX_RESPONSE_HEADER_COUNT)
        .handshake(TokioIo::new(stream))
        .await?;
    let (connection, connection_guard) = connection.with_upgrades().remote_handle();
    tokio::spawn(connection);
    let response = sender.send_request(request).await?;
    if response.status() == http::StatusCode::SWITCHING_PROTOCOLS {
        // The task ends by handing the socket to the response's `OnUpgrade` extension.
        connection_guard.forget();
        return Ok(response.map(Body::new));
    }
    Ok(response.map(|body| {
        Body::new(body.map_err(move |error| {
            let _owned_by_body = &connection_guard;
            error
        }))
    }))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixListener;

    use super::*;
    use crate::connection::Endpoint;
    use crate::identity::{HostTag, VmName, parse_key};
    use crate::process::Process;
    use crate::shared_page::{LeasePage, SharedPage};
    use crate::wire::{CommandMessage, receive_frame};

    /// The first release's reply to `CountDirtyPages`, with a count of 0.
    const OLD_COUNT_FRAME: [u8; 11] = [2, 0, 0, 0, 2, 0, 0, 0, 0, 9, 0];

    /// Returns a connection to a VM whose `service` the listener provides.
    fn start_connection(
        data_dir: &tempfile::TempDir,
        service: Service,
    ) -> (Connection, UnixListener) {
        let (host, key) =
            (HostTag::new(data_dir.path()).unwrap(), parse_key("c", "s", "1").unwrap());
        let name = VmName { host, key, size: sandplane_lifecycle::VmSize::DEFAULT };
        let address = name.get_socket_address(service).unwrap();
        let listener = UnixListener::bind_addr(&address).unwrap();
        let endpoint =
            Endpoint { name, process: Process::open(rustix::process::getpid()).unwrap() };
        let lease = Arc::new(LeasePage::new(SharedPage::create().unwrap()));
        (Connection::start(endpoint, None, Default::default(), lease), listener)
    }

    #[tokio::test]
    async fn response_of_the_guest_is_no_refusal_whatever_its_headers() {
        let data_dir = tempfile::TempDir::new().unwrap();
        let (vm, listener) = start_connection(&data_dir, Service::Guest);
        for (agent_header, expected) in [
            (String::new(), Err(VmError::Frozen)),
            (format!("{GUEST_AGENT_HEADER}: 1\r\n"), Ok(409)),
        ] {
            let answer = async {
                let (mut stream, _) = listener.accept().await.unwrap();
                stream.read_u8().await.unwrap();
                let head = format!("HTTP/1.1 409 Conflict\r\n{FROZEN_HEADER}: 1\r\n{agent_header}");
                stream
                    .write_all(format!("{head}content-length: 0\r\n\r\n").as_bytes())
                    .await
                    .unwrap();
                stream
            };
            let (result, _stream) = tokio::join!(vm.send_request(Request::default()), answer);
            assert_eq!(result.map(|response| response.status().as_u16()), expected);
        }
    }

    #[tokio::test]
    async fn vm_of_the_first_release_has_no_dirty_page_count_and_is_asked_once_for_reboots() {
        let data_dir = tempfile::TempDir::new().unwrap();
        let (vm, listener) = start_connection(&data_dir, Service::Control);
        let answer_and_close = async |reply: &[u8]| {
            let (mut stream, _) = listener.accept().await.unwrap();
            receive_frame::<CommandMessage>(&mut stream).await.unwrap();
            stream.write_all(reply).await.unwrap();
        };
        let (count, ()) =
            tokio::join!(vm.count_dirty_pages(None), answer_and_close(&OLD_COUNT_FRAME));
        assert_eq!(count, Ok(None));

        let wait_for_retry = async {
            answer_and_close(&[]).await;
            tokio::time::timeout(2 * RECONNECT_DELAY, listener.accept()).await
        };
        tokio::select! {
            reboot_count = vm.wait_for_reboot(0) => panic!("the reboot count is {reboot_count}"),
            retry = wait_for_retry => assert!(retry.is_err(), "the command was sent again"),
        }
    }
}
