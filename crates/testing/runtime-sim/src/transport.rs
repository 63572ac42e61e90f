//! One HTTP exchange over the simulated network.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{self, AbortHandle, AbortRegistration, Abortable};
use http::HeaderMap;
use http::uri::Authority;
use sandplane_runtime::{Body, Request, Response, Scheduler, Transport, TransportError};
use tower::ServiceExt;

use crate::body::Payload;
use crate::message_stream::{StreamConnection, is_message_stream};
use crate::{Machine, Message, MessageAction, Process};

type Reply = Result<Response, TransportError>;

/// The two ends of an exchange.
struct Connection {
    client: Machine,
    server: Machine,
    authority: Authority,
    path: String,
    /// Carries the bodies if the request opens a message stream.
    stream: Option<Arc<StreamConnection>>,
}

#[async_trait]
impl Transport for Process {
    async fn send(&self, request: Request) -> Reply {
        let network = &self.machine().0.network;
        let (mut head, body) = request.into_parts();
        let authority = head.uri.authority().cloned();
        let server = authority.as_ref().and_then(|it| network.find_server(it.as_str()));
        let (Some(authority), Some((server, _))) = (authority, server) else {
            // The delay keeps a caller that retries at once from stopping the clock.
            self.machine().0.executor.sleep(Duration::from_micros(500)).await;
            return Err(TransportError::NotSent(format!("nothing listens at {}", head.uri)));
        };
        self.machine().take_connection(server.machine()).await?;
        let stream = is_message_stream(&head.headers).then(|| {
            let path = head.uri.path().to_owned();
            StreamConnection::new(self.machine().clone(), server.machine().clone(), path)
        });
        let connection = Arc::new(Connection {
            client: self.machine().clone(),
            server: server.machine().clone(),
            authority,
            path: head.uri.path().to_owned(),
            stream,
        });
        head.uri = head.uri.path_and_query().cloned().map(Into::into).unwrap_or_default();
        head.extensions.clear();
        let payload = connection.send_body(false, body, &mut head.headers, self);

        let mut is_duplicated = false;
        let delay = match connection.choose_action(false, &payload) {
            MessageAction::Drop => return future::pending().await,
            MessageAction::Deliver => Duration::ZERO,
            MessageAction::Delay(delay) => delay,
            MessageAction::Duplicate(delay) => {
                if let Payload::Complete(bytes) = &payload
                    && !connection.path.contains("/guest/")
                {
                    is_duplicated = true;
                    let (payload, head) = (Payload::Complete(bytes.clone()), head.clone());
                    connection.send_request(head, payload, delay, None, AbortHandle::new_pair().1);
                }
                Duration::ZERO
            }
        };
        let (reply_sender, reply) = oneshot::channel();
        let (handler, registration) = AbortHandle::new_pair();
        connection.send_request(head, payload, delay, Some(reply_sender), registration);
        let mut guard = CancelOnDrop { connection, handler: Some(handler) };
        let Ok(reply) = reply.await else { return future::pending().await };
        guard.handler = None;
        if reply.is_ok() && guard.connection.stream.is_none() {
            self.machine().release_connection(server.machine());
        }
        match reply {
            // `NotSent` promises that no copy of the request arrives.
            Err(TransportError::NotSent(cause)) if is_duplicated => {
                Err(TransportError::Interrupted(cause))
            }
            reply => reply,
        }
    }
}

impl Connection {
    fn send_body(
        &self,
        is_response: bool,
        body: Body,
        headers: &mut HeaderMap,
        source: &Process,
    ) -> Payload {
        match self.stream.as_ref().filter(|_| is_message_stream(headers)) {
            Some(stream) => Payload::Streamed(stream.send_body(is_response, body, source)),
            None => Payload::new(body, headers, source, self.get_route(is_response).1),
        }
    }

    fn choose_action(&self, is_response: bool, payload: &Payload) -> MessageAction {
        self.client.0.network.choose_action(&self.describe_message(is_response, payload))
    }

    fn describe_message<'a>(&'a self, is_response: bool, payload: &'a Payload) -> Message<'a> {
        let (source, destination) = self.get_route(is_response);
        Message { source, destination, path: &self.path, is_response, body: payload.as_bytes() }
    }

    fn get_route(&self, is_response: bool) -> (&Machine, &Machine) {
        if is_response { (&self.server, &self.client) } else { (&self.client, &self.server) }
    }

    fn send_request(
        self: &Arc<Self>,
        head: http::request::Parts,
        payload: Payload,
        delay: Duration,
        reply_sender: Option<oneshot::Sender<Reply>>,
        registration: AbortRegistration,
    ) {
        let connection = self.clone();
        let byte_count = payload.as_bytes().len();
        self.client.0.network.transmit(self.get_route(false), byte_count, delay, move || {
            let message = connection.describe_message(false, &payload);
            connection.server.0.network.notify_request_listener(&message);
            let request = Request::from_parts(head, payload.into_body());
            Responder { connection, reply_sender }.handle_request(request, registration);
        });
    }
}

/// The server's end of an exchange. Dropping it without a reply resets the connection.
struct Responder {
    connection: Arc<Connection>,
    reply_sender: Option<oneshot::Sender<Reply>>,
}

impl Responder {
    fn handle_request(mut self, request: Request, registration: AbortRegistration) {
        let Connection { server, authority, .. } = &*self.connection;
        let server = server.0.network.find_server(authority.as_str());
        let Some((process, router)) = server.filter(|(process, _)| process.is_alive()) else {
            let error = TransportError::NotSent(format!("{authority} refused the connection"));
            return self.send_reply(Err(error), 0, Duration::ZERO);
        };
        let handler_process = process.clone();
        let handler = async move {
            let Ok(response) = router.oneshot(request).await;
            self.send_response(response, &handler_process);
        };
        process.spawn(Abortable::new(handler, registration).map(drop).boxed());
    }

    fn send_response(mut self, response: Response, process: &Process) {
        let (mut head, body) = response.into_parts();
        head.extensions.clear();
        let payload = self.connection.send_body(true, body, &mut head.headers, process);
        let delay = match self.connection.choose_action(true, &payload) {
            MessageAction::Drop => return drop(self.reply_sender.take()),
            MessageAction::Delay(delay) => delay,
            MessageAction::Deliver | MessageAction::Duplicate(_) => Duration::ZERO,
        };
        let byte_count = payload.as_bytes().len();
        self.send_reply(Ok(Response::from_parts(head, payload.into_body())), byte_count, delay);
    }

    fn send_reply(&mut self, reply: Reply, byte_count: usize, delay: Duration) {
        if let Some(sender) = self.reply_sender.take() {
            let route = self.connection.get_route(true);
            route.0.0.network.transmit(route, byte_count, delay, || drop(sender.send(reply)));
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.reply_sender.is_some() {
            let cause = format!("{} reset the connection", self.connection.authority);
            self.send_reply(Err(TransportError::Interrupted(cause)), 0, Duration::ZERO);
        }
    }
}

/// The client's end of an exchange. Dropping it before the reply may cancel the handler.
struct CancelOnDrop {
    connection: Arc<Connection>,
    handler: Option<AbortHandle>,
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        let network = &self.connection.client.0.network;
        if let Some(handler) = self.handler.take().filter(|_| network.choose_cancellation()) {
            let route = self.connection.get_route(false);
            network.transmit(route, 0, Duration::ZERO, move || handler.abort());
        }
    }
}
