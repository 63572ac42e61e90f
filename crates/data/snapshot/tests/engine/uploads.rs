//! What an upload stores, omits, reuses and refuses.

use std::sync::Arc;
use std::time::Duration;

use sandplane_snapshot::{UploadError, UploadRequest};
use sandplane_vm::{Device, VmError};

use crate::cache::{CacheFixture, run_cache_test};
use crate::fixture::{
    BLOCKED_TIMEOUT, Fixture, PAGES_PER_PACK, Session, create_config, create_template_request,
    run_test,
};
use crate::model::{DEVICE_PAGES, PAGE_BYTES};
use crate::store::{Fault, Method};

async fn check_zero_and_unchanged_pages(fixture: &Fixture) {
    let mut session = fixture.create_template_session().await;
    session.vm.write(Device::Memory, 0..64, 1);
    session.vm.write(Device::Disk, 0..16, 2);
    fixture.save_session(&mut session, true).await;

    session.vm.write(Device::Memory, 0..60, 1); // Equal to the parent.
    session.vm.write(Device::Disk, 0..4, 1); // Equal to the template again.
    session.vm.write(Device::Disk, 12..32, 0); // Zero over the parent and the template.
    session.vm.write(Device::Memory, 60..500, 0); // Zero over the parent and over nothing.
    let snapshot = fixture.save_session(&mut session, true).await;
    fixture.check_restore(&snapshot, &session.vm).await.unwrap();

    // The 68 private pages, and none of the template's 228.
    let snapshot = fixture.save_session(&mut session, false).await;
    assert_eq!(fixture.store.find_keys("/1-1-3/", ".pack").len(), 3);
    fixture.check_restore(&snapshot, &session.vm).await.unwrap();

    assert_eq!(fixture.store.find_keys("/1-1-2/", ".pack").len(), 0, "unchanged pages were stored");
}

#[test]
fn zero_and_unchanged_pages_are_not_stored() {
    run_cache_test(async |cache| check_zero_and_unchanged_pages(&cache.fixture).await);
}

#[test]
fn zero_and_unchanged_pages_are_not_stored_without_a_cache() {
    run_test(0, async |fixture| check_zero_and_unchanged_pages(&fixture).await);
}

#[test]
fn upload_outlasts_a_long_outage_and_stores_each_pack_once() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 16);
        let mut put_count = 0;
        fixture.store.set_faults(move |method, _| {
            put_count += usize::from(method == Method::Put);
            (put_count > 5).then_some(Fault::Fail)
        });
        let mut upload = Box::pin(fixture.engine.upload(session.create_request(true)));
        assert!(fixture.runtime.timeout(BLOCKED_TIMEOUT, &mut upload).await.is_err());
        assert_eq!(fixture.store.find_keys("alice", ".manifest").len(), 0);
        fixture.store.clear_faults();
        fixture.check_restore(&upload.await.unwrap(), &session.vm).await.unwrap();
        assert_eq!(fixture.engine.stats().uploaded_bytes, fixture.store.sum_lengths("", "") as u64);
    });
}

/// Starts an upload that stores only `pack_count` packs, and drops it.
async fn interrupt_upload(fixture: &Fixture, request: UploadRequest, pack_count: usize) {
    let mut put_count = 0;
    fixture.store.set_faults(move |method, _| {
        put_count += usize::from(method == Method::Put);
        (put_count > pack_count).then_some(Fault::Fail)
    });
    let upload = fixture.engine.upload(request);
    assert!(fixture.runtime.timeout(BLOCKED_TIMEOUT, upload).await.is_err());
    fixture.store.clear_faults();
}

