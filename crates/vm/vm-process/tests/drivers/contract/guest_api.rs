//! The guest's HTTP API.

use futures::future::join_all;
use http::StatusCode;
use sandplane_lifecycle::VmSize;
use sandplane_protocol::ErrorCode::{InvalidRequest, MethodNotAllowed, NotFound, TooLarge};
use sandplane_protocol::guest::{Digest, MAX_TRANSFER_BYTES, WRITE_SEQUENCE_HEADER};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Request;
use sandplane_vm::Vm;
use sandplane_vm_stand_in::MAX_DIGEST_RANGES;
use serde_json::json;
use sha2::{Digest as _, Sha256};

use crate::machines::Machine;
use crate::support::*;

test_both_drivers!(
    reads_and_digests_return_written_bytes,
    invalid_requests_name_their_cause,
    transfers_are_limited_to_64_mib,
    interrupted_body_is_not_applied,
    concurrent_requests_are_atomic,
);

async fn reads_and_digests_return_written_bytes<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    let response = call(&*vm, "PUT", "/memory?offset=4094", "hello").await.unwrap();
    assert_eq!(response, r#"{"write_sequence":1}"#);
    call(&*vm, "PUT", "/disk?offset=2097149", "end").await.unwrap();
    let read = create_request("GET", "/disk?offset=2097152&length=0", ());
    assert_eq!(vm.send_request(read).await.unwrap().headers()[WRITE_SEQUENCE_HEADER], "2");
    assert_eq!(call(&*vm, "GET", "/memory?offset=4093&length=7", ()).await.unwrap(), "\0hello\0");

    let request = json!({"nonce": "é", "ranges": [
        {"device": "disk", "offset": 1, "length": 2_097_151},
        {"device": "memory", "offset": 4095, "length": 2},
    ]});
    let response = call(&*vm, "POST", "/digest", request.to_string()).await.unwrap();
    let sha256 = hex::encode(Sha256::digest(["é".as_bytes(), &[0; 2_097_148], b"endel"].concat()));
    let digest: Digest = serde_json::from_slice(&response).unwrap();
    assert_eq!(digest, Digest { sha256, write_sequence: 2 });
}

async fn assert_error(vm: &dyn Vm, request: Request, code: ErrorCode, expected_text: &str) {
    let (status, body) = send(vm, request).await.unwrap();
    let error: ApiError = serde_json::from_slice(&body).unwrap();
    assert_eq!((status, error.code), (code.status(), code), "{error}");
    assert!(error.message.contains(expected_text), "{error} lacks {expected_text:?}");
}

async fn invalid_requests_name_their_cause<M: Machine>() {
    let machine = M::default();
    let vm = boot_vm(&*machine.open_driver().await, &create_key(1), VmSize::DEFAULT).await;
    let create_range = |length: u64| json!({"device": "disk", "offset": 0, "length": length});
    let create_digest = |length, count| {
        json!({"nonce": "", "ranges": vec![create_range(length); count]}).to_string()
    };
    let create_setting = |length, rate: u64| {
        json!({"range": create_range(length), "bytes_per_minute": rate}).to_string()
    };
    let cases = [
        ("PUT /memory?offset=2147483647", "ab".into(), InvalidRequest, "out of range"),
        ("PUT /disk?offset=18446744073709551615", "ab".into(), InvalidRequest, "out of range"),
        ("PUT /disk?offset=-1", "ab".into(), InvalidRequest, "offset"),
        ("PUT /disk", "ab".into(), InvalidRequest, "missing field `offset`"),
        ("PUT /disk?offset=0&length=2", "ab".into(), InvalidRequest, "unknown field `length`"),
        ("GET /memory?offset=2147483648&length=1", "".into(), InvalidRequest, "out of range"),
        ("GET /memory?offset=0&length=67108865", "".into(), TooLarge, "length 67108865"),
        ("GET /status?x=1", "".into(), InvalidRequest, "unknown field `x`"),
        ("GET /registers", "".into(), NotFound, "/registers"),
        ("DELETE /disk", "".into(), MethodNotAllowed, "DELETE"),
        ("POST /digest", "{".into(), InvalidRequest, "invalid JSON"),
        ("POST /digest", r#"{"salt":1}"#.into(), InvalidRequest, "unknown field `salt`"),
        ("POST /digest", create_digest(u64::MAX, 2), InvalidRequest, "out of range"),
        ("POST /digest", create_digest(10 << 30, 4), TooLarge, "total range length"),
        ("POST /digest", create_digest(0, MAX_DIGEST_RANGES + 1), TooLarge, "range count"),
        ("PUT /background-writes", create_setting(0, 1), InvalidRequest, "range.length"),
        ("PUT /background-writes", create_setting(1, u64::MAX), TooLarge, "bytes_per_minute"),
    ];
    for (request_line, body, code, expected_text) in cases {
        let (method, uri) = request_line.split_once(' ').unwrap();
        assert_error(&*vm, create_request(method, uri, body), code, expected_text).await;
    }
    assert_eq!(get_write_sequence(&*vm).await, Ok(0));
}

async fn transfers_are_limited_to_64_mib<M: Machine>() {
    let machine = M::default();
    let vm = boot_vm(&*machine.open_driver().await, &create_key(1), VmSize::DEFAULT).await;
    let (uri, limit) = ("/memory?offset=0", MAX_TRANSFER_BYTES as usize);
    assert_error(&*vm, create_request("PUT", uri, vec![1; limit + 1]), TooLarge, "67108865").await;
    let (_open_body, request) = create_streamed_write(uri, vec![1; limit + 1]);
    assert_error(&*vm, request, TooLarge, "67108864").await;
    assert_eq!(get_write_sequence(&*vm).await, Ok(0));
    call(&*vm, "PUT", uri, vec![2; limit]).await.unwrap();
    assert!(read_memory(&*vm, limit).await == vec![2; limit]);
}

async fn interrupted_body_is_not_applied<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    let (body, failing) = create_streamed_write("/memory?offset=0", vec![1; 100 * PAGE]);
    body.unbounded_send(Err(std::io::Error::other("the client disconnected"))).unwrap();
    let (_, mut truncated) = create_streamed_write("/memory?offset=0", vec![1; PAGE]);
    truncated.headers_mut().insert(http::header::CONTENT_LENGTH, (2 * PAGE).into());
    for request in [failing, truncated] {
        assert!(!matches!(send(&*vm, request).await, Ok((StatusCode::OK, _))));
    }
    assert_eq!(get_write_sequence(&*vm).await, Ok(0));
    assert_eq!(read_memory(&*vm, PAGE).await, vec![0; PAGE]);
}

async fn concurrent_requests_are_atomic<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    let length = 64 * PAGE;
    let write_and_read = async |byte| {
        // Each body of unknown length reserves a quarter of the guest's buffer budget.
        let (_, request) = create_streamed_write("/memory?offset=0", vec![byte; length]);
        assert_eq!(send(&*vm, request).await.unwrap().0, StatusCode::OK);
        let data = read_memory(&*vm, length).await;
        assert!(data[0] != 0 && data.iter().all(|&byte| byte == data[0]));
    };
    join_all((1..=50).map(write_and_read)).await;
    assert_eq!(get_write_sequence(&*vm).await, Ok(50));
}
