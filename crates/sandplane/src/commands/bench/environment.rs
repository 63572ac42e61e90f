//! Templates, store statistics and process faults of a real cluster.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail};
use async_trait::async_trait;
use futures::future::try_join_all;
use sandplane_client::Client;
use sandplane_local_cluster::{ClusterDescription, LocalCluster};
use sandplane_local_store::AdminClient;
use sandplane_protocol::Token;
use sandplane_runtime_tokio::create_runtime;
use sandplane_throttle::StoreProfile;
use sandplane_workload::file::{Action, Fault, FaultKind, FaultTarget};
use sandplane_workload::{
    Environment, EnvironmentError, GeneratedCapture, StoreUsage, TemplateImage,
};

use super::counters::{ClusterCounters, CounterSample};
use crate::arguments::S3Arguments;
use crate::commands::template::upload_template;

pub(super) struct RealEnvironment<'a> {
    pub(super) client: &'a Client,
    /// `None` with `--coordinators`.
    pub(super) description: Option<ClusterDescription>,
    pub(super) s3: &'a S3Arguments,
    /// Faults are injected only into processes that this command started.
    pub(super) own_cluster: Option<&'a LocalCluster>,
    /// Of `own_cluster`.
    pub(super) metrics_token: Option<Token>,
    /// From the start and from the end of the measurement.
    pub(super) counter_samples: [OnceLock<CounterSample>; 2],
}

/// Fails unless a cluster of local processes can perform `action`.
pub(super) fn check_local_action(action: &Action) -> anyhow::Result<()> {
    match action {
        Action::Fault(Fault { kind: FaultKind::EraseDisk, target: FaultTarget::Store, .. }) => {
            bail!("`erase_disk` of the store would lose every snapshot")
        }
        Action::Fault(Fault {
            kind: FaultKind::Kill | FaultKind::Pause | FaultKind::EraseDisk,
            ..
        }) => Ok(()),
        Action::Fault(_) => bail!(
            "`bench` injects only the faults `kill`, `pause` and `erase_disk`; `sim` injects all"
        ),
        _ => Ok(()),
    }
}

/// Boxing an `anyhow::Error` would drop its causes from the message.
fn flatten_error(error: anyhow::Error) -> EnvironmentError {
    format!("{error:#}").into()
}

impl RealEnvironment<'_> {
    fn get_own_cluster(&self) -> anyhow::Result<&LocalCluster> {
        self.own_cluster.context(
            "`fault` and `set_store` need a cluster that `bench` starts; omit --cluster and \
             --coordinators",
        )
    }

    async fn sample_counters(&self, index: usize) {
        if let (Some(cluster), Some(token)) = (self.own_cluster, &self.metrics_token) {
            let sample = CounterSample::read(&cluster.get_description(), token).await;
            self.counter_samples[index].get_or_init(|| sample);
        }
    }

    pub(super) fn get_counters(&self) -> ClusterCounters {
        match self.counter_samples.each_ref().map(OnceLock::get) {
            [Some(start), Some(end)] => end.subtract(start),
            _ => ClusterCounters::default(),
        }
    }

    fn create_store_admin(&self) -> Option<AdminClient> {
        self.description.as_ref()?.create_store_admin(create_runtime()).ok()
    }

    async fn upload_image(&self, image: &TemplateImage) -> anyhow::Result<()> {
        if self.client.list_templates().await?.iter().any(|it| it.name == image.name) {
            return Ok(());
        }
        let s3_config = match &self.description {
            Some(description) => description.read_s3_config()?,
            None => self.s3.read_config()?,
        };
        let capture = GeneratedCapture::new(create_runtime(), image.geometry, &image.extents);
        upload_template(self.client, s3_config, image.name.clone(), None, Arc::new(capture))
            .await?;
        Ok(())
    }

    async fn list_targets(&self, fault: &Fault) -> anyhow::Result<Vec<String>> {
        let description = self.get_own_cluster()?.get_description();
        let mut ids: Vec<_> = match fault.target {
            FaultTarget::Host => description.hosts.into_iter().map(|node| node.id).collect(),
            FaultTarget::Coordinator => {
                description.coordinators.into_iter().map(|node| node.id).collect()
            }
            FaultTarget::Leader => {
                let leader = self.client.get_cluster().await?.leader;
                vec![leader.context("no replica leads")?.to_string()]
            }
            FaultTarget::Store => vec![description.get_local_store()?.id.clone()],
        };
        ids.sort();
        Ok(ids
            .into_iter()
            .skip(fault.first_index as usize)
            .take(fault.count.get() as usize)
            .collect())
    }

    async fn inject_node_fault(&self, fault: &Fault, id: &str) -> anyhow::Result<()> {
        let cluster = self.get_own_cluster()?;
        match fault.kind {
            FaultKind::Pause => cluster.pause_node(id)?,
            _ => drop(cluster.kill_node(id).await?),
        }
        if fault.kind == FaultKind::EraseDisk {
            if fault.target == FaultTarget::Host {
                cluster.kill_vms(id).await?;
            }
            std::fs::remove_dir_all(cluster.get_node(id)?.data_dir)?;
        }
        let Some(duration) = fault.duration else { return Ok(()) };
        tokio::time::sleep(duration.0).await;
        match fault.kind {
            FaultKind::Pause => Ok(cluster.continue_node(id)?),
            _ => Ok(cluster.restart_node(id)?),
        }
    }
}

#[async_trait]
impl Environment for RealEnvironment<'_> {
    fn check_action(&self, action: &Action) -> Result<(), EnvironmentError> {
        if matches!(action, Action::Fault(_) | Action::SetStore(_)) {
            self.get_own_cluster()?;
        }
        if let Action::Fault(Fault { target: FaultTarget::Store, .. }) | Action::SetStore(_) =
            action
        {
            self.get_own_cluster()?.get_description().get_local_store()?;
        }
        Ok(check_local_action(action)?)
    }

    async fn add_template(&self, template: &TemplateImage) -> Result<(), EnvironmentError> {
        self.upload_image(template).await.map_err(flatten_error)
    }

    async fn begin_load(&self) {
        self.sample_counters(0).await;
    }

    async fn end_load(&self) {
        self.sample_counters(1).await;
    }

    async fn inject_fault(&self, fault: &Fault) -> Result<(), EnvironmentError> {
        let ids = self.list_targets(fault).await.map_err(flatten_error)?;
        let faults = ids.iter().map(|id| self.inject_node_fault(fault, id));
        try_join_all(faults).await.map(drop).map_err(flatten_error)
    }

    async fn set_store_profile(&self, profile: &StoreProfile) -> Result<(), EnvironmentError> {
        let description = self.get_own_cluster()?.get_description();
        description.create_store_admin(create_runtime())?.set_profile(profile).await?;
        Ok(())
    }

    async fn read_store_usage(&self) -> Option<StoreUsage> {
        let counters = self.create_store_admin()?.get_counters().await.ok()?;
        Some(StoreUsage {
            put_requests: counters.put_requests,
            get_requests: counters.get_requests,
            uploaded_bytes: counters.uploaded_bytes,
            downloaded_bytes: counters.downloaded_bytes,
        })
    }
}
