//! Giving consent to rollbacks in advance, and ending the wait for a lost zone.

use sandplane_lifecycle::{RollbackPolicy, SessionId, Zone};
use sandplane_protocol::api::{Host, HostList, Session};
use sandplane_protocol::rollback::{ConfirmZoneLost, SetRollbackPolicy};

use crate::failover::Latency;
use crate::{Client, ClientError};

impl Client {
    /// Sets whether a resume of session `id` accepts the loss of its VM without `allow_rollback`.
    pub async fn set_rollback_policy(
        &self,
        id: &SessionId,
        policy: RollbackPolicy,
    ) -> Result<Session, ClientError> {
        let update = move |session: Session| async move {
            let request =
                SetRollbackPolicy { policy, generation: Some(session.rollback_policy_generation) };
            self.post_json(
                format!("/v1/sessions/{id}/rollback-policy"),
                &request,
                Latency::Consensus,
            )
            .await
        };
        self.update_setting(id, update).await
    }

    /// Attests that the machines of all hosts in `zone` are powered off, and returns those hosts.
    pub async fn confirm_zone_lost(&self, zone: &Zone) -> Result<Vec<Host>, ClientError> {
        let hosts = self.list_hosts().await?.into_iter();
        let hosts = hosts.filter(|host| host.zone.as_ref() == Some(zone));
        let incarnations = Some(hosts.map(|host| (host.id, host.incarnation)).collect());
        let (path, request) =
            (format!("/v1/zones/{zone}/confirm-lost"), ConfirmZoneLost { incarnations });
        Ok(self.post_json::<HostList>(path, &request, Latency::Consensus).await?.hosts)
    }
}
