//! Reading a whole body in memory proportional to its length.

use std::pin::pin;

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Body;

/// A buffer grows beyond this only as bytes arrive, whatever length the peer has declared.
const MAX_PREALLOCATED_BYTES: u64 = 16 << 20;

/// Copies each chunk of `body` as it arrives. A chunk of a few bytes keeps one of hyper's read buffers
/// allocated, so collecting the chunks of a slow transfer would take many times its length.
pub(crate) async fn copy_body<B: Body<Data = Bytes>>(body: B) -> Result<Bytes, B::Error> {
    let capacity = body.size_hint().lower().min(MAX_PREALLOCATED_BYTES);
    let (mut body, mut buffer) = (pin!(body), BytesMut::with_capacity(capacity as usize));
    while let Some(frame) = body.frame().await {
        if let Some(chunk) = frame?.data_ref() {
            buffer.extend_from_slice(chunk);
        }
    }
    Ok(buffer.freeze())
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;

    #[tokio::test]
    async fn chunk_is_released_before_the_next_one_is_read() {
        let read_buffer = Bytes::from(b"abc".to_vec());
        let frames = (0..3).map(|index| {
            assert!(read_buffer.is_unique(), "an earlier chunk keeps the read buffer");
            Ok::<_, Infallible>(Frame::data(read_buffer.slice(index..=index)))
        });
        let data = copy_body(StreamBody::new(futures::stream::iter(frames))).await;
        assert_eq!(data.unwrap(), "abc");
    }
}
