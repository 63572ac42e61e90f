//! Early evictions for the requests that find no host.

use std::time::Duration;

use sandplane_client::ClientConfig;
use sandplane_lifecycle::{PriorityClass, SessionId, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::CreateSession;
use sandplane_sim::ClusterConfig;

use crate::script::{Script, create_config, run_script};

const PRESSURE_IDLE_TIME: Duration = Duration::from_secs(5);

pub(crate) fn create_tight_config(host_count: usize, max_vms: u32) -> ClusterConfig {
    let mut config = ClusterConfig { host_count, ..create_config() };
    config.capacity.max_vms = max_vms;
    config.pressure_idle_time = PRESSURE_IDLE_TIME;
    config.timeouts.idle_timeout = Duration::from_secs(600);
    config
}

impl Script {
    fn build_other_request(&self, id: &str) -> CreateSession {
        CreateSession { id: id.parse().unwrap(), ..self.build_create_request() }
    }

    pub(crate) async fn create_other_session(&self, id: &str) {
        self.client.create_session(&self.build_other_request(id)).await.unwrap();
    }

    fn list_active_sessions(&self, ids: &[&str]) -> Vec<String> {
        let is_active = |id: &SessionId| {
            self.cluster.read_committed_state(|state| state.get_session(id).unwrap().state())
                == SessionState::Active
        };
        ids.iter().filter(|id| is_active(&id.parse().unwrap())).map(ToString::to_string).collect()
    }
}

#[test]
fn request_without_a_host_waits_for_the_eviction_of_the_least_recently_used_vm() {
    run_script(&create_tight_config(2, 2), &["EvictEarly"], async |script| {
        for id in ["a", "b", "c"] {
            script.sleep(Duration::from_secs(1)).await;
            script.create_other_session(id).await;
        }
        script.write_page(1).await;
        script.sleep(PRESSURE_IDLE_TIME * 2).await;
        let start = script.cluster.world().now();
        script.create_other_session("d").await;
        assert!(script.cluster.world().now() - start < Duration::from_secs(2));
        script.sleep(Duration::from_secs(1)).await;
        assert_eq!(script.list_active_sessions(&["a", "b", "c", "d", "s"]), ["b", "c", "d", "s"]);

        for id in ["e", "f", "g"] {
            script.create_other_session(id).await;
        }
        script.wait_for_state(SessionState::Idle).await;
        script.sleep(PRESSURE_IDLE_TIME).await;
        script.resume_session(None).await;
        script.check_contents(2).await;
    });
}

#[test]
fn batch_session_is_evicted_before_an_interactive_one_that_was_used_earlier() {
    run_script(&create_tight_config(1, 2), &["EvictEarly"], async |script| {
        script.sleep(Duration::from_secs(2)).await;
        let priority = Some(PriorityClass::Batch);
        let request = CreateSession { priority, ..script.build_other_request("batch") };
        script.client.create_session(&request).await.unwrap();
        script.sleep(PRESSURE_IDLE_TIME * 2).await;
        script.create_other_session("a").await;
        assert_eq!(script.list_active_sessions(&["a", "batch", "s"]), ["a", "s"]);
    });
}

#[test]
fn request_does_not_wait_for_an_overdue_eviction() {
    run_script(&create_tight_config(2, 1), &["EvictEarly"], async |script| {
        script.sleep(Duration::from_secs(1)).await;
        script.create_other_session("a").await;
        script.save_checkpoint().await;
        script.sleep(PRESSURE_IDLE_TIME * 2).await;
        let vm = script.cluster.get_vms(1).get_vms().remove(0);
        vm.set_captures_refused(true);
        script.start_eviction().await;
        let start = script.cluster.world().now();
        script.create_other_session("b").await;
        assert!(script.cluster.world().now() - start < Duration::from_secs(12));
        assert_eq!(script.get_session().await.state, SessionState::Evicting);
        vm.set_captures_refused(false);
    });
}

#[test]
fn vm_in_use_is_not_evicted_early() {
    run_script(&create_tight_config(1, 1), &["refused"], async |script| {
        let timeout = PRESSURE_IDLE_TIME * 4;
        let config = ClientConfig { timeout, ..script.cluster.create_client_config() };
        let client =
            sandplane_client::Client::new(script.cluster.client_runtime(), config).unwrap();
        let (epoch, request) = (script.get_session().await.epoch, script.build_other_request("a"));
        let use_session = async {
            for _ in 0..timeout.as_secs() + 5 {
                script.write_page(1).await;
                script.sleep(Duration::from_secs(1)).await;
            }
        };
        let (result, ()) = futures::join!(client.create_session(&request), use_session);
        assert_eq!(result.unwrap_err().code(), Some(ErrorCode::NoCapacity));
        script.record_step("refused");
        let session = script.get_session().await;
        assert_eq!((session.state, session.epoch), (SessionState::Active, epoch));
    });
}

#[test]
fn large_request_evicts_on_one_host_and_an_oversized_one_on_none() {
    let mut config = create_tight_config(2, 8);
    config.capacity.memory_bytes = 2 * 8 * 4096;
    run_script(&config, &["EvictEarly", "EvictEarly"], async |script| {
        let ids = ["a", "b", "c", "s"];
        for id in &ids[..3] {
            script.create_other_session(id).await;
        }
        script.sleep(PRESSURE_IDLE_TIME * 2).await;
        let mut request = script.build_other_request("large");
        request.memory_bytes = Some(config.capacity.memory_bytes * 2);
        let error = script.client.create_session(&request).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::NoCapacity));
        assert_eq!(script.list_active_sessions(&ids), ids);

        request.memory_bytes = Some(config.capacity.memory_bytes);
        script.client.create_session(&request).await.unwrap();
        assert_eq!(script.list_active_sessions(&ids).len(), 2);
    });
}

#[test]
fn pressure_leaves_a_reserve_for_later_requests() {
    run_script(&create_tight_config(2, 50), &["EvictEarly"], async |script| {
        for number in 1..100 {
            script.create_other_session(&format!("a{number}")).await;
        }
        script.sleep(PRESSURE_IDLE_TIME * 2).await;
        let count_vms =
            || (1..=2).map(|host| script.cluster.get_vms(host).get_vms().len()).sum::<usize>();
        assert_eq!(count_vms(), 100);
        for id in ["b", "c"] {
            script.create_other_session(id).await;
            script.sleep(Duration::from_secs(3)).await;
            assert!((97..100).contains(&count_vms()), "{}", count_vms());
        }
    });
}
