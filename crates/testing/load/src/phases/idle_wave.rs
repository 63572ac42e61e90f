//! A wave of idle timeouts, which the hosts report on their streams.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::RngExt;
use sandplane_lifecycle::SessionState;
use sandplane_runtime::Instant;

use super::Load;
use crate::{LoadError, Measurement, Summary};

/// One in this many evictions is followed to its end, by reads at [`POLL_INTERVAL`].
const EVICTIONS_PER_SAMPLE: u64 = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const EVICTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The number of a session, and the time at which its idle timeout ends.
pub(super) type Deadline = (u64, Instant);

impl Load {
    /// Gives the first `count` sessions idle timeouts that end during `spread`, after a third of the
    /// measurement that begins in `preparation_time`. Returns a sample of them at that beginning.
    pub(super) async fn schedule_idle_timeouts(
        self: &Arc<Self>,
        count: u64,
        spread: Duration,
        preparation_time: Duration,
    ) -> Result<Vec<Deadline>, LoadError> {
        let measurement_start = self.runtime.now() + preparation_time;
        let wave_start = measurement_start + self.config.duration / 3;
        let results = self.run_clients(|load, index| async move {
            let mut samples = Vec::new();
            for number in load.select_numbers(0..count, index) {
                let (client, id) = (load.get_client(number), load.get_session_id(number));
                let generation = client.get_session(&id).await?.idle_timeout_generation;
                if load.runtime.now() > measurement_start {
                    return Err(LoadError::PreparationTimeout(preparation_time));
                }
                // A timeout is whole seconds. With deadlines in the order of the requests, the wave
                // would come in bursts of several times its rate.
                let deadline = wave_start + spread.mul_f64(load.runtime.create_rng().random());
                let seconds = (deadline - load.runtime.now()).as_secs_f64().round().max(1.0) as u64;
                client.replace_idle_timeout(&id, generation, Some(seconds)).await?;
                if number % EVICTIONS_PER_SAMPLE == 0 {
                    samples.push((number, load.runtime.now() + Duration::from_secs(seconds)));
                }
            }
            Ok(samples)
        });
        let samples = results.await.into_iter().collect::<Result<Vec<_>, _>>()?;
        self.runtime.sleep_until(measurement_start).await;
        Ok(samples.concat())
    }

    /// Measures the time from each of `deadlines` until its session is idle.
    pub(super) async fn follow_idle_timeouts(
        self: &Arc<Self>,
        deadlines: Vec<Deadline>,
    ) -> Summary {
        let measurement = Measurement::start(&self.runtime);
        let spawn_task = |(number, deadline)| {
            let (load, measurement) = (self.clone(), measurement.clone());
            self.runtime.spawn(async move {
                load.runtime.sleep_until(deadline).await;
                measurement.record(deadline, load.wait_until_idle(number).await);
            })
        };
        join_all(deadlines.into_iter().map(spawn_task)).await;
        measurement.summarize()
    }

    async fn wait_until_idle(&self, number: u64) -> Result<(), LoadError> {
        let (id, started_at) = (self.get_session_id(number), self.runtime.now());
        while self.runtime.now() - started_at < EVICTION_TIMEOUT {
            self.runtime.sleep(POLL_INTERVAL).await;
            if self.get_client(number).get_session(&id).await?.state == SessionState::Idle {
                return Ok(());
            }
        }
        Err(LoadError::WrongAnswer(id))
    }
}
