//! Values of the workload file that are validated while they are parsed.

use std::fmt;
use std::marker::PhantomData;
use std::time::Duration;

use bytesize::ByteSize;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use sandplane_lifecycle::{MAX_TIMEOUT, parse_duration};
use serde::Deserialize;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, DeserializeOwned, Deserializer, IntoDeserializer};

/// A number from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Share(pub(crate) f64);

impl TryFrom<f64> for Share {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        let is_valid = (0.0..=1.0).contains(&value);
        is_valid.then_some(Self(value)).ok_or(format!("expected 0 to 1, found {value}"))
    }
}

impl Share {
    /// Returns the value.
    pub fn get(self) -> f64 {
        self.0
    }

    /// Returns `true` with this probability.
    pub(crate) fn draw(self, rng: &mut impl Rng) -> bool {
        rng.random_bool(self.0)
    }
}

/// A number from 0 to 1,000,000.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Number(pub(crate) f64);

impl Number {
    /// Returns the value.
    pub fn get(self) -> f64 {
        self.0
    }
}

impl TryFrom<f64> for Number {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        let is_valid = (0.0..=1e6).contains(&value);
        is_valid.then_some(Self(value)).ok_or(format!("expected 0 to 1000000, found {value}"))
    }
}

/// A duration such as `"26ms"` or `"6m 24s"`, of at most 365 days.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub Duration);

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)
            .map_err(|_| de::Error::custom("expected a duration such as \"26ms\" or \"5m\""))?;
        parse_duration(&text).map(Self).map_err(de::Error::custom)
    }
}

/// The unit of a [`Distribution`].
pub trait Quantity: DeserializeOwned + Copy {
    /// Shown in error messages.
    const EXAMPLE: &'static str;

    /// Returns the value in bytes, in seconds or as it is.
    fn to_f64(self) -> f64;
}

impl Quantity for ByteSize {
    const EXAMPLE: &'static str = "a size such as \"80MiB\"";

    fn to_f64(self) -> f64 {
        self.0 as f64
    }
}

impl Quantity for Time {
    const EXAMPLE: &'static str = "a duration such as \"38s\"";

    fn to_f64(self) -> f64 {
        self.0.as_secs_f64()
    }
}

impl Quantity for Number {
    const EXAMPLE: &'static str = "a number";

    fn to_f64(self) -> f64 {
        self.0
    }
}

/// A constant or a random distribution of `T`.
#[derive(Clone, Debug, PartialEq)]
pub struct Distribution<T>(Shape<T>);

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Shape<T> {
    Constant(T),
    Uniform { min: T, max: T },
    Lognormal { median: T, sigma: Number, max: Option<T> },
    Quantiles(Vec<(Share, T)>),
    Choice(Vec<(Number, T)>),
}

impl<T: Quantity> Shape<T> {
    fn validate(&self) -> Result<(), &'static str> {
        match self {
            Self::Uniform { min, max } if min.to_f64() > max.to_f64() => {
                Err("`min` must not exceed `max`")
            }
            Self::Lognormal { median, max: Some(max), .. } if median.to_f64() > max.to_f64() => {
                Err("`median` must not exceed `max`")
            }
            Self::Quantiles(rows) => match rows[..] {
                [(Share(0.0), _), .., (Share(1.0), _)] => rows
                    .is_sorted_by(|low, high| {
                        low.0.0 < high.0.0 && low.1.to_f64() <= high.1.to_f64()
                    })
                    .then_some(())
                    .ok_or("`quantiles` must ascend in probability and in value"),
                _ => Err("`quantiles` must start at probability 0 and end at probability 1"),
            },
            Self::Choice(rows) if rows.iter().all(|(weight, _)| weight.0 == 0.0) => {
                Err("`choice` needs a [weight, value] pair with a weight above 0")
            }
            _ => Ok(()),
        }
    }
}

impl<T: Quantity> Distribution<T> {
    pub(crate) fn from_constant(value: T) -> Self {
        Self(Shape::Constant(value))
    }

    /// Draws a value in the unit of [`Quantity::to_f64`].
    pub(crate) fn draw(&self, rng: &mut impl Rng) -> f64 {
        match &self.0 {
            Shape::Constant(value) => value.to_f64(),
            Shape::Uniform { min, max } => rng.random_range(min.to_f64()..=max.to_f64()),
            Shape::Lognormal { median, sigma, max } => {
                let factor = (sigma.0 * rng.sample::<f64, _>(StandardNormal)).exp().min(f64::MAX);
                (median.to_f64() * factor).min(max.map_or(f64::MAX, T::to_f64))
            }
            Shape::Quantiles(rows) => {
                let probability: f64 = rng.random();
                let index = rows.partition_point(|(share, _)| share.0 <= probability);
                let [(start, low), (end, high)] =
                    [rows[index - 1], rows[index]].map(|(share, value)| (share.0, value.to_f64()));
                let fraction = (probability - start) / (end - start);
                // Geometric interpolation suits long tails, but cannot start from 0.
                if low == 0.0 { high * fraction } else { low * (high / low).powf(fraction) }
            }
            Shape::Choice(rows) => {
                let row = rows.choose_weighted(rng, |(weight, _)| weight.0);
                row.expect("a weight is above 0").1.to_f64()
            }
        }
    }

    /// Returns the largest value that can be drawn, if there is one.
    pub(crate) fn get_max(&self) -> Option<f64> {
        match &self.0 {
            Shape::Constant(max) | Shape::Uniform { max, .. } => Some(max.to_f64()),
            Shape::Lognormal { max, .. } => max.map(T::to_f64),
            Shape::Quantiles(rows) => rows.last().map(|(_, value)| value.to_f64()),
            Shape::Choice(rows) => rows.iter().map(|(_, value)| value.to_f64()).reduce(f64::max),
        }
    }
}

impl Distribution<Time> {
    pub(crate) fn draw_duration(&self, rng: &mut impl Rng) -> Duration {
        Duration::from_secs_f64(self.draw(rng).min(MAX_TIMEOUT.as_secs_f64()))
    }
}

impl<T: Quantity + Default> Default for Distribution<T> {
    fn default() -> Self {
        Self::from_constant(T::default())
    }
}

impl<'de, T: Quantity> Deserialize<'de> for Distribution<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ShapeVisitor(PhantomData)).map(Self)
    }
}

/// An untagged enum would hide why a value is invalid.
struct ShapeVisitor<T>(PhantomData<T>);

impl<'de, T: Quantity> de::Visitor<'de> for ShapeVisitor<T> {
    type Value = Shape<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}, or a `uniform`, `lognormal`, `quantiles` or `choice`", T::EXAMPLE)
    }

    fn visit_str<E: de::Error>(self, value: &str) -> Result<Shape<T>, E> {
        T::deserialize(value.into_deserializer()).map(Shape::Constant)
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Shape<T>, E> {
        T::deserialize(value.into_deserializer()).map(Shape::Constant)
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Shape<T>, E> {
        T::deserialize(value.into_deserializer()).map(Shape::Constant)
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Shape<T>, A::Error> {
        let shape = Shape::deserialize(MapAccessDeserializer::new(&mut map))?;
        if let Some(key) = map.next_key::<String>()? {
            return Err(de::Error::custom(format!("unexpected `{key}` beside the distribution")));
        }
        shape.validate().map_err(de::Error::custom)?;
        Ok(shape)
    }
}
