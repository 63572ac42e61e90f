//! Damaged objects, failed transfers and foreign stores must each get their own result.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sandplane_lifecycle::{ManifestDigest, ReadBackPlan, SnapshotRef};
use sandplane_snapshot::{ReadBackProgress, RestoreError, Rewrite, UploadError, UploadOptions};
use sandplane_vm::{Device, Geometry, VmError};

use crate::fixture::{BLOCKED_TIMEOUT, Fixture, Session, create_config, run_test};
use crate::model::{GEOMETRY, RecordingWriter};
use crate::store::{Fault, Method};

#[derive(Clone, Copy, Debug)]
enum Damage {
    Delete,
    Empty,
    Truncate,
    FlipBit,
    Zero,
    Overwrite,
}

impl Damage {
    const ALL: [Self; 6] =
        [Self::Delete, Self::Empty, Self::Truncate, Self::FlipBit, Self::Zero, Self::Overwrite];

    /// Damages the first object that matches, and returns its key.
    fn apply(self, fixture: &Fixture, directory: &str, extension: &str) -> String {
        let key = fixture.store.find_keys(directory, extension).remove(0);
        let mut objects = fixture.store.objects.lock();
        let mut data = objects.remove(&key).unwrap().to_vec();
        let length = data.len();
        match self {
            Self::Delete => return key,
            Self::Empty => data.clear(),
            Self::Truncate => data.truncate(length - 1),
            Self::FlipBit => data[length - 30] ^= 1,
            Self::Zero => data.fill(0),
            Self::Overwrite => data = objects.values().max_by_key(|it| it.len()).unwrap().to_vec(),
        }
        objects.insert(key.clone(), data.into());
        key
    }
}

/// Saves generation `1-1-1` over a template, and generation `1-1-2` over a part of that.
async fn save_two_generations(fixture: &Fixture) -> (Session, SnapshotRef) {
    let mut session = fixture.create_template_session().await;
    session.vm.write(Device::Memory, 0..128, 1);
    fixture.save_session(&mut session, true).await;
    session.vm.write(Device::Memory, 0..8, 2);
    session.vm.write(Device::Disk, 0..8, 2);
    let snapshot = fixture.save_session(&mut session, true).await;
    (session, snapshot)
}

#[test]
fn each_damage_to_each_object_is_corruption_that_names_the_object() {
    let targets = [
        ("/1-1-2/", ".manifest", "data of session alice is corrupt"),
        ("/1-1-2/", ".pack", "data of session alice is corrupt"),
        ("/1-1-1/", ".pack", "data of session alice is corrupt"),
        ("/templates/", ".manifest", "template base is corrupt"),
        ("/templates/", ".pack", "template base is corrupt"),
    ];
    for (directory, extension, expected) in targets {
        for damage in Damage::ALL {
            run_test(0, async |fixture| {
                let (session, snapshot) = save_two_generations(&fixture).await;
                fixture.engine.verify(&snapshot).await.unwrap();
                let key = damage.apply(&fixture, directory, extension);
                let result = fixture.check_restore(&snapshot, &session.vm).await;
                let Err(RestoreError::Corrupt(object)) = &result else {
                    panic!("{damage:?} of {key} gave {result:?}");
                };
                let message = object.to_string();
                assert!(message.contains(&key) && message.contains(expected), "{message}");
                assert_eq!(fixture.engine.verify(&snapshot).await, result);
            });
        }
    }
}

#[test]
fn persistent_transfer_faults_stall_and_are_never_corruption() {
    let fault_sources: [fn(usize) -> Fault; 4] =
        [|_| Fault::Fail, |_| Fault::Truncate, |_| Fault::HideObject, Fault::FlipBit];
    for create_fault in fault_sources {
        run_test(0, async |fixture| {
            let (session, snapshot) = save_two_generations(&fixture).await;
            let faulty_key = fixture.store.find_keys("/1-1-2/", ".pack").remove(0);
            let (expected_key, mut read_count) = (faulty_key.clone(), 0);
            fixture.store.set_faults(move |_, key| {
                read_count += 1;
                (key == faulty_key).then(|| create_fault(read_count))
            });
            let start = fixture.runtime.now();
            let result = fixture.check_restore(&snapshot, &session.vm).await;
            let Err(RestoreError::Stalled(stall)) = result else { panic!("{result:?}") };
            assert_eq!(stall.key, expected_key);
            assert!(fixture.runtime.now() - start >= create_config().stall_timeout);
            fixture.store.clear_faults();
            fixture.check_restore(&snapshot, &session.vm).await.unwrap();
        });
    }
}

