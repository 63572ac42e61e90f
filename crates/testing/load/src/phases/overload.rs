//! Open-loop resumes at a rate that the coordinators cannot serve.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use http::{StatusCode, header};
use sandplane_lifecycle::Epoch;
use sandplane_protocol::json::{parse_json, read_body};
use sandplane_runtime::Body;

use super::{Load, MAX_RESPONSE_BYTES};
use crate::{LoadError, Measurement, Summary};

const RESUME_TIMEOUT: Duration = Duration::from_secs(30);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SUSPECT_HOSTS_METRIC: &str = r#"sandplane_hosts{state="suspect"}"#;

impl Load {
    /// Offers `resume_count` resumes without retries, and evicts each resumed session. At most one
    /// resume for each client is open; the others count as `not_sent`.
    pub(super) async fn run_overload(
        self: &Arc<Self>,
        resume_count: u64,
    ) -> Vec<(&'static str, Summary)> {
        let (runtime, duration) = (&self.runtime, self.config.duration);
        let measurements = [(); 5].map(|()| Measurement::start(runtime));
        let open_count = Arc::new(AtomicUsize::new(0));
        let offer_resume = |index| {
            let (load, open_count) = (self.clone(), open_count.clone());
            let [resumes, refusals, omissions, evictions, _] = measurements.clone();
            async move {
                let (number, started_at) =
                    (load.get_idle_numbers().start + index, load.runtime.now());
                let is_sent = open_count.fetch_add(1, Ordering::Relaxed) < load.clients.len();
                let result = if is_sent { load.resume_once(number).await } else { Ok(None) };
                open_count.fetch_sub(1, Ordering::Relaxed);
                let measurement = match result {
                    Ok(None) if is_sent => refusals,
                    Ok(None) => omissions,
                    _ => resumes,
                };
                if let Some(Some(epoch)) = measurement.record(started_at, result) {
                    evictions.measure(load.start_eviction(number, epoch)).await;
                }
                Ok::<_, String>(())
            }
        };
        let offers =
            Measurement::start(runtime).run_open_loop(resume_count, duration, offer_resume);
        let [.., lease_checks] = &measurements;
        let check_leases = async {
            while lease_checks.get_elapsed_time() < duration {
                runtime.sleep(LEASE_CHECK_INTERVAL).await;
                lease_checks.measure(self.check_leases()).await;
            }
        };
        futures::join!(offers, check_leases);
        let names = ["resume", "refused", "not_sent", "evict", "lease_check"];
        names.into_iter().zip(measurements.iter().map(Measurement::summarize)).collect()
    }

    /// Sends one resume to one coordinator. Returns `None` if that answers 429.
    async fn resume_once(&self, number: u64) -> Result<Option<Epoch>, String> {
        let (id, config) = (self.get_session_id(number), &self.config.client);
        let url = &config.coordinator_urls[number as usize % config.coordinator_urls.len()];
        let request = http::Request::post(format!("{url}/v1/sessions/{id}/resume"))
            .header(header::AUTHORIZATION, self.tenants.find_owner(number).1.to_header_value())
            .header(header::CONTENT_TYPE, "application/json")
            .body(Body::from("{}"));
        let exchange = async {
            let response = self.runtime.send(request?).await?;
            let status = response.status();
            let body = read_body(response.into_body(), MAX_RESPONSE_BYTES).await?;
            match status {
                StatusCode::OK => Ok(Some(self.check_resume(number, &parse_json(&body)?, None)?)),
                StatusCode::TOO_MANY_REQUESTS => Ok(None),
                _ => Err(format!("status {status}: {}", String::from_utf8_lossy(&body)).into()),
            }
        };
        let result = self.runtime.timeout(RESUME_TIMEOUT, exchange).await;
        let result: Result<_, Box<dyn std::error::Error + Send + Sync>> =
            result.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.map_err(|error| error.to_string())
    }

    /// Fails if a host is suspect, which one becomes after `suspect_timeout` without a grant.
    async fn check_leases(&self) -> Result<(), String> {
        match self.read_metric(SUSPECT_HOSTS_METRIC).await.into_iter().sum::<Option<u64>>() {
            None => Err(LoadError::NoMetric(SUSPECT_HOSTS_METRIC).to_string()),
            Some(0) => Ok(()),
            Some(host_count) => Err(format!("{host_count} hosts are suspect")),
        }
    }
}
