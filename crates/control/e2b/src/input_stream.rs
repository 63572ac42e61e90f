//! A command's input stream, which may pause for longer than the servers let a request body pause.

use std::time::Duration;

use axum::body::{Bytes, HttpBody};
use futures::{StreamExt, stream};
use sandplane_guest_agent::{FrameCounter, encode_input_keepalive};
use sandplane_runtime::{Body, BodyPausePermit, Request, Runtime};

pub(crate) const INPUT_STREAM_PATH: &str = "/process.Process/StreamInput";
/// Below any practical `--client-timeout` of a host.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// Lets the body of `request` pause between two messages, and fills each pause with keepalive
/// messages. The server's TCP probes still end the stream of a client that has vanished.
pub(crate) fn allow_pauses(request: Request, runtime: Runtime) -> Request {
    if request.body().size_hint().exact().is_some() {
        return request;
    }
    let permit: BodyPausePermit = request.extensions().get().cloned().unwrap_or_default();
    request.map(|body| {
        let state = (body.into_data_stream(), FrameCounter::default(), permit, runtime);
        Body::from_stream(stream::unfold(state, async |mut state| {
            let (chunks, counter, permit, runtime) = &mut state;
            permit.set_granted(counter.frame_count > 0 && counter.is_between_frames());
            let result = loop {
                match runtime.timeout(KEEPALIVE_INTERVAL, chunks.next()).await {
                    Ok(chunk) => break chunk?.inspect(|chunk| counter.count_frames(chunk)),
                    Err(_) if permit.is_granted() => {
                        break Ok(Bytes::from(encode_input_keepalive()));
                    }
                    Err(_) => {}
                }
            };
            Some((result, state))
        }))
    })
}