#[test]
fn four_identical_bad_reads_are_not_corruption() {
    run_test(0, async |fixture| {
        let (session, snapshot) = save_two_generations(&fixture).await;
        let engine = fixture.engine.clone();
        fixture.store.set_faults(move |_, _| {
            (engine.stats().invalid_reads < 4).then_some(Fault::FlipBit(9))
        });
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
        assert_eq!(fixture.engine.stats().invalid_reads, 4);
    });
}

#[test]
fn slow_request_is_progress_while_another_fails() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 2);
        let snapshot = fixture.save_session(&mut session, true).await;
        let [slow_key, failing_key] = fixture.store.find_keys("alice", ".pack").try_into().unwrap();
        let delay = 10 * create_config().stall_timeout;
        let (runtime, recovery) = (fixture.runtime.clone(), fixture.runtime.now() + delay);
        fixture.store.set_faults(move |_, key| match key {
            _ if key == slow_key => Some(Fault::Delay(delay)),
            _ => (key == failing_key && runtime.now() < recovery).then_some(Fault::Fail),
        });
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
    });
}

#[test]
fn empty_store_stalls_restores_and_blocks_uploads_until_it_returns() {
    run_test(0, async |fixture| {
        let (mut session, snapshot) = save_two_generations(&fixture).await;
        assert_eq!(fixture.engine.has_cluster_marker().await, Ok(true));
        let objects = std::mem::take(&mut *fixture.store.objects.lock());
        assert_eq!(fixture.engine.has_cluster_marker().await, Ok(false));
        let result = fixture.check_restore(&snapshot, &session.vm).await;
        let Err(RestoreError::Stalled(stall)) = result else { panic!("{result:?}") };
        assert!(stall.cause.contains("cluster marker is missing"), "{stall}");

        session.vm.write(Device::Memory, 0..8, 3);
        let mut upload = Box::pin(fixture.engine.upload(session.create_request(true)));
        assert!(fixture.runtime.timeout(BLOCKED_TIMEOUT, &mut upload).await.is_err());
        assert!(fixture.store.objects.lock().is_empty());
        *fixture.store.objects.lock() = objects;
        fixture.check_restore(&upload.await.unwrap(), &session.vm).await.unwrap();
    });
}

#[test]
fn store_emptied_after_the_first_upload_never_reports_a_snapshot_as_stored() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 4);
        fixture.save_session(&mut session, true).await;
        let objects = std::mem::take(&mut *fixture.store.objects.lock());
        let mut upload = Box::pin(fixture.engine.upload(session.create_request(false)));
        assert!(fixture.runtime.timeout(BLOCKED_TIMEOUT, &mut upload).await.is_err());
        *fixture.store.objects.lock() = objects;
        fixture.check_restore(&upload.await.unwrap(), &session.vm).await.unwrap();
    });
}

#[test]
fn unreadable_marker_withholds_the_corruption_verdict() {
    run_test(0, async |fixture| {
        let (session, snapshot) = save_two_generations(&fixture).await;
        Damage::FlipBit.apply(&fixture, "/1-1-2/", ".pack");
        fixture.store.set_faults(|_, key| key.ends_with("marker").then_some(Fault::Fail));
        let result = fixture.check_restore(&snapshot, &session.vm).await;
        assert!(matches!(result, Err(RestoreError::Stalled(_))), "{result:?}");
    });
}

