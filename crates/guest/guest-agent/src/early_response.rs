//! A server's success that precedes the end of its request. The proxies on the way to the caller end a
//! request with its response, so the response stays incomplete while the upload advances.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::socket_queues::ConnectionPorts;

/// How long a response waits for an upload that its server does not read, or its caller does not send.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an upload has no frame before the agent looks at the socket queues, which is expensive.
const SAMPLING_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct UploadProgress {
    /// Changes with each frame that hyper takes from the body, and closes when that body is dropped.
    frames: watch::Receiver<()>,
    /// False while hyper's write buffer holds data.
    is_flushed: watch::Receiver<bool>,
    ports: ConnectionPorts,
}

impl UploadProgress {
    pub(crate) fn observe_body(
        body: &mut Body,
        is_flushed: watch::Receiver<bool>,
        ports: ConnectionPorts,
    ) -> Self {
        let (sender, frames) = watch::channel(());
        *body = Body::new(std::mem::take(body).map_frame(move |frame| {
            sender.send_replace(());
            frame
        }));
        Self { frames, is_flushed, ports }
    }

    /// Withholds the part that completes a successful `response` until the upload has ended or stalled.
    pub(crate) async fn delay_completion(mut self, response: Response) -> Response {
        if !response.status().is_success() || self.frames.has_changed().is_err() {
            return response;
        }
        if response.body().is_end_stream() {
            self.wait_for_end().await;
            return response;
        }
        response.map(|body| {
            let frames = stream::unfold(Some((body, self)), async |state| {
                let (mut body, mut progress) = state?;
                let frame = body.frame().await;
                let is_data = frame.as_ref().map(|it| it.as_ref().map(|frame| frame.is_data()));
                match is_data {
                    Some(Ok(true)) if !body.is_end_stream() => {
                        return Some((frame?, Some((body, progress))));
                    }
                    Some(Err(_)) => {}
                    _ => progress.wait_for_end().await,
                }
                Some((frame?, None))
            });
            Body::new(StreamBody::new(frames))
        })
    }

    /// Waits until all of the upload is in the socket, or it has stalled.
    pub(crate) async fn wait_for_end(&mut self) {
        // The sample that was taken since the last frame.
        let mut unread_count = None;
        let mut delay = SAMPLING_DELAY;
        loop {
            match timeout(delay, self.wait_for_frame()).await {
                Ok(Some(())) => (unread_count, delay) = (None, SAMPLING_DELAY),
                Ok(None) => return,
                Err(_) => {
                    let previous_count = unread_count.replace(self.ports.count_unread_bytes());
                    if previous_count == unread_count {
                        return;
                    }
                    delay = STALL_TIMEOUT;
                }
            }
        }
    }

    /// Returns `None` once hyper has written the last frame, or has dropped the connection.
    async fn wait_for_frame(&mut self) -> Option<()> {
        let frame = self.frames.changed().await.ok();
        if frame.is_none() {
            self.is_flushed.wait_for(|&is_flushed| is_flushed).await.ok();
        }
        frame
    }
}
