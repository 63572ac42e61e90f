//! Concurrent operations: memory limits, fairness, isolation and cancellation.

use std::time::Duration;

use futures::future::join_all;
use sandplane_lifecycle::{SnapshotRef, UploadPriority};
use sandplane_runtime::Task;
use sandplane_snapshot::{EngineConfig, UploadHandle, UploadOptions, UploadOrder, UploadRequest};

use crate::fixture::{BLOCKED_TIMEOUT, Fixture, PACK_BYTES, Session, create_config, run_test};
use crate::store::{Fault, Method};

fn spawn_upload(fixture: &Fixture, request: UploadRequest) -> Task<SnapshotRef> {
    let engine = fixture.engine.clone();
    fixture.runtime.spawn(async move { engine.upload(request).await.unwrap() })
}

/// Starts `count` uploads of 32 packs each, for sessions whose names start with `large`.
fn spawn_large_uploads(fixture: &Fixture, count: usize) -> Vec<Task<SnapshotRef>> {
    let create_request = |it| Session::with_packs(&format!("large{it}"), 32).create_request(true);
    (0..count).map(|index| spawn_upload(fixture, create_request(index))).collect()
}

fn set_put_fault(fixture: &Fixture, fault: Fault) {
    fixture.store.set_faults(move |method, key| {
        (method == Method::Put && key.contains("/large")).then_some(fault)
    });
}

#[test]
fn stuck_uploads_stay_within_the_budget_and_do_not_delay_restores() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 32);
        let snapshot = fixture.save_session(&mut session, true).await;
        set_put_fault(&fixture, Fault::Delay(10 * BLOCKED_TIMEOUT));
        let initial_requests = fixture.engine.stats().requests;
        let _uploads = spawn_large_uploads(&fixture, 64);
        fixture.runtime.sleep(BLOCKED_TIMEOUT).await;
        let stats = fixture.engine.stats();
        assert_eq!(stats.uploads_in_flight, 64);
        assert!((1..=8).contains(&(stats.requests - initial_requests)), "{stats:?}");

        let restores = join_all((0..16).map(|_| fixture.check_restore(&snapshot, &session.vm)));
        let results = fixture.runtime.timeout(BLOCKED_TIMEOUT, restores).await.unwrap();
        assert_eq!(results, vec![Ok(()); 16]);
    });
}

#[test]
fn small_upload_overtakes_large_ones() {
    run_test(0, async |fixture| {
        set_put_fault(&fixture, Fault::Delay(Duration::from_secs(1)));
        let uploads = spawn_large_uploads(&fixture, 8);
        fixture.runtime.sleep(Duration::from_secs(10)).await;
        let initial_count = fixture.store.find_keys("/large", ".pack").len();
        fixture.save_session(&mut Session::with_packs("small", 1), true).await;
        // The packs in flight, and one turn of the longest waiter.
        assert!(fixture.store.find_keys("/large", ".pack").len() <= initial_count + 8 + 1);
        for snapshot in join_all(uploads).await {
            fixture.engine.verify(&snapshot).await.unwrap();
        }
    });
}

#[test]
fn failing_uploads_and_a_hung_capture_do_not_block_other_uploads() {
    run_test(0, async |fixture| {
        set_put_fault(&fixture, Fault::Fail);
        let _failing_uploads = spawn_large_uploads(&fixture, 4);
        let mut hung_session = Session::with_packs("hung", 32);
        let capture = hung_session.vm.capture(true);
        capture.failures.lock().extend(vec![None; 32]);
        let request = UploadRequest { capture, ..hung_session.create_request(true) };
        let _hung_upload = spawn_upload(&fixture, request);
        fixture.runtime.sleep(Duration::from_secs(10)).await;

        let mut session = Session::with_packs("alice", 8);
        let upload = fixture.save_session(&mut session, true);
        let snapshot = fixture.runtime.timeout(BLOCKED_TIMEOUT, upload).await.unwrap();
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
    });
}

#[test]
fn dropped_upload_sends_no_request_and_releases_its_memory() {
    run_test(0, async |fixture| {
        set_put_fault(&fixture, Fault::Delay(Duration::from_secs(1)));
        let upload = fixture.engine.upload(Session::with_packs("large", 32).create_request(true));
        assert!(fixture.runtime.timeout(Duration::from_secs(2), upload).await.is_err());
        let stats = fixture.engine.stats();
        fixture.runtime.sleep(BLOCKED_TIMEOUT).await;
        assert_eq!((fixture.engine.stats(), stats.uploads_in_flight), (stats, 0));
        fixture.save_session(&mut Session::with_packs("alice", 32), true).await;
    });
}

