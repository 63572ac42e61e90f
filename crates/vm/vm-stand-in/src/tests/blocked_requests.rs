//! Requests that execute while others wait for missing pages.

use futures::executor::block_on;
use futures::future::BoxFuture;
use sandplane_protocol::guest::Digest;
use sandplane_protocol::json::parse_json;
use sandplane_vm::{Device, MissingPages, PageFault, RoaringBitmap};
use sha2::{Digest as _, Sha256};

use super::*;

const PAGE: &str = "0123456789abcdef";

type OpenRequest<'a> = BoxFuture<'a, Result<Response, VmError>>;

/// Returns a running guest whose memory pages 1 and 2 are missing.
fn start_lazy_guest() -> Guest<TestMachine> {
    let guest = create_guest();
    let pages = [[1, 2].into(), RoaringBitmap::new()];
    let missing = MissingPages { pages, source: Bytes::new() };
    guest.lock_control(INSTANCE).unwrap().mark_missing(missing).unwrap();
    guest.lock_control(INSTANCE).unwrap().finish_restore(&[], None).unwrap();
    run_guest(&guest);
    guest
}

fn install_page(guest: &Guest<TestMachine>, page: u32) {
    let control = guest.lock_control(INSTANCE).unwrap();
    control.install_pages(Device::Memory, &[page].into(), PAGE.as_bytes()).unwrap();
}

/// Returns the body of the 200 response, or `None` if `request` is blocked.
fn poll_request(request: &mut OpenRequest<'_>) -> Option<Bytes> {
    let response = (0..10).find_map(|_| request.now_or_never())?.unwrap();
    assert_eq!(response.status(), StatusCode::OK);
    Some(block_on(response.into_body().collect()).unwrap().to_bytes())
}

fn complete_request(guest: &Guest<TestMachine>, method: &str, uri: &str, body: &str) -> Bytes {
    let request = create_request(method, uri, body.to_owned());
    poll_request(&mut guest.serve_request(request).boxed()).expect("the request is blocked")
}

fn start_blocked_request<'a>(
    guest: &'a Guest<TestMachine>,
    method: &str,
    uri: &str,
    body: &str,
) -> OpenRequest<'a> {
    let mut request = guest.serve_request(create_request(method, uri, body.to_owned())).boxed();
    assert_eq!(poll_request(&mut request), None);
    request
}

fn list_faults(guest: &Guest<TestMachine>) -> Vec<u32> {
    let find_next =
        |previous: Option<PageFault>| guest.pages().wait_for_fault(previous).now_or_never();
    let faults = std::iter::successors(find_next(None), |&fault| find_next(Some(fault)));
    faults.map(|fault| fault.page).collect()
}

#[test]
fn blocked_requests_do_not_delay_others() {
    let guest = start_lazy_guest();
    let mut read = start_blocked_request(&guest, "GET", "/memory?offset=14&length=4", "");
    let mut write = start_blocked_request(&guest, "PUT", "/memory?offset=47", "xy");
    assert_eq!(list_faults(&guest), [1, 2]);
    assert_eq!(complete_request(&guest, "GET", "/memory?offset=48&length=1", ""), "\0");
    let status = complete_request(&guest, "PUT", "/memory?offset=14", "ab");
    assert_eq!(status, r#"{"write_sequence":1}"#);

    install_page(&guest, 2);
    assert_eq!(poll_request(&mut write).unwrap(), r#"{"write_sequence":2}"#);
    assert_eq!(complete_request(&guest, "GET", "/memory?offset=46&length=3", ""), "exy");
    install_page(&guest, 1);
    assert_eq!(poll_request(&mut read).unwrap(), "ab01");
}

#[test]
fn blocked_reads_reserve_no_buffers() {
    let guest = start_lazy_guest();
    let uri = "/memory?offset=0&length=67108864";
    let _reads: Vec<_> = (0..4).map(|_| start_blocked_request(&guest, "GET", uri, "")).collect();
    assert_eq!(complete_request(&guest, "GET", "/disk?offset=0&length=100000", "").len(), 100_000);
}

#[test]
fn blocked_digest_is_atomic_and_reveals_one_page_at_a_time() {
    let guest = start_lazy_guest();
    let ranges = [0, 16, 32, 48]
        .map(|offset| format!(r#"{{"device":"memory","offset":{offset},"length":16}}"#));
    let body = format!(r#"{{"nonce":"","ranges":[{}]}}"#, ranges.join(","));
    let mut request = start_blocked_request(&guest, "POST", "/digest", &body);
    for (page, written_offset) in [(1, 0), (2, 48)] {
        assert_eq!(poll_request(&mut request), None);
        assert_eq!(list_faults(&guest), [page]);
        complete_request(&guest, "PUT", &format!("/memory?offset={written_offset}"), PAGE);
        install_page(&guest, page);
    }
    let digest: Digest = parse_json(&poll_request(&mut request).unwrap()).unwrap();
    assert_eq!(digest.sha256, hex::encode(Sha256::digest(PAGE.repeat(4))));
    assert_eq!(digest.write_sequence, 2);
}

#[test]
fn write_of_a_whole_missing_page_unblocks_its_reader() {
    let guest = start_lazy_guest();
    let mut read = start_blocked_request(&guest, "GET", "/memory?offset=16&length=16", "");
    complete_request(&guest, "PUT", "/memory?offset=16", PAGE);
    assert_eq!(poll_request(&mut read).unwrap(), PAGE);
}

#[test]
fn background_writes_unblock_and_restart_a_digest() {
    let guest = start_lazy_guest();
    let setting = r#"{"range":{"device":"memory","offset":0,"length":32},"bytes_per_minute":960}"#;
    complete_request(&guest, "PUT", "/background-writes", setting);
    let body = r#"{"nonce":"","ranges":[
        {"device":"memory","offset":0,"length":16},{"device":"memory","offset":16,"length":16}]}"#;
    let mut request = start_blocked_request(&guest, "POST", "/digest", body);
    for seconds in 1..20 {
        guest.platform().now_nanos.store(seconds * SECOND, SeqCst);
        guest.make_background_writes();
    }
    let digest = poll_request(&mut request).unwrap();
    assert_eq!(digest, complete_request(&guest, "POST", "/digest", body));
}
