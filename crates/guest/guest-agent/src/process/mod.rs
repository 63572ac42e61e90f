//! The service `process.Process`.

mod backlog;
mod descriptors;
mod holds;
mod log_file;
mod messages;
mod output;
mod running;
mod signals;
mod spawn;
mod table;

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use futures::{TryStreamExt, stream};
use http::{HeaderMap, StatusCode};
use rustix::process::Signal;
use serde::Deserialize;
use serde_json::{Value, json};

use self::descriptors::Record;
use self::messages::{
    InputEvent, InputRequest, ProcessRequest, SignalName, SignalRequest, UpdateRequest,
};
pub(crate) use self::output::{DATA_LOSS_MESSAGE, GAP_MESSAGE, is_gap_event};
use self::output::{OutputStream, StreamOptions};
pub(crate) use self::table::ProcessTable;
use crate::account::Account;
use crate::connect::{FrameReader, Message, encode_stream};
use crate::error::{AgentError, Code, reject_argument};
use crate::request_body::discard_body;
use crate::{
    Agent, CONFIRMATION_HEADER, EVENT_OFFSETS_HEADER, INPUT_OFFSET_HEADER, OFFSET_FIELD,
    READER_ID_HEADER, REPLAY_OFFSET_HEADER,
};

static AGENT_START_ID: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));

pub(crate) fn create_router() -> Router<Arc<Agent>> {
    Router::new()
        .route("/process.Process/Start", post(start_process))
        .route(crate::CONNECT_PATH, post(connect_process))
        .route("/process.Process/List", post(list_processes))
        .route("/process.Process/SendInput", post(send_input))
        .route("/process.Process/StreamInput", post(stream_input))
        .route("/process.Process/CloseStdin", post(close_input))
        .route("/process.Process/SendSignal", post(send_signal))
        .route("/process.Process/Update", post(resize_terminal))
        .route("/streams/{id}/confirm", post(confirm_stream))
        .route("/readers/{id}/acknowledge", post(acknowledge_output))
}

async fn start_process(
    State(agent): State<Arc<Agent>>,
    account: Result<Account, AgentError>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let start = async {
        let request = FrameReader::new(body).require_message().await?;
        let record = Record::new(request, parse_timeout(&headers)?);
        let reader_id = parse_number(&headers, READER_ID_HEADER.as_str())?;
        agent.processes.start_process(
            record,
            account?,
            &agent.environment.read_all_variables()?,
            reader_id,
        )
    };
    encode_output(start.await, &headers)
}

fn encode_output(stream: Result<OutputStream, AgentError>, headers: &HeaderMap) -> Response {
    let id = stream.as_ref().ok().and_then(|it| it.confirmation_id);
    let path = id.map(|id| format!("/streams/{id}/confirm"));
    let offset = stream.as_ref().ok().map(|stream| [(REPLAY_OFFSET_HEADER, stream.replay_offset)]);
    let has_offsets = headers.contains_key(EVENT_OFFSETS_HEADER);
    let select_fields = move |mut event: Value| {
        event.as_object_mut().filter(|_| !has_offsets).map(|fields| fields.remove(OFFSET_FIELD));
        event
    };
    let response = encode_stream(stream.map(|it| it.events.map_ok(select_fields)));
    let start_id = has_offsets.then(|| [(EVENT_OFFSETS_HEADER, *AGENT_START_ID)]);
    let reader_id = headers.get(READER_ID_HEADER).map(|id| [(READER_ID_HEADER, id.clone())]);
    (path.map(|path| [(CONFIRMATION_HEADER, path)]), offset, start_id, reader_id, response)
        .into_response()
}

#[derive(Deserialize)]
struct ConfirmationQuery {
    event_count: Option<usize>,
}

