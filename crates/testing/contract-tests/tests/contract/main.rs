//! The behaviour that code above the runtime traits relies on. Each test runs once on
//! `sandplane-runtime-tokio` with the local store, and once on `sandplane-runtime-sim`.

#![allow(clippy::unwrap_used, reason = "tests")]

/// Declares the tests `NAME::real` and `NAME::simulated` for each `async fn NAME(Environment)`.
macro_rules! declare_contract_tests {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[test]
            fn real() {
                crate::environment::run_real(super::$name);
            }

            #[test]
            fn simulated() {
                crate::environment::run_simulated(super::$name);
            }
        }
    )*};
}

mod disk;
mod environment;
mod object_store;
mod scheduler;
mod stream;
mod transport;
