//! Disk errors and damaged files.

use rand::RngExt;
use sandplane_consensus::{ReplicaError, StartError, Tuning};
use sandplane_runtime_sim::{DiskImage, MachineConfig};

use crate::cluster::{Cluster, SECOND, create_small_tuning};

/// Returns a stopped single-member cluster with a snapshot and several log segments.
fn create_stopped_cluster(command_count: usize) -> (Cluster, DiskImage) {
    let tuning = Tuning { segment_bytes: 250, ..create_small_tuning() };
    let mut cluster = Cluster::new(1, 1, &tuning, &MachineConfig::default());
    cluster.start(0);
    cluster.append(0, command_count);
    cluster.simulation.run_for(SECOND);
    cluster.kill(0);
    let image = cluster.machines[0].disk().take_image();
    assert!((4..10).contains(&image.files.len()), "{:?}", image.files.keys());
    (cluster, image)
}

#[test]
fn a_disk_error_stops_the_replica_before_it_acknowledges() {
    let (mut cluster, _) = create_stopped_cluster(69);
    cluster.start(0);
    cluster.wait_until_ready();
    cluster.machines[0].disk().set_full(true);
    let result = cluster.simulation.block_on(cluster.get_member(0).append());
    let failure = cluster.simulation.block_on(cluster.get_replica(0).wait_for_failure());
    assert!(failure.to_string().contains("cannot write the Raft log"), "{failure}");
    assert_eq!(result, Err(failure));
    cluster.machines[0].disk().set_full(false);
    let result = cluster.simulation.block_on(cluster.get_member(0).append());
    assert!(matches!(result, Err(ReplicaError::Stopped(_))));
    cluster.simulation.block_on(cluster.get_replica(0).shut_down());
    cluster.start(0);
    cluster.check_convergence();
}

#[test]
pub(crate) fn a_restart_after_a_failed_sync_builds_on_no_lost_frame() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 1, &Tuning::default(), &MachineConfig::default());
        let disk = cluster.machines[0].disk();
        cluster.start(0);
        cluster.append(0, 3);
        disk.set_syncs_failing(true);
        disk.set_truncations_failing(true);
        assert!(cluster.simulation.block_on(cluster.get_member(0).append()).is_err());
        cluster.kill(0);
        disk.set_syncs_failing(false);
        disk.set_truncations_failing(false);
        cluster.start(0);
        cluster.append(0, 3);
        cluster.lose_power(0);
        if let Err(error) = cluster.try_start(0) {
            panic!("violation: seed {seed} lost acknowledged commands: {error}");
        }
        cluster.check_convergence();
    }
}

#[test]
fn a_failed_sync_leaves_no_part_of_its_frame() {
    let mut cluster = Cluster::new(1, 1, &Tuning::default(), &MachineConfig::default());
    let disk = cluster.machines[0].disk();
    cluster.start(0);
    cluster.append(0, 3);
    let files = disk.take_image().files;
    disk.set_syncs_failing(true);
    assert!(cluster.simulation.block_on(cluster.get_member(0).append()).is_err());
    assert!(disk.take_image().files == files);
}

#[test]
fn the_limit_on_open_files_only_postpones_new_segments_and_snapshots() {
    let (mut cluster, _) = create_stopped_cluster(69);
    cluster.start(0);
    cluster.wait_until_ready();
    let disk = cluster.machines[0].disk();
    disk.set_at_file_limit(true);
    let old_snapshot = disk.take_image().files["snapshot"].clone();
    cluster.append(0, 100);
    disk.set_at_file_limit(false);
    cluster.simulation.run_for(SECOND);
    assert_ne!(disk.take_image().files["snapshot"], old_snapshot);
    cluster.lose_power(0);
    cluster.start(0);
    cluster.check_convergence();
}

#[test]
fn a_missing_file_other_than_the_newest_segment_is_refused() {
    let (mut cluster, image) = create_stopped_cluster(69);
    let newest_segment = image.files.keys().rfind(|name| name.starts_with("log-"));
    // The oldest segment can hold only entries that the snapshot covers.
    for name in image.files.keys().skip(1).filter(|&name| Some(name) != newest_segment) {
        let mut damaged = image.clone();
        damaged.files.remove(name);
        cluster.machines[0].disk().restore_image(damaged);
        assert!(matches!(cluster.try_start(0), Err(StartError::Corrupt { .. })), "{name}");
    }
}

/// Returns the offset of the last frame in the newest segment.
fn flip_each_byte(command_count: usize) -> usize {
    let (mut cluster, image) = create_stopped_cluster(command_count);
    let newest_segment = image.files.keys().rfind(|name| name.starts_with("log-")).unwrap();
    let mut rng = cluster.simulation.create_rng("bits");
    let mut accepted_offsets = Vec::new();
    for (name, bytes) in &image.files {
        for offset in 0..bytes.len() {
            let mut damaged = image.clone();
            damaged.files.get_mut(name).unwrap()[offset] ^= 1 << rng.random_range(0..8);
            cluster.kill(0);
            cluster.machines[0].disk().restore_image(damaged);
            match cluster.try_start(0) {
                Err(StartError::Corrupt { file, .. }) => assert_eq!(&file, name),
                result => {
                    assert!(result.is_ok() && name == newest_segment, "{name} at {offset}");
                    accepted_offsets.push(offset);
                }
            }
        }
    }
    let bytes = &image.files[newest_segment];
    let get_next_frame = |&offset: &usize| {
        let payload_length = u64::from_le_bytes(*bytes[offset..].first_chunk().unwrap());
        Some(offset + 16 + payload_length as usize).filter(|&next| next < bytes.len())
    };
    let last_frame = std::iter::successors(Some(0), get_next_frame).last().unwrap();
    assert_eq!(accepted_offsets, Vec::from_iter(last_frame..bytes.len()));
    last_frame
}

#[test]
fn a_flipped_bit_is_refused_unless_it_is_in_the_last_frame() {
    // The last frame is the first of its segment in one case, and follows others in the other.
    assert_eq!(flip_each_byte(69), 0);
    assert_ne!(flip_each_byte(72), 0);
}

#[test]
fn a_power_loss_at_any_time_leaves_a_readable_disk() {
    let mut cluster = Cluster::new(2, 1, &create_small_tuning(), &MachineConfig::default());
    let mut rng = cluster.simulation.create_rng("power");
    for _ in 0..300 {
        cluster.start(0);
        for _ in 0..2 {
            let member = cluster.get_member(0).clone();
            let runtime = member.process.runtime();
            runtime.spawn_detached(async move { while member.append().await.is_ok() {} });
        }
        cluster.simulation.run_for(SECOND.mul_f64(rng.random_range(0.0..0.04)));
        cluster.lose_power(0);
    }
    cluster.start(0);
    cluster.check_convergence();
    assert!(cluster.history.lock().acknowledged_count > 300);
}

#[test]
fn a_start_removes_the_partial_snapshot_of_a_crash() {
    let (mut cluster, mut image) = create_stopped_cluster(69);
    image.files.insert("snapshot.tmp".to_owned(), vec![1; 1000]);
    let disk = cluster.machines[0].disk();
    disk.restore_image(image);
    // The file can be what has filled the disk, so its removal must precede the first write.
    disk.set_full(true);
    assert!(cluster.try_start(0).is_err());
    assert!(!disk.take_image().files.contains_key("snapshot.tmp"));
    disk.set_full(false);
    cluster.start(0);
    cluster.check_convergence();
}
