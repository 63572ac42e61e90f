//! Addresses, credentials and timeouts of a client.

use std::time::Duration;

use sandplane_protocol::Token;

/// A [`ClientConfig`] cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidConfig {
    /// `coordinator_urls` is empty.
    #[error("at least one coordinator URL is required")]
    NoCoordinator,
    /// A base URL is malformed.
    #[error("invalid URL {0:?}: expected http[s]://HOST:PORT")]
    InvalidUrl(String),
}

/// Settings of a [`Client`](crate::Client).
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Base URLs of the coordinator replicas.
    pub coordinator_urls: Vec<String>,
    /// Bearer token of the API.
    pub api_token: Token,
    /// Limit on one call including its retries. Default: 30 s.
    pub timeout: Duration,
    /// Replaces `timeout` for calls that wait for a snapshot transfer: create, resume, checkpoint,
    /// and the `wait_for_*` methods. Default: 15 min.
    pub transfer_timeout: Duration,
    /// Upper bound of the time without a response after which a request is also sent to the next
    /// coordinator. That time follows the recent latencies, down to a quarter of this bound.
    /// Default: 400 ms, so that a request to a failed leader has reached another replica when the
    /// election ends.
    pub max_hedge_delay: Duration,
    /// Time without a response after which an attempt fails. It doubles with each such failure, and
    /// is 6 times as long where `transfer_timeout` applies. Default: 5 s.
    pub attempt_timeout: Duration,
    /// Limit on one guest request. Default: 60 s.
    pub guest_timeout: Duration,
}

impl ClientConfig {
    /// Returns a configuration with the default timeouts.
    pub fn new(coordinator_urls: Vec<String>, api_token: Token) -> Self {
        Self {
            coordinator_urls,
            api_token,
            timeout: Duration::from_secs(30),
            transfer_timeout: Duration::from_secs(15 * 60),
            max_hedge_delay: Duration::from_millis(400),
            attempt_timeout: Duration::from_secs(5),
            guest_timeout: Duration::from_secs(60),
        }
    }
}

/// Checks that `url` is an absolute HTTP URL without a query, and removes trailing slashes.
pub fn parse_base_url(url: &str) -> Result<String, InvalidConfig> {
    let is_valid = url.parse::<http::Uri>().is_ok_and(|uri| {
        matches!(uri.scheme_str(), Some("http" | "https"))
            && uri.host().is_some_and(|host| !host.is_empty())
            && uri.query().is_none()
    });
    if !is_valid {
        return Err(InvalidConfig::InvalidUrl(url.to_owned()));
    }
    Ok(url.trim_end_matches('/').to_owned())
}
