//! The `VmDriver` contract. Every test runs against both drivers.

/// Declares two tests for each generic function, one for each driver.
macro_rules! test_both_drivers {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn process() {
                super::$name::<crate::machines::ProcessMachine>().await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn simulated() {
                super::$name::<crate::machines::SimMachine>().await;
            }
        }
    )*};
}

mod captures;
mod guest_api;
mod leases;
mod lifecycle;
mod paging;
