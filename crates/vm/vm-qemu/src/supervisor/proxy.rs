//! Joins a connection from the agent, which carries one HTTP request, to a stream into the guest.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use futures::future::OptionFuture;
use http::{HeaderMap, HeaderName, HeaderValue, header};
use rustix::net::{SendFlags, send};
use sandplane_page_store::get_run_number;
use sandplane_protocol::guest::GUEST_AGENT_HEADER;
use sandplane_runtime::MAX_RESPONSE_HEADER_COUNT;
use sandplane_tunnel::{FRAMING_ACCEPTED_HEADER, FRAMING_OFFERED_HEADER};
use sandplane_vm_process::FROZEN_HEADER;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink};
use tokio::net::UnixStream;
use tokio::sync::OwnedSemaphorePermit;

use super::controller::Controller;
use crate::channel::GuestStream;

/// The supervisor answers this request itself, because a hung guest cannot.
const REBOOT_REQUEST_LINE: &[u8] = b"POST /reboot HTTP/";
const MAX_HEAD_BYTES: usize = 1 << 20;
const MAX_HEADER_COUNT: usize = 256;
const BUFFER_BYTES: usize = 64 << 10;
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const ABORT_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn serve_connection(
    controller: &Controller,
    mut agent: UnixStream,
) -> io::Result<()> {
    let (received, headers) = read_head(&mut agent).await?;
    controller.publish_allowed_run();
    let run = controller
        .allowed_run
        .borrow()
        .filter(|&run| get_run_number(&headers).is_none_or(|it| it == run));
    let Some(run) = run else { return refuse_frozen(agent).await };
    if received.starts_with(REBOOT_REQUEST_LINE) {
        return serve_reboot(controller, run, agent).await;
    }
    let guest = tokio::select! {
        stream = open_stream(controller, run) => stream,
        () = wait_for_end(controller, run) => return refuse_frozen(agent).await,
    };
    let (guest, _permit) = match guest {
        Ok(guest) => guest,
        Err(_) if !controller.is_run_allowed(run) => return refuse_frozen(agent).await,
        Err(_) => return refuse_request(agent, "503 Service Unavailable\r\nretry-after: 1").await,
    };

    let (mut guest_reader, mut guest_writer) = tokio::io::split(guest);
    let (mut agent_reader, mut agent_writer) = agent.split();
    let send_request = async {
        let mut request = AsyncReadExt::chain(&received[..], &mut agent_reader);
        // The guest may answer and close without reading the whole body.
        copy_during_run(controller, run, &mut request, &mut guest_writer).await.ok();
        copy(&mut request, &mut sink()).await?;
        // The end of a tunnel's input cancels nothing: the guest may still have to read it, and reply.
        // A tunnel that the agent has closed in both directions was cut, so its stream is reset.
        if headers.contains_key(header::UPGRADE) && is_writable(agent_reader.as_ref()) {
            guest_writer.shutdown().await.ok();
            wait_for_close(agent_reader.as_ref(), CLOSE_POLL_INTERVAL).await;
        }
        Ok(())
    };
    let send_response = async {
        let mut head = Vec::new();
        let is_framed = headers.contains_key(FRAMING_OFFERED_HEADER)
            && read_framing_acceptance(&mut guest_reader, &mut head).await?;
        let mut response = AsyncReadExt::chain(&head[..], &mut guest_reader);
        let descriptor = is_framed.then(|| agent_writer.as_ref().as_fd().try_clone_to_owned());
        // `send_request` misses the close while the guest does not read. Without frames, the data that
        // it still has to copy can be complete.
        let abort = descriptor.transpose()?.map(|it| wait_for_close(it, ABORT_POLL_INTERVAL));
        tokio::select! {
            result = copy_during_run(controller, run, &mut response, &mut agent_writer) => result?,
            Some(()) = OptionFuture::from(abort) => return Ok(()),
        }
        agent_writer.shutdown().await?;
        std::future::pending().await
    };
    let result = tokio::select! {
        result = send_request => result,
        result = send_response => result,
        () = wait_for_end(controller, run) => Ok(()),
    };
    controller.record_answer();
    result
}

fn is_writable(agent: impl AsFd) -> bool {
    send(agent, &[], SendFlags::NOSIGNAL | SendFlags::DONTWAIT).is_ok()
}

/// Completes once nothing more can be written to `agent`.
async fn wait_for_close(agent: impl AsFd, poll_interval: Duration) {
    while is_writable(&agent) {
        tokio::time::sleep(poll_interval).await;
    }
}