async fn confirm_stream(
    State(agent): State<Arc<Agent>>,
    Path(id): Path<u64>,
    Query(query): Query<ConfirmationQuery>,
) -> Result<StatusCode, AgentError> {
    agent
        .processes
        .confirm_stream(id, query.event_count)
        .map_err(|error| Code::Internal.with_message(error))?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
struct AcknowledgementQuery {
    offset: Option<u64>,
}

async fn acknowledge_output(
    State(agent): State<Arc<Agent>>,
    Path(reader_id): Path<u64>,
    Query(query): Query<AcknowledgementQuery>,
) -> StatusCode {
    agent.processes.acknowledge_output(reader_id, query.offset);
    StatusCode::NO_CONTENT
}

fn parse_number(headers: &HeaderMap, name: &str) -> Result<Option<u64>, AgentError> {
    let Some(value) = headers.get(name) else { return Ok(None) };
    let number = value.to_str().ok().and_then(|text| text.parse().ok());
    number
        .map(Some)
        .ok_or_else(|| reject_argument(format_args!("{name} is {value:?}, not a number")))
}

fn parse_timeout(headers: &HeaderMap) -> Result<Option<Duration>, AgentError> {
    let timeout = parse_number(headers, "Connect-Timeout-Ms")?.map(Duration::from_millis);
    Ok(timeout.filter(|timeout| !timeout.is_zero()))
}

async fn connect_process(
    State(agent): State<Arc<Agent>>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let connect = async {
        let request = FrameReader::new(body).require_message::<ProcessRequest>().await?;
        let replay_offset = parse_number(&headers, REPLAY_OFFSET_HEADER.as_str())?;
        let reader_id = parse_number(&headers, READER_ID_HEADER.as_str())?;
        // A reader detects a gap itself. Any other client that continues a stream would exit with the
        // command's code.
        let is_gap_fatal = reader_id.is_none()
            && replay_offset.is_some()
            && headers.contains_key(EVENT_OFFSETS_HEADER);
        let options = StreamOptions { replay_offset, reader_id, is_gap_fatal };
        agent.processes.connect_process(&request.process, options)
    };
    encode_output(connect.await, &headers)
}

async fn list_processes(State(agent): State<Arc<Agent>>, _: Message<Value>) -> Json<Value> {
    Json(json!({ "processes": agent.processes.list_processes() }))
}

async fn send_input(
    State(agent): State<Arc<Agent>>,
    headers: HeaderMap,
    Message(request): Message<InputRequest>,
) -> Result<Json<Value>, AgentError> {
    let offset = parse_number(&headers, INPUT_OFFSET_HEADER.as_str())?;
    agent.processes.find_process(&request.process)?.write_input(&request.input, offset).await?;
    Ok(Json(json!({})))
}

async fn stream_input(State(agent): State<Arc<Agent>>, body: Body) -> Response {
    let mut reader = FrameReader::new(body);
    let copy = async {
        let mut selected = Err(reject_argument("the input stream has data before its start event"));
        while let Some(event) = reader.read_message().await? {
            match event {
                InputEvent::Start { process } => {
                    selected = Ok(agent.processes.find_process(&process)?)
                }
                InputEvent::Data { input } => selected.clone()?.write_input(&input, None).await?,
                InputEvent::Keepalive {} => {}
            }
        }
        Ok(stream::iter([Ok(json!({}))]))
    };
    let result = copy.await;
    discard_body(reader.chunks).await;
    encode_stream(result)
}

async fn close_input(
    State(agent): State<Arc<Agent>>,
    Message(request): Message<ProcessRequest>,
) -> Result<Json<Value>, AgentError> {
    agent.processes.close_input(&request.process).await?;
    Ok(Json(json!({})))
}

async fn send_signal(
    State(agent): State<Arc<Agent>>,
    Message(request): Message<SignalRequest>,
) -> Result<Json<Value>, AgentError> {
    agent.processes.find_process(&request.process)?.send_signal(match request.signal {
        SignalName::Terminate => Signal::TERM,
        SignalName::Kill => Signal::KILL,
    })?;
    Ok(Json(json!({})))
}

async fn resize_terminal(
    State(agent): State<Arc<Agent>>,
    Message(request): Message<UpdateRequest>,
) -> Result<Json<Value>, AgentError> {
    agent.processes.find_process(&request.process)?.resize_terminal(request.pty.size)?;
    Ok(Json(json!({})))
}