/// Starts an upload of `pack_count` packs for the session `large-NAME`.
fn spawn_with_priority(
    fixture: &Fixture,
    name: &str,
    pack_count: u32,
    priority: UploadPriority,
) -> (UploadHandle, Task<SnapshotRef>) {
    let request = Session::with_packs(&format!("large-{name}"), pack_count).create_request(true);
    let (engine, options) = (fixture.engine.clone(), UploadOptions::default());
    let handle = options.handle.clone();
    engine.set_upload_priority(&handle, priority);
    let upload = async move { engine.upload_with_options(request, options).await.unwrap() };
    (handle, fixture.runtime.spawn(upload))
}

fn count_stored_packs(handle: &UploadHandle) -> u64 {
    handle.get_status().stored_bytes / u64::from(PACK_BYTES)
}

#[test]
fn raised_priority_overtakes_shorter_uploads() {
    run_test(0, async |fixture| {
        set_put_fault(&fixture, Fault::Delay(Duration::from_millis(500)));
        let (short, _short_upload) = spawn_with_priority(&fixture, "a", 30, UploadPriority::High);
        let (long, long_upload) =
            spawn_with_priority(&fixture, "b", 32, UploadPriority::Background);
        fixture.runtime.sleep(Duration::from_millis(700)).await;
        fixture.engine.set_upload_priority(&long, UploadPriority::Urgent);
        long_upload.await;
        assert_eq!(long.get_status().stored_bytes, long.get_status().captured_bytes);
        assert!(count_stored_packs(&short) < 30);
    });
}

#[test]
fn upload_order_decides_between_equal_priorities() {
    for (upload_order, is_short_first) in
        [(UploadOrder::ShortestFirst, true), (UploadOrder::Fifo, false)]
    {
        run_test(0, async |fixture| {
            let config = EngineConfig { upload_order, max_requests: 1, ..create_config() };
            let fixture = fixture.restart_engine(config);
            set_put_fault(&fixture, Fault::Delay(Duration::from_millis(500)));
            let (long, _long_upload) = spawn_with_priority(&fixture, "a", 32, UploadPriority::High);
            fixture.runtime.sleep(Duration::from_millis(100)).await;
            spawn_with_priority(&fixture, "b", 8, UploadPriority::High).1.await;
            assert_eq!(count_stored_packs(&long) < 32, is_short_first, "{upload_order:?}");
        });
    }
}

#[test]
fn background_upload_yields_to_urgent_ones_and_does_not_starve() {
    run_test(0, async |fixture| {
        let fixture = fixture.restart_engine(EngineConfig { max_requests: 2, ..create_config() });
        set_put_fault(&fixture, Fault::Delay(Duration::from_millis(500)));
        let spawn_urgent =
            |it| spawn_with_priority(&fixture, &format!("{it}"), 32, UploadPriority::Urgent);
        let urgent_uploads: Vec<_> = (0..16).map(spawn_urgent).collect();
        fixture.runtime.sleep(Duration::from_secs(1)).await;
        spawn_with_priority(&fixture, "b", 1, UploadPriority::Background).1.await;
        let urgent_count: u64 = urgent_uploads.iter().map(|it| count_stored_packs(&it.0)).sum();
        assert!((32..16 * 32 / 2).contains(&urgent_count), "{urgent_count} packs went first");
    });
}

#[test]
fn outage_limits_the_request_rate_and_the_window_recovers() {
    run_test(0, async |fixture| {
        let config = EngineConfig { upload_buffer_bytes: 1024 * PACK_BYTES, ..create_config() };
        let fixture = fixture.restart_engine(config);
        set_put_fault(&fixture, Fault::Fail);
        let uploads = spawn_large_uploads(&fixture, 32);
        fixture.runtime.sleep(Duration::from_secs(10)).await;
        let initial_requests = fixture.engine.stats().requests;
        fixture.runtime.sleep(Duration::from_secs(60)).await;
        // Without the window, each of 512 packs would be sent every 2 s.
        assert!(fixture.engine.stats().requests - initial_requests <= 600);
        assert_eq!(fixture.engine.get_upload_window(), 1);

        fixture.store.clear_faults();
        fixture.runtime.timeout(Duration::from_secs(5), join_all(uploads)).await.unwrap();
        assert_eq!(fixture.engine.get_upload_window(), 16);
    });
}

#[test]
fn window_shrinks_when_puts_slow_down_but_not_for_a_store_that_was_always_slow() {
    for (initial_delay, expected_window) in [(100, 4), (5000, 16)] {
        run_test(0, async |fixture| {
            for (name, delay) in [("a", initial_delay), ("b", 5000)] {
                set_put_fault(&fixture, Fault::Delay(Duration::from_millis(delay)));
                spawn_with_priority(&fixture, name, 32, UploadPriority::High).1.await;
            }
            assert_eq!(fixture.engine.get_upload_window(), expected_window);
        });
    }
}
