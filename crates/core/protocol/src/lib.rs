//! Public API types and node-to-node messages.

pub mod activity;
pub mod api;
mod auth;
mod batch;
mod binding_token;
mod catalog;
mod cells;
mod error;
pub mod guest;
pub mod host_stream;
mod host_token;
pub mod inspection;
pub mod json;
mod limit;
pub mod migration;
pub mod node;
pub mod peer;
pub mod proxy;
pub mod response_fence;
pub mod resume_fence;
pub mod rollback;
pub mod rpc;
pub mod server;
pub mod store;
pub mod stream;
mod tenants;
mod token_set;
pub mod tunnel;

pub use auth::{InvalidToken, Token, get_bearer_token, require_any_token, require_token};
pub use binding_token::{BindingClaims, issue_binding_token, verify_binding_token};
pub use error::{ApiError, ErrorCode};
pub use host_token::{AuthenticatedHost, require_host_token};
pub use limit::RequestLimit;
pub use token_set::TokenSet;
