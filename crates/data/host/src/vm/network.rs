//! Passing a session's network policy to its VM. A VM has its assignment's policy before each run, and
//! gets a new one while it runs.

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::Generation;
use sandplane_runtime::{Backoff, Task};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::VmError;

use crate::host::{Host, VmSlot};

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The coordinator has stopped waiting by then.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Gives the VM the policy of its latest assignment, unless it is known to have that.
pub(crate) async fn apply_network_policy(slot: &VmSlot) -> Result<(), VmError> {
    let mut applied_generation = slot.network_generation.lock().await;
    let network = slot.machine.lock().assignment().map(|assignment| assignment.network.clone());
    let vm = slot.vm.lock().clone();
    if let Some((vm, network)) = vm.zip(network)
        && network.generation != *applied_generation
    {
        if !is_bug_planted("r37_confirms_unapplied_policy") {
            vm.set_network_policy(network.get_policy().clone()).await?;
        }
        *applied_generation = network.generation;
    }
    Ok(())
}

/// Applies each new policy in a task of its own, so that a VM that hangs can still be destroyed.
#[derive(Default)]
pub(crate) struct PolicyFollower {
    generation: Generation,
    _task: Option<Task<()>>,
}

impl PolicyFollower {
    pub(crate) fn follow_assignment(&mut self, host: &Host, slot: &Arc<VmSlot>) {
        let generation =
            slot.machine.lock().assignment().map(|assignment| assignment.network.generation);
        let is_new =
            |generation: &Generation| *generation != self.generation && slot.vm.lock().is_some();
        let Some(generation) = generation.filter(is_new) else { return };
        let (runtime, slot) = (host.runtime.clone(), slot.clone());
        let task = host.runtime.spawn(async move {
            let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
            while let Err(VmError::Failed(error)) = apply_network_policy(&slot).await {
                tracing::warn!(vm = %slot.key, %error, "cannot apply the network policy; retrying");
                backoff.wait(&runtime).await;
            }
        });
        *self = Self { generation, _task: Some(task) };
    }
}

/// Returns whether the VM has received the policy of `generation`, or a later one, within the timeout.
pub(crate) async fn wait_for_policy(host: &Host, slot: &VmSlot, generation: Generation) -> bool {
    let wait = async {
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
        while *slot.network_generation.lock().await < generation {
            backoff.wait(&host.runtime).await;
        }
    };
    host.runtime.timeout(CONFIRMATION_TIMEOUT, wait).await.is_ok()
}
