//! Selecting single messages of the hosts' streams, which all share one path.

use sandplane_lifecycle::VmReport;
use sandplane_protocol::host_stream::{
    HostMessage, HostReply, HostRequest, HostStream, ReplicaMessage,
};
use sandplane_protocol::rpc::decode_message;
use sandplane_protocol::stream::StreamProtocol;
use sandplane_runtime_sim::Message;

/// Selects heartbeats, and the replies to them.
pub const HEARTBEAT_PATH: &str = "/node/v5/stream/heartbeat";
/// Selects reports and the replies to them, and acknowledgements of bindings.
pub const REPORT_PATH: &str = "/node/v5/stream/report";
/// Selects pushed assignments, and their acknowledgements as responses.
pub const ASSIGNMENTS_PATH: &str = "/node/v5/stream/assignments";

/// Returns the path by which a fault selects `message`, and whether it is a response.
pub fn classify_message<'a>(message: &Message<'a>) -> (&'a str, bool) {
    let class = match (message.path, message.is_response) {
        (HostStream::PATH, false) => match decode_message(message.body) {
            Ok(HostMessage::Request { request: HostRequest::Heartbeat { .. }, .. }) => {
                Some((HEARTBEAT_PATH, false))
            }
            Ok(
                HostMessage::Request {
                    request: HostRequest::Report(..) | HostRequest::Inventory(_),
                    ..
                }
                | HostMessage::Serving(_),
            ) => Some((REPORT_PATH, false)),
            Ok(HostMessage::Applied(_)) => Some((ASSIGNMENTS_PATH, true)),
            _ => None,
        },
        (HostStream::PATH, true) => match decode_message(message.body) {
            Ok(ReplicaMessage::Reply(_, Ok(HostReply::Heartbeat(_)))) => {
                Some((HEARTBEAT_PATH, true))
            }
            Ok(ReplicaMessage::Reply(_, Ok(HostReply::Committed))) => Some((REPORT_PATH, true)),
            Ok(ReplicaMessage::Assignments(_)) => Some((ASSIGNMENTS_PATH, false)),
            _ => None,
        },
        _ => None,
    };
    class.unwrap_or((message.path, message.is_response))
}

/// Returns `message` if a host sends it on its stream.
pub fn decode_host_message(message: &Message<'_>) -> Option<HostMessage> {
    let is_from_host = message.path == HostStream::PATH && !message.is_response;
    is_from_host.then(|| decode_message(message.body).ok())?
}

/// Returns the reports that `message` carries.
pub fn decode_reports(message: &Message<'_>) -> Option<Vec<VmReport>> {
    match decode_host_message(message)? {
        HostMessage::Request { request: HostRequest::Report(reports, _), .. } => Some(reports),
        _ => None,
    }
}