#[test]
fn full_capture_recovers_from_a_corrupt_parent_or_template() {
    let cases = [
        ("/1-1-2/", ".manifest", Damage::FlipBit),
        ("/1-1-2/", ".pack", Damage::Zero),
        ("/1-1-1/", ".pack", Damage::Delete),
        ("/1-1-1/", ".pack", Damage::Truncate),
        ("/templates/", ".manifest", Damage::Delete),
    ];
    for (directory, extension, damage) in cases {
        run_test(0, async |fixture| {
            let (mut session, _) = save_two_generations(&fixture).await;
            let key = damage.apply(&fixture, directory, extension);
            session.vm.write(Device::Disk, 0..1, 3);
            let result = fixture.engine.upload(session.create_request(true)).await;
            let Err(UploadError::ParentCorrupt(message)) = result else { panic!("{result:?}") };
            assert!(message.contains(&key), "{message}");

            fixture.store.set_faults(|_, key| {
                let is_inherited = key.contains("/1-1-1/") || key.contains("/1-1-2/");
                assert!(!(is_inherited && key.ends_with(".pack")), "read {key}");
                None
            });
            let snapshot = fixture.save_session(&mut session, false).await;
            fixture.check_restore(&snapshot, &session.vm).await.unwrap();
            session.vm.write(Device::Disk, 1..2, 0);
            let snapshot = fixture.save_session(&mut session, true).await;
            fixture.check_restore(&snapshot, &session.vm).await.unwrap();
        });
    }
}

#[test]
fn acknowledged_objects_that_the_store_lost_are_written_again() {
    for extension in [".pack", ".manifest"] {
        run_test(0, async |fixture| {
            let mut fault = Some(Fault::LoseWrite);
            fixture.store.set_faults(move |method, key| {
                fault.take_if(|_| method == Method::Put && key.ends_with(extension))
            });
            let mut session = Session::with_packs("alice", 4);
            let snapshot = fixture.save_session(&mut session, true).await;
            fixture.check_restore(&snapshot, &session.vm).await.unwrap();
        });
    }
}

#[test]
fn later_format_version_is_incompatible_and_not_corrupt() {
    run_test(0, async |fixture| {
        let mut snapshot = fixture.save_session(&mut Session::new("alice"), true).await;
        let key = fixture.store.find_keys("alice", ".manifest").remove(0);
        let data = Bytes::from_static(b"SPMF\x06 unknown fields");
        let hash: [u8; 32] = blake3::hash(&data).into();
        let key =
            key.replace(&hex::encode(&snapshot.manifest.hash[..16]), &hex::encode(&hash[..16]));
        snapshot.manifest = ManifestDigest::new(data.len() as u64, hash);
        fixture.store.objects.lock().insert(key, data);
        let result = fixture.engine.verify(&snapshot).await;
        let Err(RestoreError::Incompatible(message)) = result else { panic!("{result:?}") };
        assert!(message.contains("format version is 6"), "{message}");
    });
}

#[test]
fn restore_reports_an_unsuitable_destination() {
    run_test(0, async |fixture| {
        let snapshot = fixture.save_session(&mut Session::with_packs("alice", 1), true).await;
        let writer = Arc::new(RecordingWriter { failure: Some(VmError::Exited), ..<_>::default() });
        let mut small_geometry = GEOMETRY;
        small_geometry.size.disk_bytes /= 2;
        for geometry in [small_geometry, Geometry { page_bytes: 128, ..GEOMETRY }] {
            let result = fixture.engine.restore(&snapshot, geometry, writer.clone()).await;
            assert!(matches!(result, Err(RestoreError::Incompatible(_))), "{result:?}");
        }
        let result = fixture.engine.restore(&snapshot, GEOMETRY, writer).await;
        assert_eq!(result, Err(RestoreError::Writer(VmError::Exited)));
        assert_eq!(fixture.engine.stats().restores_in_flight, 0);
    });
}

/// Reads back a final snapshot whose VM lacks the disk pages `missing_pages`.
async fn read_back(
    fixture: &Fixture,
    snapshot: SnapshotRef,
    missing_pages: Range<u32>,
    progress: &ReadBackProgress,
) -> Result<(), RestoreError> {
    let plan = ReadBackPlan {
        snapshot,
        is_final: true,
        interrupted_upload: None,
        includes_own_packs: false,
    };
    fixture.engine.read_back(&plan, &[Default::default(), missing_pages.collect()], progress).await
}

#[test]
fn read_back_finds_each_damage_to_an_inherited_pack_whose_pages_the_vm_holds() {
    for (directory, damage) in ["/1-1-1/", "/templates/"]
        .into_iter()
        .flat_map(|directory| Damage::ALL.map(|damage| (directory, damage)))
    {
        run_test(0, async |fixture| {
            let (_, snapshot) = save_two_generations(&fixture).await;
            read_back(&fixture, snapshot.clone(), 0..0, &Default::default()).await.unwrap();
            let key = damage.apply(&fixture, directory, ".pack");
            let result = read_back(&fixture, snapshot, 0..0, &Default::default()).await;
            let Err(RestoreError::Corrupt(object)) = result else { panic!("{result:?}") };
            assert_eq!(object.key, key);
        });
    }
}

