//! Page faults during and after a store outage.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::future::{self, join_all, select};
use sandplane_protocol::guest::Device;
use sandplane_runtime::Disk;
use sandplane_sim::ClusterConfig;
use sandplane_throttle::Latency;

use crate::damage::create_lazy_session;
use crate::script::{FIRST_HOST, create_config, run_script};

const PAGE_BYTES: u64 = 4096;
const PAGE_COUNT: u64 = 80;

/// Returns the settings of one host that loads a page with each request.
pub(crate) fn create_paging_config() -> ClusterConfig {
    let mut config = create_config();
    (config.host_count, config.timeouts.idle_timeout) = (1, Duration::from_secs(300));
    config.engine.pack_bytes = PAGE_BYTES as u32;
    config
}

#[test]
fn cached_pages_are_served_while_other_faults_wait_for_the_store() {
    let mut config = create_paging_config();
    // The blocked faults hold all buffers for reads of the store.
    (config.engine.max_requests, config.store.stall_timeout) = (8, Duration::from_secs(20));
    run_script(&config, &[], async |script| {
        let (id, _) = create_lazy_session(script, PAGE_COUNT * PAGE_BYTES).await;
        script.sleep(Duration::from_secs(30)).await;
        let disk = script.cluster.get_machine(FIRST_HOST).disk();
        let mut names = disk.list_file_names();
        names.retain(|name| name.starts_with("template@") && name.contains(".pack"));
        assert_eq!(names.len() as u64, PAGE_COUNT);
        for name in names.iter().step_by(2) {
            disk.remove(name).await.unwrap();
        }
        script.set_store_blocked(FIRST_HOST, true);
        let (guest, answer_count) = (script.client.open_guest(&id), Cell::new(0));
        let read_page = async |page| {
            script.sleep(Duration::from_millis(20 * page)).await;
            guest.read(Device::Memory, page * PAGE_BYTES, 1).await.unwrap();
            answer_count.set(answer_count.get() + 1);
        };
        let end_outage = async {
            script.sleep(Duration::from_secs(5)).await;
            assert_eq!(answer_count.get(), PAGE_COUNT / 2);
            script.set_store_blocked(FIRST_HOST, false);
        };
        future::join(join_all((0..PAGE_COUNT).map(read_page)), end_outage).await;
    });
}

#[test]
fn failed_fault_is_retried_while_the_guest_raises_others() {
    let mut config = ClusterConfig { cache_bytes: 0, ..create_paging_config() };
    config.engine.stall_timeout = Duration::from_secs(6);
    let p50 = Duration::from_millis(500);
    config.store.profile.get_latency = Latency::LogNormal { p50, p99: p50 * 2 };
    run_script(&config, &[], async |script| {
        let (id, _) = create_lazy_session(script, PAGE_COUNT * PAGE_BYTES).await;
        let guest = script.client.open_guest(&id);
        let read_page =
            async |page| guest.read(Device::Memory, page * PAGE_BYTES, 1).await.unwrap();
        let read_other_pages = async |first_page: u64| {
            script.sleep(Duration::from_secs(5)).await;
            for page in (first_page..PAGE_COUNT).step_by(4) {
                read_page(page).await;
            }
        };
        let other_steps = async {
            let end_outage = async {
                script.sleep(Duration::from_secs(10)).await;
                script.set_store_blocked(FIRST_HOST, false);
            };
            let readers = future::select_all((1..=4).map(|it| Box::pin(read_other_pages(it))));
            future::join(readers, end_outage).await;
        };
        script.set_store_blocked(FIRST_HOST, true);
        let (first_read, other_steps) = (pin!(read_page(0)), pin!(other_steps));
        assert!(matches!(select(first_read, other_steps).await, future::Either::Left(_)));
    });
}
