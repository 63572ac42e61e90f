//! Public API types and node-to-node messages.

pub mod api;
mod auth;
mod error;
pub mod guest;
pub mod json;
pub mod rpc;

pub use auth::{InvalidToken, Token, get_bearer_token, require_token};
pub use error::{ApiError, ErrorCode};