#[test]
fn read_back_rejects_a_pack_that_stays_unreadable_while_the_store_answers() {
    let fault_sources: [fn(usize) -> Fault; 4] = [
        |_| Fault::LoseResponse,
        |_| Fault::Fail,
        |_| Fault::Truncate,
        |count| Fault::FlipBit(count * 8),
    ];
    for create_fault in fault_sources {
        run_test(0, async |fixture| {
            let (_, snapshot) = save_two_generations(&fixture).await;
            let mut read_count = 0;
            fixture.store.set_faults(move |_, key| {
                read_count += 1;
                (key.contains("/1-1-1/") && key.ends_with(".pack"))
                    .then(|| create_fault(read_count))
            });
            let result = read_back(&fixture, snapshot, 0..0, &Default::default()).await;
            assert!(matches!(result, Err(RestoreError::Corrupt(_))), "{result:?}");
        });
    }
}

#[test]
fn rewrite_ends_although_each_read_of_a_reusable_pack_is_corrupt() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 1);
        fixture.engine.upload(session.create_request(false)).await.unwrap();
        let mut read_count = 0;
        fixture.store.set_faults(move |method, key| {
            read_count += 1;
            (method == Method::Get && key.ends_with(".pack")).then_some(Fault::FlipBit(read_count))
        });
        let mut request = session.create_request(false);
        request.reuse_stored_packs = true;
        let options = UploadOptions { rewrite: Some(Rewrite::default()), ..Default::default() };
        let snapshot = fixture.engine.upload_with_options(request, options).await.unwrap();
        fixture.store.set_faults(|_, _| None);
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
    });
}

#[test]
fn read_back_finds_no_damage_in_a_store_outage_or_while_its_packs_are_throttled() {
    let outages = [(Fault::LoseResponse, "", 600), (Fault::Fail, "", 600)];
    for (fault, key_suffix, seconds) in outages.into_iter().chain([(Fault::Fail, ".pack", 100)]) {
        run_test(0, async |fixture| {
            let (_, snapshot) = save_two_generations(&fixture).await;
            let runtime = fixture.runtime.clone();
            let end_time = runtime.now() + std::time::Duration::from_secs(seconds);
            fixture.store.set_faults(move |_, key| {
                (key.ends_with(key_suffix) && runtime.now() < end_time).then_some(fault)
            });
            read_back(&fixture, snapshot, 0..0, &Default::default()).await.unwrap();
        });
    }
}

#[test]
fn pack_that_was_unreadable_long_ago_is_not_rejected_after_a_short_failure() {
    run_test(0, async |fixture| {
        let (_, snapshot) = save_two_generations(&fixture).await;
        for (seconds, is_intact) in [(600, false), (5, true)] {
            let runtime = fixture.runtime.clone();
            let end_time = runtime.now() + std::time::Duration::from_secs(seconds);
            fixture.store.set_faults(move |_, key| {
                (key.ends_with(".pack") && runtime.now() < end_time).then_some(Fault::LoseResponse)
            });
            let result = read_back(&fixture, snapshot.clone(), 0..0, &Default::default()).await;
            assert_eq!(result.is_ok(), is_intact);
            fixture.runtime.sleep_until(end_time).await;
        }
    });
}

#[test]
fn read_back_omits_its_own_packs_and_the_pages_that_are_missing_or_verified() {
    run_test(0, async |fixture| {
        let (_, snapshot) = save_two_generations(&fixture).await;
        let progress = ReadBackProgress::default();
        for allowed_directory in ["/1-1-1/", "/none/"] {
            fixture.store.set_faults(move |_, key| {
                assert!(!key.ends_with(".pack") || key.contains(allowed_directory), "read {key}");
                None
            });
            read_back(&fixture, snapshot.clone(), 8..256, &progress).await.unwrap();
        }
    });
}

