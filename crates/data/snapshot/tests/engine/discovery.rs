//! What a recovery from a backup reads from the store.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use sandplane_lifecycle::{RecordHint, SearchResult};
use sandplane_runtime::{ObjectStore, StoreError};
use sandplane_snapshot::RestoreError;
use sandplane_vm::Device;

use crate::fixture::{Fixture, Session, run_test};
use crate::store::Fault;

/// Returns the result of the search for the only session in the store.
async fn search_store(fixture: &Fixture) -> SearchResult {
    let sessions = fixture.engine.list_stored_sessions().try_concat().await.unwrap();
    let floors = fixture.engine.list_counter_floors().await.unwrap();
    let [session] = sessions.try_into().unwrap();
    let result = fixture.engine.find_newest_snapshot(&session, &floors).await.unwrap();
    let listed_alone = fixture.engine.list_stored_session(session.id).await.unwrap();
    assert_eq!(fixture.engine.find_newest_snapshot(&listed_alone, &floors).await.unwrap(), result);
    result
}

#[test]
fn search_reports_the_newest_manifest_although_an_older_one_is_usable() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 1);
        fixture.save_session(&mut session, true).await;
        session.vm.write(Device::Disk, 0..1, 2);
        let newest = fixture.save_session(&mut session, true).await;
        let SearchResult::Manifest(intact) = search_store(&fixture).await else { panic!() };
        assert_eq!((&intact.found.snapshot, intact.is_complete), (&newest, true));

        let directory = format!("/{}/", session.last_id);
        let [key] = fixture.store.find_keys(&directory, ".manifest").try_into().unwrap();
        let data = fixture.store.objects.lock()[&key].clone();
        fixture.store.objects.lock().insert(key.clone(), data.slice(..10));
        let SearchResult::Unreadable(listed) = search_store(&fixture).await else { panic!() };
        assert_eq!(listed.origin, newest.origin);
        fixture.store.objects.lock().insert(key, data);
        assert_eq!(
            fixture.engine.reread_manifest(&listed).await.map(|(found, _)| found),
            Ok(*intact)
        );

        let [key] = fixture.store.find_keys(&directory, ".pack").try_into().unwrap();
        fixture.store.objects.lock().remove(&key);
        let SearchResult::Manifest(damaged) = search_store(&fixture).await else { panic!() };
        assert_eq!((damaged.found.snapshot, damaged.is_complete), (newest, false));

        fixture.engine.write_tombstone(&session.name, 0).await.unwrap();
        assert_eq!(search_store(&fixture).await, SearchResult::Deleted);
    });
}

#[test]
fn body_other_than_a_tombstone_is_a_failed_read() {
    run_test(0, async |fixture| {
        let id = Session::new("alice").name;
        assert_eq!(fixture.engine.has_tombstone(&id).await, Ok(false));
        fixture.engine.write_tombstone(&id, 0).await.unwrap();
        assert_eq!(fixture.engine.has_tombstone(&id).await, Ok(true));
        let [key] = fixture.store.find_keys("/tombstones/", "").try_into().unwrap();
        fixture.store.objects.lock().insert(key, Bytes::from_static(b"<html>"));
        assert!(matches!(fixture.engine.has_tombstone(&id).await, Err(StoreError::Failed(_))));
    });
}

#[test]
fn counter_floor_is_the_highest_that_was_written() {
    run_test(0, async |fixture| {
        for (floor, expected) in [(9, 9), (10, 10), (5, 10)] {
            fixture.engine.write_counter_floor(floor).await.unwrap();
            assert_eq!(fixture.engine.list_counter_floors().await.unwrap().last(), Some(&expected));
        }
    });
}

#[test]
fn newest_manifest_whose_reads_fail_is_unreadable_only_while_the_marker_is_readable() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 1);
        fixture.save_session(&mut session, true).await;
        session.vm.write(Device::Disk, 0..1, 2);
        let newest = fixture.save_session(&mut session, true).await;
        let directory = format!("/{}/", session.last_id);
        let [key] = fixture.store.find_keys(&directory, ".manifest").try_into().unwrap();
        let listed = fixture.engine.list_stored_session(session.name.clone()).await.unwrap();
        let search = || fixture.engine.find_newest_manifest(&listed);

        for marker_fault in [Fault::Fail, Fault::HideObject] {
            fixture.store.set_faults(move |_, key| {
                Some(if key.ends_with("marker") { marker_fault } else { Fault::Fail })
            });
            assert!(matches!(search().await, Err(RestoreError::Stalled(_))), "{marker_fault:?}");
        }

        // An outage that ends just after the read has stalled.
        let mut is_available = false;
        fixture.store.set_faults(move |_, key| {
            is_available |= key.ends_with("marker");
            (!is_available).then_some(Fault::Fail)
        });
        let Ok(SearchResult::Manifest(intact)) = search().await else { panic!() };
        assert_eq!(intact.found.snapshot, newest);

        fixture.store.set_faults(move |_, it| (it == key).then_some(Fault::Fail));
        let Ok(SearchResult::Unreadable(unreadable)) = search().await else { panic!() };
        assert_eq!(unreadable.origin, newest.origin);
        fixture.store.clear_faults();
        assert_eq!(
            fixture.engine.reread_manifest(&unreadable).await.map(|(found, _)| found),
            Ok(*intact)
        );
    });
}

