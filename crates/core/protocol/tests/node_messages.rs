//! Seeded fuzzing of the decoders of messages between hosts and coordinators.

use std::time::Duration;

use sandplane_fuzzing::fuzz_decoder;
use sandplane_lifecycle::*;
use sandplane_protocol::host_stream::*;
use sandplane_protocol::node::*;
use sandplane_protocol::rpc::{decode_message, encode_message};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn fuzz_message<T: Serialize + DeserializeOwned>(sample: T) {
    fuzz_decoder(&encode_message(&sample), 5000, |bytes| decode_message::<T>(bytes).is_ok());
}

#[test]
fn mutated_messages_are_decoded_in_bounded_memory() -> Result<(), InvalidName> {
    let (cluster, host, session): (ClusterId, HostId, SessionId) =
        ("blue".parse()?, "a".parse()?, "s".parse()?);
    let (incarnation, vm, epoch, index) = (Incarnation(1), VmId(2), Epoch(3), LogIndex(4));
    let origin = SnapshotOrigin::Template { name: "base".parse()?, upload_id: 5, platform: None };
    let snapshot = SnapshotRef { origin, manifest: ManifestDigest::new(6, [7; 32]) };
    let assignment = Assignment {
        peer: None,
        migration: None,
        migration_grant: None,
        is_departure_requested: false,
        is_verification_required: false,
        deletes_on_timeout: false,
        early_idle_time: None,
        session: session.clone(),
        vm,
        epoch,
        incarnation,
        intent: Intent::Restore,
        size: VmSize::DEFAULT,
        saved: None,
        template: Some(snapshot),
        platform: None,
        first_epoch: Epoch(1),
        metadata: std::collections::BTreeMap::from([("a".to_owned(), "b".to_owned())]).into(),
        idle_timeout: None,
        network: Default::default(),
        idle_timeout_version: Default::default(),
        is_drain: false,
        deferred_drain_epoch: None,
        awaits_drain_readiness: false,
        is_rewrite_required: false,
        max_unsaved_age: None,
        absent_in: None,
        vm_reboot_count: 0,
        required_index: Default::default(),
        rollback_hint: None,
        rollback_count: 0,
        is_save_unarchived: false,
        suspended_eviction: None,
        pending_checkpoint: Some(index),
        resume_index: index,
    };
    let assignments = vec![assignment.into(); 2];
    let archived = ArchivePosition { timeline: StoreId::FIRST, sequence: 1, index };
    let log = LogStatus {
        timeline: Some(archived.timeline),
        archived: Some(archived),
        commit_index: index,
    };
    let update = AssignmentUpdate {
        since_index: index,
        index,
        assignments,
        log,
        rules_number: 6,
        revoked_key_ids: vec![u64::MAX],
    };
    let event = VmEvent::RestoreFailed(RestoreFailure {
        kind: RestoreFailureKind::DamagedRead,
        message: "x".into(),
    });
    let reports = vec![VmReport { session: session.clone(), vm, epoch, event }; 2];
    let identity = HostIdentity { cluster: cluster.clone(), host: host.clone(), incarnation };
    let (timeouts, silence) = (Timeouts::default(), Duration::MAX);
    let capacity = Capacity { max_vms: 0, memory_bytes: u64::MAX, disk_bytes: 1 };
    let url = "http://a".to_owned();

    fuzz_message(Register {
        supported_rules: 5,
        zone: "zone-1".parse().ok(),
        host,
        previous_incarnation: incarnation,
        start_nonce: 8,
        url,
        capacity,
        platform: None,
        coordinator_count: 1,
        log_position: None,
        listed_vms: Vec::new(),
        is_disk_full: false,
    });
    let (sender, id, applied_index) = (identity.clone(), RequestId(9), index);
    fuzz_message(HostMessage::Open { sender, stream_number: 10, applied_index });
    for request in [HostRequest::Heartbeat { silence }, HostRequest::Report(reports, None)] {
        fuzz_message(HostMessage::Request { id, applied_index, request });
    }
    fuzz_message(HostMessage::Serving(vec![(session.clone(), epoch); 2]));
    let reply = HeartbeatReply {
        is_draining: false,
        is_granted: true,
        timeouts,
        update: update.clone(),
        store_id: Some(sandplane_lifecycle::StoreId::FIRST),
        is_store_trusted: true,
    };
    fuzz_message(ReplicaMessage::Reply(id, Ok(HostReply::Heartbeat(reply))));
    fuzz_message(ReplicaMessage::Assignments(update.clone()));
    fuzz_message(RegisterReply::Registered { identity, timeouts, update: update.into() });
    fuzz_message(vec![VmKey { cluster, session, vm }]);
    Ok(())
}
