//! One run: a world, a cluster in it, and the hooks that observe them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use sandplane_protocol::host_stream::HostStream;
use sandplane_protocol::stream::StreamProtocol;
use sandplane_runtime_sim::{Failure, Simulation};
use sandplane_testpoint::set_observer;
use sandplane_throttle::InvalidProfile;
use tracing::subscriber::DefaultGuard;

use crate::metrics::MetricsRecorder;
use crate::testpoints::Testpoints;
use crate::timeline::Timeline;
use crate::{Cluster, ClusterConfig, Invariant, RunOptions, RunReport};

/// Owns a simulated cluster. A thread has at most one at a time.
pub struct ClusterSimulation {
    simulation: Simulation,
    cluster: Cluster,
    testpoints: Rc<Testpoints>,
    _log_guard: DefaultGuard,
}

impl ClusterSimulation {
    /// Creates the machines and starts every node. Nothing runs until [`Self::run`].
    pub fn new(
        seed: u64,
        config: ClusterConfig,
        options: &RunOptions,
    ) -> Result<Self, InvalidProfile> {
        let simulation = Simulation::new(seed);
        simulation.network().allow_reordering(HostStream::PATH);
        let timeline = Timeline::new(simulation.world(), options);
        let _log_guard = timeline.capture_logs();
        let cluster = Cluster::start(simulation.world(), config, timeline)?;
        if options.records_metrics {
            cluster.monitor().start_metrics();
        }
        let testpoints = Rc::new(Testpoints::new(
            simulation.world(),
            cluster.monitor().clone(),
            options.planted_bug.clone(),
            cluster.config().buggify_probability,
        ));
        set_observer(Some(testpoints.clone()));
        Ok(Self { simulation, cluster, testpoints, _log_guard })
    }

    /// Runs the cluster until `script` completes or an event breaks an invariant.
    pub fn run(self, script: impl AsyncFnOnce(&Cluster)) -> RunReport {
        self.run_script(script, true)
    }

    /// Runs the cluster until `script` completes, for a script that leaves the fault model.
    pub fn run_past_violations(self, script: impl AsyncFnOnce(&Cluster)) -> RunReport {
        self.run_script(script, false)
    }

    fn run_script(self, script: impl AsyncFnOnce(&Cluster), stops_at_violation: bool) -> RunReport {
        let Self { simulation, cluster, testpoints, .. } = &self;
        let monitor = cluster.monitor();
        let mut next_sample_time = Duration::ZERO;
        let after_event = || {
            if simulation.now() >= next_sample_time {
                next_sample_time = simulation.now() + MetricsRecorder::SAMPLE_INTERVAL;
                monitor.take_sample();
            }
            !(stops_at_violation && monitor.has_violation())
        };
        match simulation.run(script(cluster), after_event) {
            Ok(()) | Err(Failure::Stopped) => {}
            Err(Failure::Panic(message)) => {
                monitor.report_violation(Invariant::Process, "panic", None, message);
            }
            Err(failure) => monitor.report_violation(Invariant::Process, "stuck", None, failure),
        }
        RunReport {
            fails_only_in_detail: false,
            fault_intervals: Vec::new(),
            tail_causes: Vec::new(),
            seed: simulation.seed(),
            trace_hash: format!("{:016x}", simulation.trace_hash()),
            violations: monitor.take_violations(),
            host_count: cluster.config().host_count,
            session_count: cluster
                .read_committed_state(|state| state.list_sessions(None, None, None).count()),
            simulated_seconds: simulation.now().as_secs_f64(),
            event_count: simulation.event_count(),
            settling_seconds: monitor.get_settling_time().map(|time| time.as_secs_f64()),
            measurements: BTreeMap::new(),
            metrics: monitor.take_metrics(),
            coverage: testpoints.coverage.take(),
            timeline: monitor.timeline.take_entries(),
        }
    }
}

impl Drop for ClusterSimulation {
    fn drop(&mut self) {
        set_observer(None);
    }
}
