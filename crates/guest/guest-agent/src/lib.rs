//! The HTTP server inside a Linux guest. It speaks E2B's guest protocol: Connect RPC with the JSON
//! codec for processes and directories, and plain HTTP for file contents.
//!
//! It authenticates nobody, because only the host's proxy and the guest itself can reach it. It may
//! be killed at any time: the environment is on the guest's disk, and process 1 keeps the running
//! commands for the next agent.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    clippy::disallowed_types,
    reason = "this crate runs inside a guest, never under the simulator"
)]

mod account;
mod acknowledgements;
mod command_events;
mod connect;
mod connection;
mod early_response;
mod environment;
mod error;
mod files;
mod image_environment;
mod login_shell;
mod metrics;
mod oom_score;
mod ports;
mod process;
mod request_body;
mod server_stream;
mod socket_queues;
mod state_directory;
mod tunnel;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get, post};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri, header};
use parking_lot::Mutex;
use sandplane_guest_init::CommandStore;
use serde::{Deserialize, Serialize};

pub use crate::acknowledgements::Acknowledger;
pub use crate::command_events::{CONNECT_PATH, CommandEvents, DATA_LOSS_CODE, StreamCut};
pub use crate::connect::{
    FrameCounter, FrameReader, encode_input_keepalive, encode_message_frame, encode_response_frame,
    is_streaming_call, refuse_stream,
};
use crate::connect::{MAX_MESSAGE_BYTES, Message};
pub use crate::connection::AgentListener;
use crate::environment::Environment;
use crate::error::{AgentError, Code};
use crate::files::PolledWatchers;
use crate::metrics::MetricHistory;
pub use crate::metrics::MetricSample;
pub use crate::oom_score::protect_from_oom_killer;
use crate::process::ProcessTable;
use crate::state_directory::StateDirectory;

/// The loopback port of the agent, which E2B's SDKs also name in their requests.
pub const AGENT_PORT: u16 = 49983;
/// The version of E2B's guest protocol. The SDKs choose features by it.
pub const PROTOCOL_VERSION: &str = "0.6.4";
/// Set on every response, which distinguishes it from the error of a proxy.
pub const VERSION_HEADER: HeaderName = HeaderName::from_static("sandplane-guest-agent");
/// Carries `Authorization` past the proxies, which use that header for their own tokens.
pub const FORWARDED_AUTHORIZATION: HeaderName =
    HeaderName::from_static("x-forwarded-authorization");
/// Carries `Host` past the proxies.
pub const FORWARDED_HOST: HeaderName = HeaderName::from_static("x-forwarded-host");
/// Carries the caller's own `X-Forwarded-Host`.
pub const CALLER_FORWARDED_HOST: HeaderName = HeaderName::from_static("sandplane-forwarded-host");
/// Set on the stream of a command with input: the path to `POST` to before closing the stream, with the number of
/// received events in the query parameter `event_count`. Otherwise the command's next stream repeats
/// the output.
pub const CONFIRMATION_HEADER: HeaderName = HeaderName::from_static("sandplane-confirmation-path");
/// On a `Connect`: the position in the command's output from which the stream repeats it, confirmed or
/// not. On a command's stream: a value that repeats all output of that stream.
pub const REPLAY_OFFSET_HEADER: HeaderName = HeaderName::from_static("sandplane-replay-offset");
/// Makes each event of a command's stream carry its offset. In the response it identifies the start of
/// the agent, because a restart can lose output and a reboot reuses pids.
pub const EVENT_OFFSETS_HEADER: HeaderName = HeaderName::from_static("sandplane-event-offsets");
/// On a request for a command's stream: a random number that names a reader, which runs an
/// [`Acknowledger`]. An agent that supports it and [`INPUT_OFFSET_HEADER`] repeats it in the response.
pub const READER_ID_HEADER: HeaderName = HeaderName::from_static("sandplane-reader-id");
/// On a `SendInput`: the number of bytes in the earlier requests with this header, not counting
/// repeats. The agent writes each byte once, so the request can be repeated.
pub const INPUT_OFFSET_HEADER: HeaderName = HeaderName::from_static("sandplane-input-offset");
/// The [`REPLAY_OFFSET_HEADER`] with which a new stream continues after the event that has this field.
const OFFSET_FIELD: &str = "replayOffset";
/// Set on a download without `Content-Length`: the size of the file at its start, if that is known.
pub const FILE_SIZE_HEADER: HeaderName = HeaderName::from_static("sandplane-file-size");
/// An upload's header `x-metadata-KEY` sets that key of the file's metadata.
pub const METADATA_HEADER_PREFIX: &str = "x-metadata-";
/// The same as `POST /files`. An agent that would ignore an upload's metadata refuses this path.
pub const METADATA_UPLOAD_PATH: &str = "/files/with-metadata";

