//! The records that tell the next agent about its VMs. Losing one delays the report of an exit, or
//! matters only after a second fault, so a failure to write one stops nothing.

use std::sync::Arc;

use bytes::Bytes;
use sandplane_lifecycle::{DestroyPermit, Incarnation, KeptSnapshot, Observation, SnapshotRef};
use sandplane_protocol::node::HostIdentity;
use sandplane_vm::{AgentKey, VmDriver, VmError};

use crate::host::{Host, VmSlot};

fn create_agent_key(identity: &HostIdentity, incarnation: Incarnation) -> AgentKey {
    AgentKey { cluster: identity.cluster.clone(), host: identity.host.clone(), incarnation }
}

pub(crate) async fn record_agent(driver: Arc<dyn VmDriver>, identity: HostIdentity) {
    if let Err(error) =
        driver.record_agent(&create_agent_key(&identity, identity.incarnation)).await
    {
        tracing::warn!(%error, "the next agent may report this one's ended VMs only after its lease");
    }
}

fn find_earlier_agent(host: &Host, slot: &VmSlot) -> Option<AgentKey> {
    let incarnation = slot.machine.lock().assignment()?.incarnation;
    (incarnation != host.identity.incarnation)
        .then(|| create_agent_key(&host.identity, incarnation))
}

/// Returns whether the VM is assigned to an earlier agent, whose record proves that it has ended.
pub(crate) async fn verify_exit(host: &Host, slot: &VmSlot) -> bool {
    match find_earlier_agent(host, slot) {
        Some(agent) => host.driver.verify_exit(&slot.key, &agent).await,
        None => false,
    }
}

/// Returns whether a record of the VM, or of its agent, is from an earlier boot.
pub(crate) async fn has_rebooted(host: &Host, slot: &VmSlot) -> bool {
    let agent = find_earlier_agent(host, slot);
    host.driver.has_rebooted_since(&slot.key, agent.as_ref()).await
}

/// Destroys the VM, and returns whether its process has verifiably ended, now or earlier.
pub(crate) async fn destroy_vm(
    host: &Host,
    slot: &VmSlot,
    permit: &DestroyPermit,
) -> Result<bool, VmError> {
    Ok(host.driver.destroy_vm(permit).await? || verify_exit(host, slot).await)
}

/// Writes the VM's stored snapshot in the background, so that its report does not wait for the disk.
pub(crate) fn keep_stored_snapshot(host: &Host, slot: &VmSlot, snapshot: KeptSnapshot) {
    let (driver, vm) = (host.driver.clone(), slot.key.clone());
    host.runtime.spawn_detached(async move {
        if let Err(error) = driver.write_stored_snapshot(&vm, snapshot).await {
            tracing::debug!(%vm, %error, "the next agent will not know the stored snapshot");
        }
    });
}

/// Waits until the cluster's store has answered whether it has `snapshot`.
pub(crate) async fn check_earlier_upload(host: Arc<Host>, snapshot: SnapshotRef) -> Observation {
    let is_present = host.engine.wait_for_manifest_lookup(&snapshot).await;
    if !is_present {
        let origin = snapshot.origin;
        tracing::warn!(?origin, "the cluster's store lacks a snapshot that this host has uploaded");
    }
    Observation::EarlierUploadChecked { is_present }
}

/// Writes the manifest of the VM's base in the background. Without it or the stored object, the next
/// agent could neither load the VM's missing pages nor save the VM.
pub(crate) fn keep_base_manifest(host: &Host, slot: &VmSlot, data: Bytes) {
    let (driver, vm) = (host.driver.clone(), slot.key.clone());
    host.runtime.spawn_detached(async move {
        let result = driver.write_base_manifest(&vm, data).await;
        result.inspect_err(|error| tracing::debug!(%vm, %error, "the manifest has no copy")).ok();
    });
}
