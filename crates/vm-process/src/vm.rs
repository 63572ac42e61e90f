//! The [`Vm`] interface on a connection to a VM process.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header;
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use sandplane_lifecycle::{LeasePeriod, SnapshotId};
use sandplane_runtime::{Body, Request, Response};
use sandplane_vm::{
    AccessedPages, Capture, Device, Geometry, PageWriter, Pager, RoaringBitmap, Vm, VmError,
};

use crate::capture::ProcessCapture;
use crate::connection::Connection;
use crate::identity::Service;
use crate::wire::{Command, FROZEN_HEADER, Reply};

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

    async fn take_accessed_pages(&self) -> Result<AccessedPages, VmError> {
        match self.submit(Command::TakeAccessedPages, Bytes::new()).await?.message {
            Reply::AccessedPages(pages) => Ok(pages),
            _ => Err(VmError::Failed("the VM's reply is not its accessed pages".into())),
        }
    }

    async fn count_dirty_pages(&self, parent: Option<SnapshotId>) -> Result<Option<u64>, VmError> {
        match self.submit(Command::CountDirtyPages { parent }, Bytes::new()).await?.message {
            Reply::DirtyPageCount(page_count) => Ok(Some(page_count)),
            _ => Err(VmError::Failed("the VM's reply is not its dirty page count".into())),
        }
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
            return Err(VmError::Failed("the VM's reply is not its run number".into()));
        };
        self.latest_run.set_number(run_number);
        Ok(())
    }

    async fn freeze(&self) -> Result<(), VmError> {
        self.submit(Command::Freeze, Bytes::new()).await.map(drop)
    }

    async fn is_frozen(&self) -> Result<bool, VmError> {
        match self.submit(Command::IsFrozen, Bytes::new()).await?.message {
            Reply::IsFrozen(is_frozen) => Ok(is_frozen),
            _ => Err(VmError::Failed("the VM's reply is not its run state".into())),
        }
    }

    async fn has_run(&self) -> Result<bool, VmError> {
        match self.submit(Command::HasRun, Bytes::new()).await?.message {
            Reply::HasRun(has_run) => Ok(has_run),
            _ => Err(VmError::Failed("the VM's reply does not say whether it has run".into())),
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
        let describe = |error| VmError::Failed(format!("cannot open the capture: {error}"));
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
}

impl Connection {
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
            Ok(response) if response.headers().contains_key(FROZEN_HEADER) => Err(VmError::Frozen),
            Ok(response) => Ok(response),
            Err(error) if error.is_user() => {
                Err(VmError::Failed(format!("cannot forward the request: {error}")))
            }
            Err(error) => Err(self.endpoint.classify_failure(error).await),
        }
    }
}

/// Sends `request` on a connection of its own, which closes when the response is dropped.
async fn exchange_request(
    stream: tokio::net::UnixStream,
    request: Request,
) -> hyper::Result<Response> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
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