/// Returns all bytes received so far, and the request's headers.
async fn read_head(agent: &mut UnixStream) -> io::Result<(Vec<u8>, HeaderMap)> {
    let mut received = Vec::with_capacity(BUFFER_BYTES);
    while received.len() < MAX_HEAD_BYTES && agent.read_buf(&mut received).await? > 0 {
        let mut slots = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut slots);
        if request.parse(&received).map_err(io::Error::other)?.is_complete() {
            let headers = request.headers.iter().filter_map(|it| {
                Some((it.name.parse::<HeaderName>().ok()?, HeaderValue::from_bytes(it.value).ok()?))
            });
            let headers = headers.collect();
            return Ok((received, headers));
        }
    }
    Err(io::Error::other("incomplete request head"))
}

/// Reads at least the response's head into `received`, and returns whether it starts a framed tunnel.
async fn read_framing_acceptance(
    guest: &mut (impl AsyncRead + Unpin),
    received: &mut Vec<u8>,
) -> io::Result<bool> {
    received.reserve(BUFFER_BYTES);
    while received.len() < MAX_HEAD_BYTES && guest.read_buf(received).await? > 0 {
        let mut slots = [httparse::EMPTY_HEADER; MAX_RESPONSE_HEADER_COUNT];
        let mut response = httparse::Response::new(&mut slots);
        match response.parse(received) {
            Ok(httparse::Status::Partial) => {}
            Ok(_) => {
                return Ok(response.headers.iter().any(|it| it.name == FRAMING_ACCEPTED_HEADER));
            }
            Err(_) => break,
        }
    }
    Ok(false)
}

async fn open_stream(
    controller: &Controller,
    run: u64,
) -> io::Result<(GuestStream, OwnedSemaphorePermit)> {
    let mut current_run = controller.current_run.subscribe();
    loop {
        let current = current_run.borrow_and_update().clone();
        match current {
            Some((number, opener)) if number == run && !opener.is_closed() => {
                match opener.open_request_stream().await {
                    // The guest has received nothing, so the request waits for the next channel.
                    Err(_) if opener.is_closed() => {}
                    result => return result,
                }
            }
            _ => current_run.changed().await.map_err(io::Error::other)?,
        }
    }
}

async fn wait_for_end(controller: &Controller, run: u64) {
    controller.allowed_run.subscribe().wait_for(|it| *it != Some(run)).await.ok();
}

/// Checks the lease after each read, so that no byte passes that was read after the deadline.
async fn copy_during_run(
    controller: &Controller,
    run: u64,
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while reader.read_buf(&mut buffer).await? > 0 {
        controller.launcher.devices.verify_reads().await?;
        if !controller.is_run_allowed(run) {
            return Err(io::Error::other("the run has ended"));
        }
        writer.write_all(&buffer).await?;
        buffer.clear();
    }
    Ok(())
}

async fn serve_reboot(controller: &Controller, run: u64, agent: UnixStream) -> io::Result<()> {
    if !controller.has_boot_files() {
        let message = "the session's template has no boot files, so its guest cannot boot again";
        return answer_for_guest(agent, "412 Precondition Failed", message).await;
    }
    match controller.reboot_guest(run).await {
        true => answer_for_guest(agent, "200 OK", "").await,
        false => refuse_frozen(agent).await,
    }
}

/// Without [`GUEST_AGENT_HEADER`], a later hop would take the response for the failure of a proxy.
async fn answer_for_guest(agent: UnixStream, status: &str, body: &str) -> io::Result<()> {
    answer_request(agent, &format!("{status}\r\n{GUEST_AGENT_HEADER}: 1"), body).await
}

async fn refuse_frozen(agent: UnixStream) -> io::Result<()> {
    refuse_request(agent, &format!("409 Conflict\r\n{FROZEN_HEADER}: 1")).await
}

async fn refuse_request(agent: UnixStream, status_and_header: &str) -> io::Result<()> {
    answer_request(agent, status_and_header, "").await
}

/// Answers a request of which the guest has seen nothing. Its body is drained, or the agent could
/// get a write error instead of the answer.
async fn answer_request(
    mut agent: UnixStream,
    status_and_header: &str,
    body: &str,
) -> io::Result<()> {
    let length = body.len();
    let response =
        format!("HTTP/1.1 {status_and_header}\r\ncontent-length: {length}\r\n\r\n{body}");
    agent.write_all(response.as_bytes()).await?;
    copy(&mut agent, &mut sink()).await.map(drop)
}
