//! Environment variables that select the designs which `journal/io-scheduler.md` compares.

use std::sync::LazyLock;

fn read_variable(name: &str) -> Option<f64> {
    std::env::var(name).ok()?.parse().ok()
}

/// A fixed size of the bulk window. 0 disables background loading.
pub(crate) static FIXED_WINDOW: LazyLock<Option<f64>> =
    LazyLock::new(|| read_variable("EXPERIMENT_FIXED_WINDOW"));
/// Replaces `MAX_SLOWDOWN`.
pub(crate) static SLOWDOWN: LazyLock<Option<f64>> =
    LazyLock::new(|| read_variable("EXPERIMENT_SLOWDOWN"));
/// Replaces the weight of the elevated queue.
pub(crate) static WEIGHT: LazyLock<Option<f64>> =
    LazyLock::new(|| read_variable("EXPERIMENT_WEIGHT"));
/// If set, 503s do not change the request rate.
pub(crate) static IGNORE_503: LazyLock<Option<f64>> =
    LazyLock::new(|| read_variable("EXPERIMENT_IGNORE_503"));
