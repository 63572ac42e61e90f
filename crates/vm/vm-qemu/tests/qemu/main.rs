//! Tests of the QEMU driver on real guests. `.ci/qemu` prepares their inputs and runs them.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    clippy::unwrap_used,
    reason = "these tests use real time and processes"
)]

/// Declares two tests for each generic function, one for each restore mode.
macro_rules! test_both_modes {
    ($($name:ident => $test:expr),* $(,)?) => {$(
        mod $name {
            #[allow(unused_imports, reason = "only some tests name items of the parent module")]
            use super::*;

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            #[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
            async fn lazy() {
                type Mode = crate::machines::QemuMachine<true>;
                $test.await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            #[ignore = "needs QEMU; .ci/qemu runs it"]
            async fn eager() {
                type Mode = crate::machines::QemuMachine<false>;
                $test.await;
            }
        }
    )*};
}

mod captures;
mod confinement;
mod contents;
mod contract;
mod discards;
mod guests;
mod hangs;
mod leases;
mod machines;
mod network;
mod reboots;
mod restores;
#[allow(dead_code, reason = "some helpers serve only the stand-in's tests")]
#[path = "../../../vm-process/tests/drivers/support.rs"]
mod support;
mod template;
mod throughput;
mod versions;
mod window;
mod writeback;
