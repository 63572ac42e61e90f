//! Concurrent operations: memory limits, fairness, isolation and cancellation.

use std::time::Duration;

use futures::future::join_all;
use sandplane_lifecycle::SnapshotRef;
use sandplane_runtime::Task;
use sandplane_snapshot::UploadRequest;

use crate::fixture::{BLOCKED_TIMEOUT, Fixture, Session, run_test};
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
fn small_upload_overtakes_large_ones_which_all_advance() {
    run_test(0, async |fixture| {
        set_put_fault(&fixture, Fault::Delay(Duration::from_secs(1)));
        let uploads = spawn_large_uploads(&fixture, 8);
        fixture.runtime.sleep(Duration::from_secs(10)).await;
        let initial_count = fixture.store.find_keys("/large", ".pack").len();
        fixture.save_session(&mut Session::with_packs("small", 1), true).await;
        // The packs in flight, and one queued pack of each large upload.
        assert!(fixture.store.find_keys("/large", ".pack").len() <= initial_count + 8 + 8);
        let count_packs = |it| fixture.store.find_keys(&format!("/large{it}/"), ".pack").len();
        assert!((0..8).map(count_packs).all(|pack_count| pack_count >= 4));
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
