//! States that the drivers' contract tests cannot reach: they need a manual clock, storage that
//! fails even to overwrite, or exact control over polling.

mod blocked_requests;
mod paging;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Poll;

use bytes::Bytes;
use futures::{FutureExt, future, stream};
use http::StatusCode;
use http_body_util::BodyExt;
use sandplane_lifecycle::{Incarnation, Instant, LeasePeriod, SnapshotId, VmId, VmSize};
use sandplane_page_store::{Area, DriverInstance, LOST_PAGE, Lease, Storage, VmState};
use sandplane_runtime::{Body, Request, Response};
use sandplane_vm::{Device, Geometry, StorageNeeds, VmError};

use crate::{Guest, MAX_OPEN_REQUESTS, Platform};

const DEVICE_BYTES: u64 = 64 << 20;
const INSTANCE: DriverInstance = DriverInstance(1);
const SECOND: u64 = 1_000_000_000;

#[derive(Clone, Default)]
struct TestMachine {
    now_nanos: Arc<AtomicU64>,
    /// Number of further bytes that storage accepts.
    writable_bytes: Arc<AtomicU64>,
    /// Whether reads fail until the next repair.
    is_page_lost: Arc<AtomicBool>,
}

struct TestStorage {
    areas: [Vec<u8>; 4],
    machine: TestMachine,
}

