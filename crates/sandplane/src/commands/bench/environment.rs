//! Templates, store statistics and process faults of a real cluster.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail};
use async_trait::async_trait;
use futures::future::try_join_all;
use sandplane_client::{Client, ClientConfig};
use sandplane_local_cluster::{ClusterDescription, LocalCluster};
use sandplane_local_store::AdminClient;
use sandplane_protocol::Token;
use sandplane_runtime_tokio::create_runtime;
use sandplane_throttle::StoreProfile;
use sandplane_workload::file::{Action, Fault, FaultKind, FaultTarget};
use sandplane_workload::{
    Environment, EnvironmentError, GeneratedCapture, StoreUsage, TemplateImage,
};

use super::BenchArguments;
use super::counters::{CounterSample, CounterSources, Counters};
use super::images::build_template_with;
use super::machine::choose_temporary_directory;
use crate::commands::template::upload_template;
use crate::output::print_diagnostic;

pub(super) struct RealEnvironment<'a> {
    pub(super) arguments: &'a BenchArguments,
    pub(super) client: &'a Client,
    pub(super) client_config: ClientConfig,
    /// `None` with `--coordinators`.
    pub(super) description: Option<ClusterDescription>,
    /// Faults are injected only into processes that this command started.
    pub(super) own_cluster: Option<&'a LocalCluster>,
    /// `None` unless the store is a `sandplane store` whose admin token is known.
    pub(super) store_admin: Option<AdminClient>,
    /// The workload's profile, if this command may change the store.
    pub(super) store_profile: Option<&'a StoreProfile>,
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
            "`fault` needs a cluster that `bench` starts; omit --cluster and --coordinators",
        )
    }

    fn get_controlled_store(&self) -> anyhow::Result<&AdminClient> {
        self.store_profile.and(self.store_admin.as_ref()).context(
            "`set_store` needs the local store of a cluster that `bench` starts, or \
             --store-admin-token-file",
        )
    }

    /// Gives the store the workload's profile without its total bandwidths, for the setup and the
    /// audit.
    pub(super) async fn lift_store_bandwidth(&self) -> anyhow::Result<()> {
        let Some((admin, profile)) = self.store_admin.as_ref().zip(self.store_profile) else {
            return Ok(());
        };
        let profile =
            StoreProfile { upload_bandwidth: None, download_bandwidth: None, ..profile.clone() };
        admin.set_profile(&profile).await.context("cannot set the store's profile")
    }

    async fn read_counters(&self) -> Option<CounterSample> {
        let sources = CounterSources {
            runtime: &self.arguments.connection.create_runtime(&self.client_config).ok()?,
            local_cluster: self.own_cluster.map(LocalCluster::get_description),
            host_urls: &self.arguments.host_urls,
            metrics_token: self.metrics_token.as_ref(),
        };
        Some(CounterSample::read(sources).await)
    }

    /// Keeps the first sample of the start (`index` 0) or the end (1) of the measurement.
    pub(super) async fn sample_counters(&self, index: usize) {
        if self.counter_samples[index].get().is_none()
            && let Some(sample) = self.read_counters().await
        {
            self.counter_samples[index].get_or_init(|| sample);
        }
    }

    pub(super) fn get_counters(&self) -> Counters {
        match self.counter_samples.each_ref().map(OnceLock::get) {
            [Some(start), Some(end)] => end.subtract(start),
            _ => Counters::default(),
        }
    }

    async fn upload_image(&self, image: &TemplateImage) -> anyhow::Result<()> {
        if self.client.list_templates().await?.iter().any(|it| it.name == image.name) {
            return Ok(());
        }
        let s3_config = match &self.description {
            Some(description) => description.read_s3_config()?,
            None => self.arguments.s3.read_config()?,
        };
        if let Some(program) = self.arguments.program.clone() {
            let (image, cluster) = (image.clone(), self.client_config.clone());
            let directory = choose_temporary_directory();
            let build =
                move || build_template_with(&program, &image, &directory, &cluster, &s3_config);
            return tokio::task::spawn_blocking(build).await?;
        }
        let capture = GeneratedCapture::new(create_runtime(), image.geometry, &image.extents);
        upload_template(
            self.client,
            s3_config,
            image.name.clone().into(),
            None,
            Arc::new(capture),
            image.working_set.clone(),
        )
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
        match action {
            Action::Fault(Fault { target: FaultTarget::Store, .. }) => {
                self.get_own_cluster()?.get_description().get_local_store()?;
            }
            Action::Fault(_) => _ = self.get_own_cluster()?,
            Action::SetStore(_) => _ = self.get_controlled_store()?,
            _ => {}
        }
        Ok(check_local_action(action)?)
    }

    async fn add_template(&self, template: &TemplateImage) -> Result<(), EnvironmentError> {
        self.upload_image(template).await.map_err(flatten_error)
    }

    async fn complete_setup(&self) -> Result<(), EnvironmentError> {
        match self.store_admin.as_ref().zip(self.store_profile) {
            Some((admin, profile)) => Ok(admin.set_profile(profile).await?),
            None => Ok(()),
        }
    }

    async fn begin_load(&self) {
        self.sample_counters(0).await;
        print_diagnostic("The setup is complete; the load and the timeline start.");
    }

    async fn end_load(&self) {
        self.sample_counters(1).await;
        // A failure only makes the audit slower.
        self.lift_store_bandwidth().await.ok();
    }

    async fn inject_fault(&self, fault: &Fault) -> Result<(), EnvironmentError> {
        let ids = self.list_targets(fault).await.map_err(flatten_error)?;
        let faults = ids.iter().map(|id| self.inject_node_fault(fault, id));
        try_join_all(faults).await.map(drop).map_err(flatten_error)
    }

    async fn set_store_profile(&self, profile: &StoreProfile) -> Result<(), EnvironmentError> {
        Ok(self.get_controlled_store()?.set_profile(profile).await?)
    }

    async fn read_store_usage(&self) -> Option<StoreUsage> {
        let counters = self.store_admin.as_ref()?.get_counters().await.ok()?;
        Some(StoreUsage {
            put_requests: counters.put_requests,
            get_requests: counters.get_requests,
            uploaded_bytes: counters.uploaded_bytes,
            downloaded_bytes: counters.downloaded_bytes,
        })
    }
}
