//! Connections that are established before a request needs them.
//!
//! A store closes idle connections within seconds, and a cancelled request closes its own, so a
//! burst of reads would begin with TCP and TLS handshakes. hyper's pool cannot be filled without
//! requests, which a store bills. This connector therefore keeps unused connections below the pool.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use http::Uri;
use hyper::rt::{Read, ReadBuf};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tower::{BoxError, Service, ServiceExt};

use crate::transport::{ClientStream, TlsConnector};

/// A spare connection is replaced at this age, before Amazon S3 closes it (about 20 s).
const MAX_AGE: Duration = crate::s3_http::POOL_IDLE_TIMEOUT;
/// A spare connection that fails or is closed within this time is replaced after this time, which
/// doubles up to `MAX_AGE` with each repeat.
const MIN_CONNECT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Spares {
    /// Each asks a task for the connection that it holds. Oldest first.
    offers: Vec<oneshot::Sender<oneshot::Sender<ClientStream>>>,
    task_count: usize,
}

/// Wraps a connector that is always called with the same server. Each call that finds no spare
/// connection adds one, up to `max_count`, so their number follows the largest burst.
#[derive(Clone)]
pub(crate) struct SpareConnector {
    connector: TlsConnector,
    max_count: usize,
    spares: Arc<Mutex<Spares>>,
}

impl SpareConnector {
    pub(crate) fn new(connector: TlsConnector, max_count: usize) -> Self {
        Self { connector, max_count, spares: Arc::default() }
    }
}

impl Service<Uri> for SpareConnector {
    type Response = ClientStream;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<ClientStream, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let Self { connector, max_count, spares } = self.clone();
        Box::pin(async move {
            let take_offer = || spares.lock().offers.pop();
            while let Some(offer) = take_offer() {
                let (sender, receiver) = oneshot::channel();
                drop(offer.send(sender));
                if let Ok(stream) = receiver.await {
                    return Ok(stream);
                }
            }
            let stream = connector.clone().oneshot(uri.clone()).await?;
            let task_count = &mut spares.lock().task_count;
            if *task_count < max_count {
                *task_count += 1;
                tokio::spawn(keep_spare_connection(connector, uri, Arc::downgrade(&spares)));
            }
            Ok(stream)
        })
    }
}

/// Keeps one connection on offer, until `spares` is dropped.
async fn keep_spare_connection(connector: TlsConnector, uri: Uri, spares: Weak<Mutex<Spares>>) {
    let mut interval = MIN_CONNECT_INTERVAL;
    while spares.strong_count() > 0 {
        let started_at = Instant::now();
        if let Ok(mut stream) = connector.clone().oneshot(uri.clone()).await {
            let (offer, request) = oneshot::channel();
            if let Some(spares) = spares.upgrade() {
                let offers = &mut spares.lock().offers;
                offers.retain(|offer| !offer.is_closed());
                offers.push(offer);
            }
            tokio::select! {
                biased;
                () = wait_until_closed(&mut stream) => {}
                request = request => {
                    if let Ok(sender) = request { drop(sender.send(stream)); }
                    interval = MIN_CONNECT_INTERVAL;
                    continue;
                }
                () = sleep(MAX_AGE) => {}
            }
        }
        if started_at.elapsed() < MIN_CONNECT_INTERVAL {
            sleep(interval).await;
            interval = (2 * interval).min(MAX_AGE);
        } else {
            interval = MIN_CONNECT_INTERVAL;
        }
    }
}

/// Completes when the server closes `stream`, or sends data, which it must not before a request.
async fn wait_until_closed(stream: &mut ClientStream) {
    let mut byte = [0];
    poll_fn(|context| {
        Pin::new(&mut *stream).poll_read(context, ReadBuf::new(&mut byte).unfilled())
    })
    .await
    .ok();
}
