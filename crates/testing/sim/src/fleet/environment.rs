//! The simulated cluster as the environment of a workload.

use std::time::Duration;

use async_trait::async_trait;
use futures::channel::oneshot;
use parking_lot::Mutex;
use sandplane_lifecycle::SessionId;
use sandplane_throttle::StoreProfile;
use sandplane_workload::file::{Action, Fault};
use sandplane_workload::{Environment, EnvironmentError, Population, StoreUsage, TemplateImage};
use tokio::sync::Notify;

use super::Scenario;
use super::faults::check_action;
use super::preload::Preloader;
use super::scale::Scale;
use super::settling::wait_until_settled;
use crate::Cluster;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct SimulatedEnvironment<'a> {
    scenario: &'a Scenario,
    cluster: &'a Cluster,
    templates: Mutex<Vec<TemplateImage>>,
    /// Signals the end of the warm-up.
    start_sender: Mutex<Option<oneshot::Sender<()>>>,
    audit_release: Notify,
}

impl<'a> SimulatedEnvironment<'a> {
    pub(super) fn new(
        scenario: &'a Scenario,
        cluster: &'a Cluster,
        start_sender: oneshot::Sender<()>,
    ) -> Self {
        if !scenario.workload.classes.is_empty() {
            // They start again once their state is preloaded.
            cluster.list_servers().for_each(|node| cluster.kill_node(node));
        }
        Self {
            scenario,
            cluster,
            templates: Mutex::default(),
            start_sender: Mutex::new(Some(start_sender)),
            audit_release: Notify::new(),
        }
    }

    /// Lets the audit begin, once the scenario's own load and the settling have ended.
    pub(super) fn release_audit(&self) {
        self.audit_release.notify_one();
    }

    async fn wait_until_ready(&self) {
        self.cluster.wait_until_ready(self.cluster.world().now() + STARTUP_TIMEOUT).await;
    }
}

#[async_trait]
impl Environment for SimulatedEnvironment<'_> {
    fn check_action(&self, action: &Action) -> Result<(), EnvironmentError> {
        Ok(check_action(action)?)
    }

    async fn add_template(&self, template: &TemplateImage) -> Result<(), EnvironmentError> {
        self.templates.lock().push(template.clone());
        Ok(())
    }

    async fn preload_sessions(&self, population: &Population) -> Result<bool, EnvironmentError> {
        let cluster = self.cluster;
        let scale = Scale::new(self.scenario);
        let mut preloader = Preloader::new(cluster, scale)?;
        let used_indexes = population.list_used_indexes()?;
        self.templates.lock().iter().try_for_each(|template| preloader.add_template(template))?;
        for index in 0..population.session_count() {
            let class = self.scenario.workload.find_class(index).ok_or("a session has no class")?;
            // Unless its pages are coarse, a session has hundreds of objects.
            let has_data = scale.is_coarse() || used_indexes.contains(&index);
            preloader.add_session(population, index, &class.name, has_data)?;
        }
        preloader.write_disks(cluster).await?;
        scale.charge_warm_up(cluster);
        cluster.list_servers().for_each(|node| cluster.start_node(node));
        self.wait_until_ready().await;
        Ok(true)
    }

    /// Until now bulk transfers and the disks took no time, which keeps the warm-up on schedule.
    async fn begin_load(&self) {
        self.wait_until_ready().await;
        let scale = Scale::new(self.scenario);
        scale.charge_store(self.cluster, &self.scenario.workload.store);
        scale.charge_pages(self.cluster);
        self.cluster.monitor().start_metrics();
        self.start_sender.lock().take().map(|sender| sender.send(()));
    }

    async fn end_load(&self) {
        self.audit_release.notified().await;
    }

    async fn wait_until_settled(&self, session: &SessionId) {
        wait_until_settled(self.scenario, self.cluster, |id| id == session).await;
    }

    fn checks_all_sessions(&self) -> bool {
        true
    }

    /// `inject_scenario_faults` applies the timeline's faults, because they can overlap.
    async fn inject_fault(&self, fault: &Fault) -> Result<(), EnvironmentError> {
        self.cluster.world().sleep(fault.duration.unwrap_or_default().0).await;
        Ok(())
    }

    async fn set_store_profile(&self, profile: &StoreProfile) -> Result<(), EnvironmentError> {
        Scale::new(self.scenario).charge_store(self.cluster, profile);
        Ok(())
    }

    /// One simulated request stands for many, so the store does not count them.
    async fn read_store_usage(&self) -> Option<StoreUsage> {
        None
    }
}
