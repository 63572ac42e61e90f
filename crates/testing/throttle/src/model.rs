//! Applies a [`StoreProfile`] to requests.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytesize::ByteSize;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use sandplane_runtime::{Instant, Runtime};

use crate::rate_limit::PrefixLimiter;
use crate::{InvalidProfile, Latency, Link, LinkLimits, StoreProfile};

/// Selects the latency and the rate limit of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// GET, HEAD or a listing.
    Read,
    /// PUT or a delete.
    Write,
}

/// The store refuses a request, which has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The prefix is over its request rate (503).
    #[error("the request rate of the key's prefix exceeds the limit")]
    Throttled,
    /// The request was drawn by `error_probability` (500).
    #[error("error injected by `error_probability`")]
    InjectedError,
}

/// The timing of an object store. A request first passes [`admit`](Self::admit), and then its
/// body passes one of the two links.
pub struct StoreModel {
    runtime: Runtime,
    started_at: Instant,
    upload_link: Link,
    download_link: Link,
    state: Mutex<State>,
}

struct State {
    profile: StoreProfile,
    rng: ChaCha8Rng,
    read_limiter: PrefixLimiter,
    write_limiter: PrefixLimiter,
}

impl StoreModel {
    /// Creates a model whose timers run on `runtime`.
    pub fn new(runtime: Runtime, profile: StoreProfile) -> Result<Self, InvalidProfile> {
        let model = Self {
            upload_link: Link::new(runtime.clone(), LinkLimits::default()),
            download_link: Link::new(runtime.clone(), LinkLimits::default()),
            state: Mutex::new(State {
                profile: StoreProfile::default(),
                rng: runtime.create_rng(),
                read_limiter: PrefixLimiter::default(),
                write_limiter: PrefixLimiter::default(),
            }),
            started_at: runtime.now(),
            runtime,
        };
        model.set_profile(profile)?;
        Ok(model)
    }

    /// Returns the current profile.
    pub fn get_profile(&self) -> StoreProfile {
        self.state.lock().profile.clone()
    }

    /// Replaces the profile. Transfers in progress follow the new bandwidths.
    pub fn set_profile(&self, profile: StoreProfile) -> Result<(), InvalidProfile> {
        profile.validate()?;
        let create_limits = |bandwidth: Option<ByteSize>| LinkLimits {
            bandwidth: bandwidth.map(|size| size.0),
            transfer_bandwidth: profile.connection_bandwidth.map(|size| size.0),
        };
        let mut state = self.state.lock();
        self.upload_link.set_limits(create_limits(profile.upload_bandwidth));
        self.download_link.set_limits(create_limits(profile.download_bandwidth));
        state.profile = profile;
        Ok(())
    }

    /// Returns the link that PUT bodies share.
    pub fn upload_link(&self) -> &Link {
        &self.upload_link
    }

    /// Returns the link that GET bodies share.
    pub fn download_link(&self) -> &Link {
        &self.download_link
    }

    /// Returns the profile's `idle_timeout`.
    pub fn get_idle_timeout(&self) -> Option<Duration> {
        self.state.lock().profile.idle_timeout
    }

    /// Draws the duration of one connection's handshakes.
    pub fn sample_connect_latency(&self) -> Duration {
        let State { profile, rng, .. } = &mut *self.state.lock();
        profile.connect_latency.sample(rng)
    }

    /// Waits for the latency of one request on `key`, and returns whether the store accepts it.
    pub async fn admit(&self, kind: RequestKind, key: &str) -> Result<(), Rejection> {
        let (delay, outcome) = {
            let State { profile, rng, read_limiter, write_limiter } = &mut *self.state.lock();
            let (latency, rate, limiter) = match kind {
                RequestKind::Read => (profile.get_latency, profile.prefix_get_rate, read_limiter),
                RequestKind::Write => (profile.put_latency, profile.prefix_put_rate, write_limiter),
            };
            let (mut delay, is_stalled) = if profile.key_correlation > 0.0 {
                let second = (self.runtime.now() - self.started_at).as_secs();
                sample_correlated_delay(profile, latency, rng, (key, second))
            } else {
                (latency.sample(rng), rng.random_bool(profile.stall_probability))
            };
            if is_stalled {
                delay = delay.saturating_add(profile.stall_duration);
            }
            let outcome = if rng.random_bool(profile.error_probability) {
                Err(Rejection::InjectedError)
            } else if rate.is_some_and(|rate| !limiter.try_acquire(key, rate, self.runtime.now())) {
                Err(Rejection::Throttled)
            } else {
                Ok(())
            };
            (delay, outcome)
        };
        if !delay.is_zero() {
            self.runtime.sleep(delay).await;
        }
        outcome
    }
}

/// Draws a latency, and whether the request stalls. Requests with the same key and second in
/// `group` share a part of each draw, which leaves the distribution of a single request unchanged.
fn sample_correlated_delay(
    profile: &StoreProfile,
    latency: Latency,
    rng: &mut ChaCha8Rng,
    group: (&str, u64),
) -> (Duration, bool) {
    let seed = BuildHasherDefault::<DefaultHasher>::new().hash_one((rng.get_seed(), group));
    let mut group_rng = ChaCha8Rng::seed_from_u64(seed);
    let correlation = profile.key_correlation;
    let delay = latency.map_deviate(|| {
        correlation.sqrt() * group_rng.sample::<f64, _>(StandardNormal)
            + (1.0 - correlation).sqrt() * rng.sample::<f64, _>(StandardNormal)
    });
    let stall_rng = if rng.random_bool(correlation.sqrt()) { &mut group_rng } else { rng };
    (delay, stall_rng.random_bool(profile.stall_probability))
}