#[test]
fn session_with_an_unlisted_id_continues_in_an_escaped_directory() {
    for id in ["alice__XLDIR__", "alice.versions"] {
        run_test(0, async |fixture| {
            let (original, escaped) = (format!("/sessions/{id}/"), format!("/sessions/@{id}@/"));
            let mut session = Session::with_packs(id, 1);
            fixture.save_session(&mut session, true).await;
            assert_eq!(fixture.store.find_keys(&original, ""), [""; 0]);
            // An earlier release wrote the first snapshot.
            for key in fixture.store.find_keys(&escaped, "") {
                let mut objects = fixture.store.objects.lock();
                let data = objects.remove(&key).unwrap();
                objects.insert(key.replace(&escaped, &original), data);
            }
            session.vm.write(Device::Disk, 0..1, 2);
            let newest = fixture.save_session(&mut session, true).await;
            assert_eq!(fixture.store.find_keys(&escaped, ".manifest").len(), 1);
            fixture.check_restore(&newest, &session.vm).await.unwrap();
            let SearchResult::Manifest(found) = search_store(&fixture).await else { panic!() };
            assert_eq!((found.found.snapshot, found.is_complete), (newest, true));

            let objects = fixture.engine.list_session_objects(&session.name).await.unwrap();
            let keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
            fixture.engine.delete_objects(&keys).await.unwrap();
            assert_eq!(fixture.store.find_keys("/sessions/", ""), [""; 0]);
            // The note stands for a directory that the store hides.
            fixture.engine.write_live_note(&session.name, 0).await.unwrap();
            assert_eq!(search_store(&fixture).await, SearchResult::NoManifest);
        });
    }
}

#[test]
fn key_of_a_hint_has_no_suffix_that_a_store_omits_from_listings() {
    run_test(0, async |fixture| {
        fixture.save_session(&mut Session::with_packs("alice__XLDIR__", 1), true).await;
        assert_eq!(fixture.store.find_keys("/hints/", "").len(), 1);
        assert_eq!(fixture.store.find_keys("/hints/", "__XLDIR__"), [""; 0]);
        fixture.engine.delete_hints(&["alice__XLDIR__".parse().unwrap()]).await.unwrap();
        assert_eq!(fixture.store.find_keys("/hints/", "").len(), 0);
    });
}

/// Returns the hint of a rollback at `epoch` that continued on VM 1. The type's fields are private.
fn create_rollback_hint(session: &Session, first_epoch: u64, epoch: u64) -> RecordHint {
    let rollback = Some((epoch, [0u64; 3], Some(1u64)));
    let fields = (&session.name, first_epoch, 0u64, None::<Duration>, rollback);
    let mut bytes = Vec::new();
    postcard::to_extend(&fields, &mut bytes).unwrap();
    postcard::from_bytes(&bytes).unwrap()
}

#[test]
fn hints_of_a_replica_and_a_host_merge_to_the_later_rollback() {
    run_test(0, async |fixture| {
        let session = Session::with_packs("alice", 1);
        let [first, second, other_session] = [(0, 10), (0, 20), (30, 40)]
            .map(|(first_epoch, epoch)| create_rollback_hint(&session, first_epoch, epoch));
        fixture.engine.write_record_hint(&second).await.unwrap();
        let key = fixture.store.find_keys("/hints/records/", "").remove(0);
        let data = fixture.store.get(&key, None).await.unwrap();
        fixture.store.put(&key.replace("/records/", "/rollbacks/"), data).await.unwrap();
        for (record_hint, expected) in [(&first, &second), (&other_session, &other_session)] {
            fixture.engine.write_record_hint(record_hint).await.unwrap();
            assert_eq!(fixture.engine.read_record_hints().await, Ok(vec![expected.clone()]));
        }
    });
}
