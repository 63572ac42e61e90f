//! Public API types and node-to-node messages.

pub mod api;
mod auth;
mod binding_token;
mod error;
pub mod guest;
pub mod json;
mod limit;
pub mod node;
pub mod proxy;
pub mod rpc;
pub mod server;
pub mod tunnel;

pub use auth::{InvalidToken, Token, get_bearer_token, require_token};
pub use binding_token::BindingKey;
pub use error::{ApiError, ErrorCode};
pub use limit::RequestLimit;