/// Body of `POST /init`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct InitRequest {
    /// Added to the environment of every later command.
    pub env_vars: BTreeMap<String, String>,
}

impl InitRequest {
    /// Returns the reason why an agent refuses this request, if it does.
    pub fn validate_variables(&self) -> Result<(), impl std::error::Error + use<>> {
        environment::validate_variables(&self.env_vars)
    }
}

struct Agent {
    accounts_directory: PathBuf,
    state_directory: StateDirectory,
    environment: Environment,
    processes: Arc<ProcessTable>,
    watchers: PolledWatchers,
    metrics: Arc<Mutex<MetricHistory>>,
}

/// Recovers the state of earlier agents, and creates the routes. `root` contains `etc/passwd`,
/// `etc/group` and the agent's own files. Without a `store`, commands do not survive this process.
pub fn create_router(root: &Path, store: Option<CommandStore>) -> io::Result<Router> {
    let state_directory = StateDirectory::new(root);
    files::recover_uploads(&state_directory);
    login_shell::install_profile_script(root);
    let agent = Agent {
        accounts_directory: root.join("etc"),
        environment: Environment::new(root, state_directory.clone()),
        state_directory,
        processes: ProcessTable::new(store)?,
        watchers: PolledWatchers::default(),
        metrics: MetricHistory::start(),
    };
    Ok(Router::new()
        .route("/health", get(StatusCode::NO_CONTENT))
        .route("/init", post(extend_environment))
        .route("/metrics", get(metrics::list_samples))
        .route("/ports/{port}/", any(ports::forward_request))
        .route("/ports/{port}/{*path}", any(ports::forward_request))
        .merge(process::create_router())
        .merge(files::create_router())
        .fallback(refuse_route)
        .layer(DefaultBodyLimit::max(MAX_MESSAGE_BYTES))
        .layer(from_fn(translate_headers))
        .with_state(Arc::new(agent)))
}

async fn refuse_route(uri: Uri, headers: HeaderMap) -> Response {
    let message = format!("Sandplane's guest agent does not support {}", uri.path());
    if is_streaming_call(&headers) {
        return refuse_stream(message);
    }
    Code::Unimplemented.with_message(message).into_response()
}

async fn translate_headers(mut request: Request, next: Next) -> Response {
    let headers = request.headers_mut();
    for (from, to) in [
        (FORWARDED_AUTHORIZATION, header::AUTHORIZATION),
        (FORWARDED_HOST, header::HOST),
        (CALLER_FORWARDED_HOST, FORWARDED_HOST),
    ] {
        if let Some(value) = headers.remove(from) {
            headers.insert(to, value);
        }
    }
    let mut response = next.run(request).await;
    response.headers_mut().insert(VERSION_HEADER, HeaderValue::from_static(PROTOCOL_VERSION));
    response
}

async fn extend_environment(
    State(agent): State<Arc<Agent>>,
    Message(request): Message<InitRequest>,
) -> Result<StatusCode, AgentError> {
    agent.environment.add_variables(request.env_vars)?;
    Ok(StatusCode::NO_CONTENT)
}
