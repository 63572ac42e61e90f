//! Node-to-node calls: a `postcard` body in an authenticated POST to a versioned path.

use std::time::Duration;

use axum::extract::FromRequest;
use axum::response::IntoResponse;
use futures::future::BoxFuture;
use http::{HeaderValue, header};
use sandplane_runtime::{
    Body, MESSAGE_STREAM_CONTENT_TYPE, Request, Response, Runtime, TransportError,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::json::read_body;
use crate::stream::{MessageReceiver, MessageSender, StreamProtocol, create_sender};
use crate::{ApiError, ErrorCode, TokenSet};

/// Maximum length of a message.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// Likewise for one from a replica that can have all assignments of a host, which applies them at once. One has at
/// most 140 KB, nearly all of it its network policy, so this fits 7,500 such VMs.
pub const MAX_ASSIGNMENT_MESSAGE_BYTES: usize = 1 << 30;

/// Ends the error for an unknown [`Rpc::PATH`].
pub(crate) const RELEASE_MISMATCH_HINT: &str = "; one of the two nodes runs another release";

/// A request from one node to another.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync {
    /// The request's path, such as `/node/v5/register`. A request and its reply gain numbered
    /// fields under the same path (R28).
    const PATH: &'static str;
    /// Maximum length of the reply.
    const MAX_REPLY_BYTES: usize = MAX_MESSAGE_BYTES;
    /// The reply to the request.
    type Reply: Serialize + DeserializeOwned + Send;
}

/// A call got no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RpcError {
    /// See [`TransportError`].
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// No reply arrived in time. The outcome is unknown.
    #[error("no reply within {0:?}")]
    Timeout(Duration),
    /// The peer answered with an error, or its reply could not be decoded (`unavailable`).
    #[error(transparent)]
    Remote(#[from] ApiError),
}

/// Yields the receiving half of a stream once the peer has accepted it.
pub type Acceptance<T> = BoxFuture<'static, Result<MessageReceiver<T>, RpcError>>;

/// Sends node-to-node requests.
#[derive(Clone)]
pub struct RpcClient {
    runtime: Runtime,
    tokens: TokenSet,
}

impl RpcClient {
    /// Creates a client that authenticates with the primary token of `tokens`.
    pub fn new(runtime: Runtime, tokens: impl Into<TokenSet>) -> Self {
        Self { runtime, tokens: tokens.into() }
    }

    /// Sends `message` once to the node at `base_url`, which has no trailing slash.
    pub async fn call<M: Rpc>(
        &self,
        base_url: &str,
        message: &M,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let request = self.create_request(base_url, M::PATH, encode_message(message).into())?;
        self.send_request::<M>(request, timeout).await
    }

    /// Like [`Self::call`], but closes the connection afterwards. One that periodic calls kept open
    /// would hide the expiry of the node's certificate.
    pub async fn call_and_close<M: Rpc>(
        &self,
        base_url: &str,
        message: &M,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let mut request = self.create_request(base_url, M::PATH, encode_message(message).into())?;
        request.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        self.send_request::<M>(request, timeout).await
    }

    async fn send_request<M: Rpc>(
        &self,
        request: Request,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let exchange = async { Ok(decode_reply::<M>(self.runtime.send(request).await?).await?) };
        self.runtime.timeout(timeout, exchange).await.unwrap_or(Err(RpcError::Timeout(timeout)))
    }

    /// Opens a stream to the node at `base_url`, and waits without a timeout until that accepts it.
    pub async fn open_stream<P: StreamProtocol>(
        &self,
        base_url: &str,
    ) -> Result<(MessageSender<P::ClientMessage>, MessageReceiver<P::ServerMessage>), RpcError>
    {
        let (sender, acceptance) = self.start_stream::<P>(base_url);
        Ok((sender, acceptance.await?))
    }

    /// Like [`Self::open_stream`], but returns the sender at once. Its first messages follow the
    /// request without a round trip, once the returned future is polled.
    pub fn start_stream<P: StreamProtocol>(
        &self,
        base_url: &str,
    ) -> (MessageSender<P::ClientMessage>, Acceptance<P::ServerMessage>) {
        let (sender, body) = create_sender(MAX_MESSAGE_BYTES);
        let (runtime, request) =
            (self.runtime.clone(), self.create_request(base_url, P::PATH, body));
        let mut receiver =
            MessageReceiver::new(Body::empty(), &sender, P::MAX_SERVER_MESSAGE_BYTES);
        let acceptance = async move {
            let mut request = request?;
            let content_type = HeaderValue::from_static(MESSAGE_STREAM_CONTENT_TYPE);
            request.headers_mut().insert(header::CONTENT_TYPE, content_type);
            receiver.body = check_status(runtime.send(request).await?).await?;
            Ok(receiver)
        };
        (sender, Box::pin(acceptance))
    }

    fn create_request(
        &self,
        base_url: &str,
        path: &str,
        body: Body,
    ) -> Result<Request, TransportError> {
        let token = self
            .tokens
            .get_primary()
            .ok_or_else(|| TransportError::NotSent("no token is configured".to_owned()))?;
        http::Request::post(format!("{base_url}{path}"))
            .header(header::AUTHORIZATION, token.to_header_value())
            .body(body)
            .map_err(|error| TransportError::NotSent(format!("invalid URL {base_url:?}: {error}")))
    }
}

async fn decode_reply<M: Rpc>(response: Response) -> Result<M::Reply, ApiError> {
    let body = read_body(check_status(response).await?, M::MAX_REPLY_BYTES).await?;
    decode_message(&body).map_err(|error| ErrorCode::Unavailable.with_message(error))
}

/// Returns the body of a successful `response`, or the error that it carries.
pub async fn check_status(response: Response) -> Result<Body, ApiError> {
    let status = response.status();
    if status.is_success() {
        return Ok(response.into_body());
    }
    let body = read_body(response.into_body(), MAX_MESSAGE_BYTES).await?;
    let mut error: ApiError = serde_json::from_slice(&body).unwrap_or_else(|_| {
        ErrorCode::Unavailable.with_message(format_args!("unexpected HTTP status {status}"))
    });
    if error.code == ErrorCode::NotFound && !error.message.ends_with(RELEASE_MISMATCH_HINT) {
        error.message += RELEASE_MISMATCH_HINT;
    }
    Err(error)
}

/// Encodes a request or a reply.
pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(message).expect("message types have infallible serializers")
}

/// Decodes a request or a reply.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    postcard::from_bytes_exact(bytes).map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format_args!("malformed node message: {error}"))
    })
}

/// A request or reply in an `axum` handler.
pub struct Message<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for Message<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        decode_message(&read_body(request.into_body(), MAX_MESSAGE_BYTES).await?).map(Self)
    }
}

impl<T: Serialize> IntoResponse for Message<T> {
    fn into_response(self) -> Response {
        Response::new(Body::from(encode_message(&self.0)))
    }
}
