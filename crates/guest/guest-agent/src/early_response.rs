//! A server's success that precedes the end of its request. The proxies on the way to the caller end a
//! request with its response, so the response stays incomplete while the upload advances.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use tokio::sync::watch;

/// How long a response waits for an upload that its server does not read, or its caller does not send.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Changes with each frame of a request's body, and closes when that body is dropped.
#[derive(Clone)]
pub(crate) struct UploadProgress(watch::Receiver<()>);

impl UploadProgress {
    pub(crate) fn observe_body(body: Body) -> (Body, Self) {
        let (sender, receiver) = watch::channel(());
        let body = body.map_frame(move |frame| {
            sender.send_replace(());
            frame
        });
        (Body::new(body), Self(receiver))
    }

    /// Withholds the part that completes a successful `response` until the upload has ended or stalled.
    pub(crate) async fn delay_completion(mut self, response: Response) -> Response {
        if !response.status().is_success() || self.0.has_changed().is_err() {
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

    /// Waits until the upload has ended or stalled.
    pub(crate) async fn wait_for_end(&mut self) {
        while let Ok(Ok(())) = tokio::time::timeout(STALL_TIMEOUT, self.0.changed()).await {}
    }
}
