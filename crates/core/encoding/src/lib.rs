//! Numbered fields on top of `postcard`, so that a type can gain a field without changing the
//! encoding of the values that do not use it (R28).
//!
//! `#[derive(Numbered)]` implements `Serialize` and `Deserialize`. A struct is a map from tags to
//! values. An enum is its variant's tag, and then the variant's only value or the map of its fields.
//!
//! | Attribute | On | Meaning |
//! |---|---|---|
//! | `#[tag(N)]` | variant | A decoder that lacks the variant fails |
//! | `#[tag(N)]` | field | Omitted while it has its default value. A decoder that lacks the field fails on any other value |
//! | `#[tag(N, required)]` | field | Always present, for a type without a default |
//! | `#[tag(N, hint)]` | field | Like `#[tag(N)]`, but a decoder that lacks the field skips it. Never in a command or the state |
//! | `#[tag(skip)]` | field | Not encoded, and decoded as its default |
//! | `#[reserved_tags(N, ..)]` | type | The tags of removed fields or variants |
//!
//! Unnamed fields are required, and have the tags 1, 2 and so on.
//!
//! ```
//! use sandplane_encoding::Numbered;
//!
//! #[derive(Numbered)]
//! struct Earlier {
//!     #[tag(1)]
//!     epoch: u64,
//! }
//!
//! #[derive(Numbered)]
//! struct Later {
//!     #[tag(1)]
//!     epoch: u64,
//!     #[tag(2)]
//!     is_forced: bool,
//! }
//!
//! let encode = |is_forced| postcard::to_vec(&Later { epoch: 7, is_forced }).unwrap();
//! assert_eq!(postcard::from_bytes::<Earlier>(&encode(false)).unwrap().epoch, 7);
//! assert!(postcard::from_bytes::<Earlier>(&encode(true)).is_err());
//! ```
//!
//! A duplicate or reserved tag does not compile:
//!
//! ```compile_fail
//! #[derive(sandplane_encoding::Numbered)]
//! #[reserved_tags(1)]
//! struct Reused {
//!     #[tag(1)]
//!     epoch: u64,
//! }
//! ```

#[doc(hidden)]
pub mod generated;

pub use sandplane_encoding_derive::Numbered;
use serde::Deserialize;

/// Bytes are not the encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);

/// Decodes a value that takes all of `bytes`.
pub fn decode<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError(error.to_string()))
}
