//! The configurable behaviour of an object store.

use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use sandplane_lifecycle::{InvalidDuration, MAX_TIMEOUT, parse_duration};
use serde::de::{self, value::MapAccessDeserializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;

/// A field of a [`StoreProfile`] is out of range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{field}` must {requirement}")]
pub struct InvalidProfile {
    field: &'static str,
    requirement: &'static str,
}

/// Bandwidth, latency and faults of an object store. The default is unlimited and has no faults.
///
/// Bandwidths are bytes per second, such as `"100MB"` (10^8) or `"1MiB"` (2^20).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreProfile {
    /// Bandwidth of all uploads together.
    #[serde(serialize_with = "serialize_bandwidth")]
    pub upload_bandwidth: Option<ByteSize>,
    /// Bandwidth of all downloads together.
    #[serde(serialize_with = "serialize_bandwidth")]
    pub download_bandwidth: Option<ByteSize>,
    /// Bandwidth of each upload and download.
    #[serde(serialize_with = "serialize_bandwidth")]
    pub connection_bandwidth: Option<ByteSize>,
    /// Delay added to each GET, HEAD and listing.
    pub get_latency: Latency,
    /// Delay added to each PUT and delete.
    pub put_latency: Latency,
    /// Correlation, from 0 to 1, of the latencies and stalls of requests on one key that arrive in
    /// the same second. At 1 they are equal, so a second request gains nothing.
    pub key_correlation: f64,
    /// Delay added to the first request on a connection, for the TCP and TLS handshakes.
    pub connect_latency: Latency,
    /// The store closes a connection that has had no request for this long.
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Option<Duration>,
    /// Probability that a request is delayed by `stall_duration` as well.
    pub stall_probability: f64,
    /// Length of a stall.
    #[serde(serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "deserialize_duration")]
    pub stall_duration: Duration,
    /// GET, HEAD and list requests per second on each first path segment; the excess gets 503.
    pub prefix_get_rate: Option<u32>,
    /// PUT and delete requests per second on each first path segment; the excess gets 503.
    pub prefix_put_rate: Option<u32>,
    /// Probability that a request fails with 500 and has no effect. 1 is an outage.
    pub error_probability: f64,
}

impl StoreProfile {
    /// Checks the ranges that the field types do not enforce.
    pub fn validate(&self) -> Result<(), InvalidProfile> {
        let require = |field, is_valid: bool, requirement| {
            is_valid.then_some(()).ok_or(InvalidProfile { field, requirement })
        };
        for (field, limit) in [
            ("upload_bandwidth", self.upload_bandwidth.map(|size| size.0)),
            ("download_bandwidth", self.download_bandwidth.map(|size| size.0)),
            ("connection_bandwidth", self.connection_bandwidth.map(|size| size.0)),
            ("prefix_get_rate", self.prefix_get_rate.map(u64::from)),
            ("prefix_put_rate", self.prefix_put_rate.map(u64::from)),
        ] {
            require(field, limit != Some(0), "be above 0; omit it for no limit")?;
        }
        for (field, probability) in [
            ("stall_probability", self.stall_probability),
            ("error_probability", self.error_probability),
            ("key_correlation", self.key_correlation),
        ] {
            require(field, (0.0..=1.0).contains(&probability), "be between 0 and 1")?;
        }
        for (field, latency) in [
            ("get_latency", self.get_latency),
            ("put_latency", self.put_latency),
            ("connect_latency", self.connect_latency),
        ] {
            if let Latency::LogNormal { p50, p99 } = latency {
                require(field, !p50.is_zero() && p50 <= p99, "have 0 < p50 <= p99")?;
            }
        }
        Ok(())
    }
}

/// Writes the exact byte count; `ByteSize` itself serializes a rounded string.
fn serialize_bandwidth<S: Serializer>(
    bandwidth: &Option<ByteSize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    bandwidth.map(|size| size.0).serialize(serializer)
}

fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    parse_duration(&String::deserialize(deserializer)?).map_err(de::Error::custom)
}

/// A delay, written as `"26ms"` or `{ p50 = "26ms", p99 = "90ms" }`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Latency {
    /// Always the same delay.
    Constant(#[serde(with = "humantime_serde")] Duration),
    /// A lognormal distribution.
    LogNormal {
        /// The median.
        #[serde(with = "humantime_serde")]
        p50: Duration,
        /// The 99th percentile.
        #[serde(with = "humantime_serde")]
        p99: Duration,
    },
}

impl Latency {
    /// Draws one delay.
    pub fn sample(self, rng: &mut impl Rng) -> Duration {
        self.map_deviate(|| rng.sample(StandardNormal))
    }

    /// Returns the delay at a standard normal deviate, which a constant delay does not draw.
    pub(crate) fn map_deviate(self, draw_deviate: impl FnOnce() -> f64) -> Duration {
        match self {
            Self::Constant(delay) => delay,
            Self::LogNormal { p50, p99 } => {
                let exponent = draw_deviate() / NORMAL_P99;
                let seconds = p50.as_secs_f64() * p99.div_duration_f64(p50).powf(exponent);
                Duration::try_from_secs_f64(seconds).unwrap_or(p99).min(MAX_TIMEOUT)
            }
        }
    }
}

impl Default for Latency {
    fn default() -> Self {
        Self::Constant(Duration::ZERO)
    }
}

// A derived untagged implementation would not say what is wrong with the input.
impl<'de> Deserialize<'de> for Latency {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(LatencyVisitor)
    }
}

struct LatencyVisitor;

impl<'de> de::Visitor<'de> for LatencyVisitor {
    type Value = Latency;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a duration such as \"26ms\", or a table with `p50` and `p99`")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Latency, E> {
        parse_duration(text).map(Latency::Constant).map_err(|error| match error {
            InvalidDuration::Malformed(_) => E::invalid_value(de::Unexpected::Str(text), &self),
            InvalidDuration::TooLong | InvalidDuration::AmbiguousUnit => E::custom(error),
        })
    }

    fn visit_map<A: de::MapAccess<'de>>(self, map: A) -> Result<Latency, A::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Percentiles {
            #[serde(deserialize_with = "deserialize_duration")]
            p50: Duration,
            #[serde(deserialize_with = "deserialize_duration")]
            p99: Duration,
        }
        let Percentiles { p50, p99 } = Percentiles::deserialize(MapAccessDeserializer::new(map))?;
        Ok(Latency::LogNormal { p50, p99 })
    }
}