/// Uploads as `*-2-*` with `reuse_stored_packs`, and returns the number of new packs.
async fn count_packs_after_restart(fixture: &Fixture, session: &mut Session) -> usize {
    let fixture = fixture.restart_engine(create_config());
    session.last_id.incarnation = session.last_id.incarnation.next();
    let request = UploadRequest { reuse_stored_packs: true, ..session.create_request(true) };
    let snapshot = fixture.engine.upload(request).await.unwrap();
    session.record_snapshot(snapshot.clone());
    fixture.collect_garbage(session).await;
    fixture.check_restore(&snapshot, &session.vm).await.unwrap();
    fixture.store.find_keys(&format!("/{}/", session.last_id), ".pack").len()
}

#[test]
fn restarted_upload_continues_from_the_intact_stored_packs() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 16);
        interrupt_upload(&fixture, session.create_request(true), 10).await;
        let key = fixture.store.find_keys("alice", ".pack").remove(0);
        let mut data = fixture.store.objects.lock()[&key].to_vec();
        *data.last_mut().unwrap() ^= 1;
        fixture.store.objects.lock().insert(key, data.into());
        assert_eq!(count_packs_after_restart(&fixture, &mut session).await, 16 - 9);
    });
}

#[test]
fn stored_pages_that_changed_since_are_not_reused() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 4);
        interrupt_upload(&fixture, session.create_request(true), 4).await;
        session.vm.write(Device::Memory, 3..5, 2);
        assert_eq!(count_packs_after_restart(&fixture, &mut session).await, 1);
    });
}

#[test]
fn packs_that_collection_may_delete_are_not_reused() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 4);
        interrupt_upload(&fixture, session.create_request(true), 4).await;
        session.last_id.vm = session.last_id.vm.next();
        assert_eq!(count_packs_after_restart(&fixture, &mut session).await, 4, "another VM's");

        let mut session = Session::with_packs("bob", 4);
        interrupt_upload(&fixture, session.create_request(true), 4).await;
        session.vm.write(Device::Memory, 0..4 * PAGES_PER_PACK, 2);
        fixture.save_session(&mut session, true).await;
        session.vm.write(Device::Memory, 0..4 * PAGES_PER_PACK, 1);
        assert_eq!(count_packs_after_restart(&fixture, &mut session).await, 4, "before the parent");
    });
}

#[test]
fn capture_failures_are_retried_until_the_vm_exits() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 4);
        let capture = session.vm.capture(true);
        let request = UploadRequest { capture: capture.clone(), ..session.create_request(true) };
        let failure = VmError::from_io("access pages", "I/O error");
        capture.failures.lock().extend(vec![Some(failure.clone()); 100]);
        let snapshot = fixture.engine.upload(request.clone()).await.unwrap();
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
        assert_eq!(fixture.engine.stats().retries, 100);

        capture.failures.lock().push_back(Some(VmError::Exited));
        assert_eq!(
            fixture.engine.upload(request).await,
            Err(UploadError::Capture(VmError::Exited))
        );
        capture.failures.lock().push_back(Some(failure.clone()));
        let result = fixture.engine.upload(create_template_request(capture)).await;
        assert_eq!(result, Err(UploadError::Capture(failure)));
    });
}

#[test]
fn captures_that_do_not_answer_hold_no_upload_memory() {
    run_test(0, async |fixture| {
        let start_upload = |index| {
            let mut session = Session::with_packs(&format!("stopped-{index}"), 1);
            let capture = session.vm.capture(true);
            capture.failures.lock().push_back(None);
            let request = UploadRequest { capture, ..session.create_request(true) };
            let engine = fixture.engine.clone();
            fixture.runtime.spawn(async move { engine.upload(request).await })
        };
        let _uploads: Vec<_> = (0..16).map(start_upload).collect();
        fixture.runtime.sleep(Duration::from_secs(1)).await;
        let mut session = Session::with_packs("alice", 4);
        let save = fixture.save_session(&mut session, true);
        fixture.runtime.timeout(BLOCKED_TIMEOUT, save).await.unwrap();
    });
}

