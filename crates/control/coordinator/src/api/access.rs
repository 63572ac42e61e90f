//! The roles of API tokens, and the routes that each opens.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::Next;
use sandplane_protocol::{ApiError, ErrorCode, Token, TokenSet, get_bearer_token};
use sandplane_runtime::{Request, Response};

use crate::CoordinatorConfig;
use crate::node::Node;

/// The tokens of the HTTP API. Clones share the sets.
#[derive(Clone, Debug, Default)]
pub struct ApiTokens {
    /// Open every route.
    pub operator: TokenSet,
    /// Open the routes of sessions, and read the templates and the cluster's id.
    pub client: TokenSet,
    /// Open `/metrics`.
    pub metrics: TokenSet,
}

/// A token is listed for two roles, so that the weaker role could act as the stronger one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {0} tokens and the {1} tokens must differ")]
pub struct SharedToken(&'static str, &'static str);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Operator,
    Client,
    Metrics,
    Node,
    Host,
}

impl Role {
    fn get_name(self) -> &'static str {
        match self {
            Self::Operator => "operator",
            Self::Client => "client",
            Self::Metrics => "metrics",
            Self::Node => "node",
            Self::Host => "host",
        }
    }
}

/// The authenticated sender of an API request. A handler can extract it as an `Extension`.
#[derive(Clone, Copy)]
pub(super) struct Principal {
    role: Role,
}

impl Principal {
    fn authenticate_request(
        config: &CoordinatorConfig,
        request: &Request,
    ) -> Result<Self, ApiError> {
        let presented = get_bearer_token(request.headers())?;
        let node_tokens = &config.replica.node_tokens;
        let role = (config.api_tokens.list_roles().into_iter().chain([(Role::Node, node_tokens)]))
            .find_map(|(role, tokens)| tokens.contains(presented).then_some(role))
            .or_else(|| node_tokens.find_host_token(presented).map(|_| Role::Host))
            .ok_or_else(|| {
                ErrorCode::Unauthenticated.with_message("the bearer token is not valid")
            })?;
        Ok(Self { role })
    }
}

impl ApiTokens {
    /// Creates sets with one operator token and no other.
    pub fn new(operator_token: Token) -> Self {
        Self { operator: operator_token.into(), ..Self::default() }
    }

    /// Replaces the contents of each set with those in `other`.
    pub fn replace(&self, other: &Self) {
        for ((_, tokens), (_, new_tokens)) in self.list_roles().into_iter().zip(other.list_roles())
        {
            tokens.replace(new_tokens);
        }
    }

    /// Checks that no token is in two of these sets and `node_tokens`.
    pub fn check_distinct(&self, node_tokens: &TokenSet) -> Result<(), SharedToken> {
        let mut checked_sets = vec![("node", node_tokens)];
        for (role, tokens) in self.list_roles() {
            if let Some((name, _)) = checked_sets.iter().find(|(_, it)| it.intersects(tokens)) {
                return Err(SharedToken(name, role.get_name()));
            }
            let is_host_token = |it: &sandplane_protocol::Token| {
                node_tokens.find_host_token(it.expose_secret()).is_some()
            };
            if tokens.to_vec().iter().any(is_host_token) {
                return Err(SharedToken("host", role.get_name()));
            }
            checked_sets.push((role.get_name(), tokens));
        }
        Ok(())
    }

    fn list_roles(&self) -> [(Role, &TokenSet); 3] {
        let Self { operator, client, metrics } = self;
        [(Role::Operator, operator), (Role::Client, client), (Role::Metrics, metrics)]
    }
}

/// Middleware that accepts the tokens of `required_role` and of operators.
pub(super) async fn require_role(
    State((node, required_role)): State<(Arc<Node>, Role)>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    authorize_request(&node.config, required_role, &mut request)?;
    Ok(next.run(request).await)
}

/// Fails unless `request` has a token of `required_role` or of an operator. Otherwise adds its
/// [`Principal`] to its extensions.
pub(super) fn authorize_request(
    config: &CoordinatorConfig,
    required_role: Role,
    request: &mut Request,
) -> Result<(), ApiError> {
    let principal @ Principal { role } = Principal::authenticate_request(config, request)?;
    if role != required_role && role != Role::Operator {
        return Err(ErrorCode::PermissionDenied.with_message(format_args!(
            "{} {} requires a token of the {} role, but the bearer token is a {} token",
            request.method(),
            request.uri().path(),
            required_role.get_name(),
            role.get_name(),
        )));
    }
    request.extensions_mut().insert(principal);
    Ok(())
}
