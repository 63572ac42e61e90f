//! The disk space that the cache shares with VMs.

use sandplane_runtime::Disk;

use super::{LARGE_CACHE_BYTES, run_lazy_test};

#[test]
fn claims_leave_the_reserve_of_the_disk_free() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(LARGE_CACHE_BYTES, 0).await;
        let space = host.disk.get_space().await.unwrap();
        let claimable_bytes = space.available_bytes - (space.total_bytes / 2).min(4 << 30);
        let claim = engine.claim_disk_space(claimable_bytes).await;
        assert!(claim.is_some() && engine.claim_disk_space(1).await.is_none());
        drop(claim);
        assert!(engine.claim_disk_space(claimable_bytes).await.is_some());
    });
}

#[test]
fn reclaiming_space_evicts_files_although_the_disk_reports_free_space() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(LARGE_CACHE_BYTES, 0).await;
        host.restore_fully(&engine).await;
        assert!(!host.disk.list_file_names().is_empty());
        engine.reclaim_disk_space().await;
        assert!(host.disk.list_file_names().is_empty());
    });
}