#[test]
fn inconsistent_requests_are_refused() {
    run_test(0, async |fixture| {
        let foreign = Some(fixture.save_session(&mut Session::with_packs("bob", 1), true).await);
        let mut session = Session::with_packs("alice", 1);
        let valid = session.create_request(true);
        let mut oversized_capture = session.vm.capture(true);
        Arc::get_mut(&mut oversized_capture).unwrap().info.pages[1].insert(DEVICE_PAGES);
        let template_request = create_template_request(valid.capture.clone());
        let cases = [
            (UploadRequest { template: foreign.clone(), ..valid.clone() }, "a session's snapshot"),
            (UploadRequest { parent: foreign, ..template_request }, "cannot have a parent"),
            (UploadRequest { capture: oversized_capture, ..valid }, "Disk has no page 1024"),
        ];
        for (request, expected) in cases {
            let result = fixture.engine.upload(request).await;
            let Err(UploadError::Invalid(message)) = result else { panic!("{result:?}") };
            assert!(message.contains(expected), "{message}");
        }
    });
}

#[test]
fn scattered_writes_read_few_indexes_and_unchanged_dense_writes_store_nothing() {
    run_cache_test(async |CacheFixture { fixture, .. }| {
        let mut session = Session::with_packs("alice", 32);
        session.vm.write(Device::Disk, 0..1024, 1);
        fixture.save_session(&mut session, true).await;
        let pack_keys = fixture.store.find_keys("alice", ".pack");
        Device::ALL.into_iter().for_each(|device| session.vm.write(device, 0..1024, 1));
        fixture.save_session(&mut session, true).await;
        assert_eq!(fixture.store.find_keys("alice", ".pack"), pack_keys);

        for (device, page) in
            Device::ALL.into_iter().flat_map(|it| (0..32).map(move |pack| (it, pack * 32)))
        {
            session.vm.write(device, page..page + 1, 2);
        }
        let fixture = fixture.restart_engine(create_config());
        // An upload cancels the downloads of indexes when it ends.
        let delay = Fault::Delay(Duration::from_secs(5));
        fixture.store.set_faults(move |method, _| (method == Method::Put).then_some(delay));
        let initial_requests = fixture.engine.stats().requests;
        let snapshot = fixture.save_session(&mut session, true).await;
        // 32 of the 64 indexes, 2 packs, 2 manifests, the hint, 2 pages of the listing, and the marker twice.
        assert_eq!(fixture.engine.stats().requests - initial_requests, 41);
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
    });
}

#[test]
fn upload_downloads_no_page_and_compacts_only_what_the_vm_holds() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 8);
        fixture.save_session(&mut session, true).await;
        fixture.store.set_faults(|method, key| {
            (method == Method::Get && key.ends_with(".pack")).then_some(Fault::Fail)
        });
        for first_page in (0..8).map(|pack| pack * PAGES_PER_PACK) {
            session.vm.write(Device::Memory, first_page + 1..first_page + PAGES_PER_PACK, 2);
        }
        session.vm.missing_pages.insert((Device::Memory, 0));
        let snapshot = fixture.save_session(&mut session, true).await;
        let compacted_pages = fixture.engine.stats().compacted_bytes / PAGE_BYTES as u64;
        assert!((1..=7).contains(&compacted_pages), "{compacted_pages}");
        fixture.store.clear_faults();
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
    });
}

#[test]
fn upload_on_the_host_of_its_parent_takes_three_round_trips() {
    run_cache_test(async |CacheFixture { fixture, .. }| {
        let mut session = fixture.create_template_session().await;
        session.vm.write(Device::Memory, 0..64, 1);
        fixture.save_session(&mut session, true).await;
        session.vm.write(Device::Memory, 0..4, 2);
        session.vm.write(Device::Disk, 0..4, 2);
        let round_trip = Duration::from_secs(1);
        fixture.store.set_faults(move |_, _| Some(Fault::Delay(round_trip)));
        let start_time = fixture.runtime.now();
        fixture.save_session(&mut session, true).await;
        assert_eq!((fixture.runtime.now() - start_time).as_secs(), 3);
    });
}
