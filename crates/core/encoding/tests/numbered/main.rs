//! Tests of the numbered encoding, and of the tags of every type that uses it.

#![allow(clippy::unwrap_used)]

mod evolution;
mod released_tags;
