//! The contract tests of the other drivers, unchanged, on the windows of a real guest.
//!
//! `journal/qemu-design.md` lists the ones that are left out, and why.

/// Lets the tests of a shared module be run by name.
macro_rules! test_both_drivers {
    ($($name:ident),* $(,)?) => {
        pub(crate) async fn run_test<M: Machine>(name: &str) {
            $(if name == stringify!($name) {
                return Box::pin($name::<M>()).await;
            })*
            panic!("there is no contract test {name}");
        }
    };
}

macro_rules! test_contract {
    ($($module:ident: [$($name:ident),* $(,)?]),* $(,)?) => {
        test_both_modes!($($($name => $module::run_test::<Mode>(stringify!($name)),)*)*);
    };
}

#[path = "../../../vm-process/tests/drivers/contract/captures.rs"]
mod captures;
#[path = "../../../vm-process/tests/drivers/contract/leases.rs"]
mod leases;
#[path = "../../../vm-process/tests/drivers/contract/lifecycle.rs"]
mod lifecycle;

test_contract!(
    captures: [pages_stay_dirty_until_named_as_parent, snapshot_chains_match_a_model],
    leases: [
        frozen_vm_refuses_requests_for_good,
        request_of_an_earlier_run_is_refused,
        deadline_holds_without_the_driver,
        new_period_freezes_until_the_next_run,
        background_writes_need_a_running_vm,
    ],
    lifecycle: [
        destroy_ends_the_vm_and_is_idempotent,
        cancelled_create_can_be_destroyed_or_repeated,
        create_resets_only_a_vm_that_never_ran,
        crash_is_reported_to_every_instance,
        erased_disk_is_not_evidence,
        cancelled_control_operations_keep_their_order,
        later_instance_adopts_and_fences,
    ],
);