#[test]
fn read_back_of_a_former_parent_neither_counts_nor_awaits_the_packs_that_were_replaced() {
    for is_collected in [false, true] {
        run_test(0, async |fixture| {
            let mut session = Session::with_packs("alice", 4);
            let snapshot = fixture.save_session(&mut session, true).await;
            session.vm.write(Device::Memory, 0..128, 2);
            let successor = fixture.save_session(&mut session, true).await;
            let (plan, progress) = (
                ReadBackPlan {
                    snapshot,
                    is_final: false,
                    interrupted_upload: None,
                    includes_own_packs: false,
                },
                Default::default(),
            );
            let (engine, missing_pages) = (&fixture.engine, Default::default());
            let read_back = engine.read_back(&plan, &missing_pages, &progress);
            let (start_time, delay) = (fixture.runtime.now(), std::time::Duration::from_secs(60));
            if is_collected {
                fixture.store.objects.lock().retain(|key, _| !key.ends_with(".pack"));
                read_back.await.unwrap();
            } else {
                fixture.store.set_faults(move |_, key| {
                    key.ends_with(".pack").then_some(Fault::Delay(delay))
                });
                futures::join!(read_back, engine.narrow_read_back(&successor, &progress))
                    .0
                    .unwrap();
            }
            assert!(fixture.runtime.now() - start_time < delay);
            assert_eq!(engine.stats().invalid_reads, 0);
        });
    }
}

#[test]
fn read_back_omits_the_packs_of_an_interrupted_final_upload() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 4);
        let interrupted_upload = fixture.save_session(&mut session, true).await.snapshot_id();
        let snapshot = fixture.save_session(&mut session, true).await;
        fixture.store.set_faults(|_, key| {
            assert!(!key.ends_with(".pack"), "read {key}");
            None
        });
        let plan = ReadBackPlan {
            snapshot,
            is_final: true,
            interrupted_upload,
            includes_own_packs: false,
        };
        fixture.engine.read_back(&plan, &Default::default(), &Default::default()).await.unwrap();
    });
}

#[test]
fn read_back_repeats_a_verified_pack_in_which_a_read_has_since_seen_a_defect() {
    run_test(0, async |fixture| {
        let (session, snapshot) = save_two_generations(&fixture).await;
        let progress = ReadBackProgress::default();
        read_back(&fixture, snapshot.clone(), 0..0, &progress).await.unwrap();
        Damage::FlipBit.apply(&fixture, "/1-1-1/", ".pack");
        fixture.check_restore(&snapshot, &session.vm).await.unwrap_err();
        let result = read_back(&fixture, snapshot, 0..0, &progress).await;
        assert!(matches!(result, Err(RestoreError::Corrupt(_))), "{result:?}");
    });
}

#[test]
fn full_capture_does_not_refer_to_a_template_that_its_parent_has_replaced() {
    run_test(0, async |fixture| {
        let mut session = fixture.create_template_session().await;
        let options = UploadOptions { rewrite: Some(Rewrite::default()), ..Default::default() };
        let rewrite = fixture.engine.upload_with_options(session.create_request(false), options);
        session.record_snapshot(rewrite.await.unwrap());
        Damage::FlipBit.apply(&fixture, "/templates/", ".pack");
        let snapshot = fixture.save_session(&mut session, false).await;
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
    });
}

#[test]
fn page_of_a_gateway_is_no_marker() {
    run_test(0, async |fixture| {
        let key = fixture.store.find_keys("", "marker").remove(0);
        fixture.store.objects.lock().insert(key, Bytes::from_static(b"<html>Sign in</html>"));
        fixture.store.set_faults(|method, _| (method == Method::List).then_some(Fault::Fail));
        assert!(fixture.engine.has_cluster_marker().await.is_err());
    });
}

#[test]
fn upload_does_not_inherit_a_pack_in_which_a_concurrent_read_finds_damage() {
    for delay_millis in [100, 500, 3000, 60_000] {
        run_test(0, async |fixture| {
            let mut session = Session::with_packs("alice", 1);
            let snapshot = fixture.save_session(&mut session, true).await;
            let key = Damage::Zero.apply(&fixture, "/1-1-1/", ".pack");
            let expected = session.vm.clone();
            session.vm.write(Device::Disk, 0..1, 2);
            let upload = async {
                fixture.runtime.sleep(std::time::Duration::from_millis(delay_millis)).await;
                fixture.engine.upload(session.create_request(true)).await
            };
            let (_, result) = futures::join!(fixture.check_restore(&snapshot, &expected), upload);
            let Err(UploadError::ParentCorrupt(message)) = result else { panic!("{result:?}") };
            assert!(message.contains(&key), "{message}");
        });
    }
}