impl Storage for TestStorage {
    fn read_at(&self, area: Area, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.machine.is_page_lost.load(SeqCst) {
            return Err(LOST_PAGE.into());
        }
        buffer.copy_from_slice(&self.areas[area.index()][offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn write_at(&mut self, area: Area, offset: u64, data: &[u8]) -> io::Result<usize> {
        let length = data.len().min(self.machine.writable_bytes.load(SeqCst) as usize);
        if length == 0 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.machine.writable_bytes.fetch_sub(length as u64, SeqCst);
        self.areas[area.index()][offset as usize..][..length].copy_from_slice(&data[..length]);
        Ok(length)
    }

    fn clear(&mut self, area: Area) -> io::Result<()> {
        self.areas[area.index()].fill(0);
        Ok(())
    }

    fn repair_page(&mut self, device: Device, offset: u64, page: &[u8]) -> io::Result<bool> {
        self.write_at(Area::Live(device), offset, page)?;
        Ok(self.machine.is_page_lost.swap(false, SeqCst))
    }
}

impl Platform for TestMachine {
    type Storage = TestStorage;

    fn now(&self) -> Instant {
        Instant::from_nanos(self.now_nanos.load(SeqCst))
    }

    /// Returns `Pending` once.
    async fn yield_after_io(&self, _byte_count: u64) {
        let mut states = [Poll::Pending, Poll::Ready(())].into_iter();
        future::poll_fn(|context| {
            context.waker().wake_by_ref();
            states.next().unwrap()
        })
        .await;
    }
}

struct MinuteLease;

impl Lease for MinuteLease {
    fn get_deadline(&self, _period: LeasePeriod) -> Option<Instant> {
        Some(Instant::from_nanos(60 * SECOND))
    }
}

fn create_guest() -> Guest<TestMachine> {
    let machine = TestMachine::default();
    machine.writable_bytes.store(u64::MAX, SeqCst);
    let areas = Area::ALL.map(|_| vec![0; DEVICE_BYTES as usize]);
    let size = VmSize { memory_bytes: DEVICE_BYTES, disk_bytes: DEVICE_BYTES };
    let geometry = Geometry { size, page_bytes: 16 };
    Guest::new(machine.clone(), Arc::new(VmState::new(TestStorage { areas, machine }, geometry)))
}

fn start_guest() -> Guest<TestMachine> {
    let guest = create_guest();
    guest.lock_control(INSTANCE).unwrap().finish_restore(&[], None).unwrap();
    run_guest(&guest);
    guest
}

fn run_guest(guest: &Guest<TestMachine>) {
    guest.lock_control(INSTANCE).unwrap().run(Arc::new(MinuteLease), LeasePeriod(1)).unwrap();
}

fn create_request(method: &str, uri: &str, body: impl Into<Body>) -> Request {
    http::Request::builder().method(method).uri(uri).body(body.into()).unwrap()
}

fn serve(guest: &Guest<TestMachine>, method: &str, uri: &str, body: &'static str) -> Response {
    futures::executor::block_on(guest.serve_request(create_request(method, uri, body))).unwrap()
}

fn count_dirty_pages(guest: &Guest<TestMachine>) -> Result<u64, VmError> {
    let id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence: 1 };
    let (_, info) = guest.lock_control(INSTANCE)?.capture(id, None, false)?;
    Ok(info.pages[0].len())
}

#[test]
fn half_a_write_is_hidden_until_it_can_be_undone() {
    let guest = start_guest();
    serve(&guest, "PUT", "/memory?offset=0", "old data");
    guest.platform().writable_bytes.store(3, SeqCst);
    let read_memory = |offset: usize| {
        let response = serve(&guest, "GET", &format!("/memory?offset={offset}&length=4"), "");
        response.into_body().collect().now_or_never().unwrap().unwrap().to_bytes()
    };
    for _ in 0..2 {
        let response = serve(&guest, "PUT", "/memory?offset=1", "new data");
        assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
        for offset in 0..=4 {
            assert_eq!(read_memory(offset), "old data"[offset..][..4]);
        }
    }
    let id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence: 1 };
    let (number, info) = guest.lock_control(INSTANCE).unwrap().capture(id, None, false).unwrap();
    let read_capture =
        || guest.pages().read_capture(number, Device::Memory, &info.pages[0]).unwrap();
    assert!(guest.pages().has_pending_undo() && read_capture().starts_with(b"old data"));

    guest.platform().writable_bytes.store(u64::MAX, SeqCst);
    assert_eq!(serve(&guest, "PUT", "/memory?offset=2", "D").status(), StatusCode::OK);
    assert_eq!(read_memory(0), "olD ");
    assert!(!guest.pages().has_pending_undo() && read_capture().starts_with(b"old data"));
    assert_eq!(guest.get_write_sequence(), 2);
}

#[test]
fn refused_write_is_repeated_once_after_the_agent_has_freed_space() {
    let guest = start_guest();
    let mut needs = StorageNeeds::default();
    assert_eq!(guest.pages().wait_for_storage_needs(&needs).now_or_never(), None);
    for (freed_bytes, expected) in [(4, StatusCode::OK), (0, StatusCode::SERVICE_UNAVAILABLE)] {
        guest.platform().writable_bytes.store(0, SeqCst);
        let mut write =
            guest.serve_request(create_request("PUT", "/disk?offset=0", "data")).boxed();
        assert!((&mut write).now_or_never().is_none());
        needs = guest.pages().wait_for_storage_needs(&needs).now_or_never().unwrap();
        assert!((&mut write).now_or_never().is_none());
        guest.platform().writable_bytes.store(freed_bytes, SeqCst);
        assert_eq!(guest.pages().wait_for_storage_needs(&needs).now_or_never(), None);
        assert_eq!(futures::executor::block_on(write).unwrap().status(), expected);
    }
    assert_eq!(guest.get_write_sequence(), 1);
}

#[test]
fn read_of_a_lost_page_fails_once_the_storage_has_refused_three_repairs() {
    for (third_repair_bytes, expected) in
        [(16, StatusCode::OK), (0, StatusCode::SERVICE_UNAVAILABLE)]
    {
        let guest = start_guest();
        let write = guest.serve_request(create_request("PUT", "/disk?offset=0", "data"));
        futures::executor::block_on(write).unwrap();
        guest.platform().is_page_lost.store(true, SeqCst);
        let mut read =
            guest.serve_request(create_request("GET", "/disk?offset=0&length=4", ())).boxed();
        let mut poll_read = || (0..10).find_map(|_| (&mut read).now_or_never());
        for writable_bytes in [0, 0, third_repair_bytes] {
            assert!(poll_read().is_none());
            guest.platform().writable_bytes.store(writable_bytes, SeqCst);
            let control = guest.lock_control(INSTANCE).unwrap();
            let result = control.repair_pages(Device::Disk, &[0].into(), &[1; 16]);
            assert_eq!(result.is_ok(), writable_bytes > 0);
        }
        assert_eq!(poll_read().expect("the read is blocked").unwrap().status(), expected);
    }
}

#[test]
fn new_agent_learns_which_space_requests_are_handled() {
    let guest = start_guest();
    let read_needs =
        |known: &StorageNeeds| guest.pages().wait_for_storage_needs(known).now_or_never();
    guest.platform().writable_bytes.store(0, SeqCst);
    let write = guest.serve_request(create_request("PUT", "/disk?offset=0", "data"));
    futures::executor::block_on(write).unwrap();
    let needs = read_needs(&StorageNeeds::default()).unwrap();
    assert!(needs.space_request_count > 0 && needs.handled_request_count == 0);
    assert_eq!(read_needs(&needs), None);
    let adopted_needs = read_needs(&StorageNeeds::default()).unwrap();
    assert_eq!(adopted_needs.handled_request_count, needs.space_request_count);
}

#[test]
fn queued_write_is_not_applied_after_a_freeze_and_a_thaw() {
    let guest = start_guest();
    let [mut applied, mut queued] = ["a", "b"]
        .map(|body| guest.serve_request(create_request("PUT", "/disk?offset=0", body)).boxed());
    assert!((&mut applied).now_or_never().is_none() && (&mut queued).now_or_never().is_none());
    guest.lock_control(INSTANCE).unwrap().freeze();
    run_guest(&guest);
    assert_eq!(applied.now_or_never().unwrap().unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(queued.now_or_never().unwrap().unwrap_err(), VmError::Frozen);
    assert_eq!(guest.get_write_sequence(), 1);
}

#[test]
fn open_requests_are_limited() {
    let guest = start_guest();
    let open_request = |_| {
        let body = Body::from_stream(stream::pending::<io::Result<Bytes>>());
        let mut request =
            guest.serve_request(create_request("PUT", "/disk?offset=0", body)).boxed();
        assert!((&mut request).now_or_never().is_none());
        request
    };
    let mut requests: Vec<_> = (0..MAX_OPEN_REQUESTS).map(open_request).collect();
    assert_eq!(serve(&guest, "GET", "/status", "").status(), StatusCode::TOO_MANY_REQUESTS);
    requests.pop();
    assert_eq!(serve(&guest, "GET", "/status", "").status(), StatusCode::OK);
}

#[test]
fn unread_responses_delay_only_large_transfers() {
    let guest = start_guest();
    let uri = "/disk?offset=0&length=67108864";
    let mut unread: Vec<_> = (0..4).map(|_| serve(&guest, "GET", uri, "")).collect();
    let mut waiting = guest.serve_request(create_request("GET", uri, "")).boxed();
    assert!((0..3).all(|_| (&mut waiting).now_or_never().is_none()));
    assert_eq!(serve(&guest, "PUT", "/disk?offset=0", "small").status(), StatusCode::OK);
    unread.pop();
    assert_eq!(futures::executor::block_on(waiting).unwrap().status(), StatusCode::OK);
}

#[test]
fn background_writes_follow_the_rate_and_wait_for_requests() {
    let guest = start_guest();
    let set_time = |seconds| guest.platform().now_nanos.store(seconds * SECOND, SeqCst);
    let one_page_per_second =
        r#"{"range":{"device":"memory","offset":0,"length":67108864},"bytes_per_minute":960}"#;
    serve(&guest, "PUT", "/background-writes", one_page_per_second);
    set_time(10);
    assert_eq!(count_dirty_pages(&guest), Ok(10));

    let digest = create_request("POST", "/digest", r#"{"nonce":"","ranges":[]}"#);
    let mut executing = guest.serve_request(digest).boxed();
    assert!((&mut executing).now_or_never().is_none());
    set_time(15);
    assert_eq!(count_dirty_pages(&guest), Ok(10));
    drop(executing);
    assert_eq!(count_dirty_pages(&guest), Ok(15));

    guest.lock_control(INSTANCE).unwrap().freeze();
    set_time(50);
    run_guest(&guest);
    set_time(51);
    assert_eq!(count_dirty_pages(&guest), Ok(16));
    set_time(60);
    assert_eq!(count_dirty_pages(&guest), Ok(16));
}
