//! The roles of API tokens and keys, and the routes that each opens.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::Next;
use sandplane_lifecycle::{ApiKey, ClusterState, KeyHash, Refusal, TENANT_SEPARATOR, TenantName};
use sandplane_protocol::api::hash_api_key;
use sandplane_protocol::response_fence::ResponseFence;
use sandplane_protocol::{ApiError, ErrorCode, Token, TokenSet};
use sandplane_runtime::{Request, Response};
use sandplane_testpoint::is_bug_planted;

use super::conversions::to_api_error;
use crate::CoordinatorConfig;
use crate::controllers::recovery::read_recovered_state;
use crate::controllers::recovery::store_witnesses::check_host_witnesses;
use crate::node::Node;

/// The tokens of the HTTP API. Clones share the sets.
#[derive(Clone, Debug, Default)]
pub struct ApiTokens {
    /// Open every route.
    pub operator: TokenSet,
    /// Open the default tenant's sessions, and read the templates and the cluster's id.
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
    /// Only required: a client, unless its tenant is the default one, whose templates are public.
    TemplateOwner,
}

impl Role {
    fn get_name(self) -> &'static str {
        match self {
            Self::Operator | Self::TemplateOwner => "operator",
            Self::Client => "client",
            Self::Metrics => "metrics",
            Self::Node => "node",
            Self::Host => "host",
        }
    }
}

/// The authenticated sender of an API request.
#[derive(Clone)]
pub(super) struct Principal {
    role: Role,
    /// The owner of all that it sees. An operator who names no tenant sees everything, by qualified names.
    pub(super) tenant: Option<TenantName>,
    pub(super) key: Option<(KeyHash, Arc<ApiKey>)>,
    /// The key on whose behalf it sends the request. That must be valid too, and grants nothing.
    pub(super) delegating_key: Option<KeyHash>,
}

fn reject_token() -> ApiError {
    ErrorCode::Unauthenticated.with_message("the bearer token is not valid")
}

impl Principal {
    /// Identifies the holder of `presented`, which is a token, a key, or either after `TENANT~`. The key may
    /// be revoked, until [`Self::confirm_key`] has succeeded.
    pub(super) async fn authenticate(node: &Node, presented: &str) -> Result<Self, ApiError> {
        let selection = (presented.split_once(TENANT_SEPARATOR))
            .filter(|_| find_role(&node.config, presented).is_none())
            .and_then(|(tenant, secret)| Some((tenant.parse::<TenantName>().ok()?, secret)));
        let secret = selection.as_ref().map_or(presented, |(_, secret)| secret);
        let mut principal = match find_role(&node.config, secret) {
            Some(role) => Self {
                role,
                tenant: (role != Role::Operator).then(TenantName::default),
                key: None,
                delegating_key: None,
            },
            None => Self::find_key(node, hash_api_key(secret).ok_or_else(reject_token)?).await?,
        };
        if let Some((tenant, _)) = selection {
            let is_gateway = principal.key.as_ref().is_some_and(|(_, key)| key.is_gateway);
            if !is_gateway && principal.tenant.as_ref().is_some_and(|own| *own != tenant) {
                return Err(ErrorCode::PermissionDenied.with_message(format_args!(
                    "only an operator token or a gateway key can act as tenant {tenant}"
                )));
            }
            principal.tenant = Some(tenant);
        }
        Ok(principal)
    }

    async fn find_key(node: &Node, hash: KeyHash) -> Result<Self, ApiError> {
        let key = match node.read(|state| state.get_key(&hash).cloned()) {
            Some(key) => key,
            // It may be newer than this replica's state.
            None => {
                node.check_caught_up()?;
                let _permit = node.admission.key_lookups.admit_request()?;
                require_key(node, &read_recovered_state(node).await?, &hash).await?
            }
        };
        let tenant = Some(key.tenant.clone());
        Ok(Self { role: Role::Client, tenant, key: Some((hash, key)), delegating_key: None })
    }

    /// Returns the keys whose revocation ends its request.
    pub(super) fn list_key_hashes(&self) -> impl Iterator<Item = &KeyHash> {
        self.key.iter().map(|(hash, _)| hash).chain(&self.delegating_key)
    }

    /// Fails if one of its keys was revoked before the request began, also on a replica that lags (R41).
    pub(super) async fn confirm_key(&self, node: &Node) -> Result<(), ApiError> {
        if self.list_key_hashes().next().is_none()
            || is_bug_planted("r41_stale_replica_accepts_key")
        {
            return Ok(());
        }
        let state = read_recovered_state(node).await?;
        for hash in Vec::from_iter(self.list_key_hashes()) {
            require_key(node, &state, hash).await?;
        }
        Ok(())
    }

    /// Returns a fence that closes once this replica has applied the revocation of one of its keys, if it has any.
    pub(super) fn create_key_fence(&self, node: &Arc<Node>) -> Option<ResponseFence> {
        self.list_key_hashes().next()?;
        let (node, hashes) = (node.clone(), Vec::from_iter(self.list_key_hashes().cloned()));
        Some(ResponseFence::new(move || {
            node.read(|state| hashes.iter().any(|hash| state.get_key(hash).is_none()))
        }))
    }
}

/// Returns a key that is valid in `state`, which is the result of a quorum read.
async fn require_key(
    node: &Node,
    state: &ClusterState,
    hash: &KeyHash,
) -> Result<Arc<ApiKey>, ApiError> {
    if state.is_awaiting_region() && !is_bug_planted("r41_imported_cell_accepts_keys") {
        return Err(to_api_error(Refusal::AwaitingRegion));
    }
    if state.get_suspended_key(hash).is_some() {
        return Err(ErrorCode::Unauthenticated.with_message(
            "the key is suspended, since a recovery may have lost its revocation; an operator can \
             confirm it with `sandplane tenant confirm-key`",
        ));
    }
    let key = state.get_key(hash).cloned().ok_or_else(reject_token)?;
    if state.get_unconfirmed_store_id().is_some() {
        // An import may have read the revocations from an outdated bucket.
        Box::pin(check_host_witnesses(node)).await.map_err(|error| {
            ErrorCode::Unavailable
                .with_message(format_args!("cannot accept an API key after a restore: {error}"))
        })?;
        return node.read(|state| state.get_key(hash).cloned()).ok_or_else(reject_token);
    }
    Ok(key)
}

fn find_role(config: &CoordinatorConfig, presented: &str) -> Option<Role> {
    let node_tokens = &config.replica.node_tokens;
    (config.api_tokens.list_roles().into_iter().chain([(Role::Node, node_tokens)]))
        .find_map(|(role, tokens)| tokens.contains(presented).then_some(role))
        .or_else(|| node_tokens.find_host_token(presented).map(|_| Role::Host))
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
    authorize_request(required_role, &mut request)?.confirm_key(&node).await?;
    Ok(next.run(request).await)
}

/// Returns the sender of `request`, if that has `required_role` or is an operator.
pub(super) fn authorize_request(
    required_role: Role,
    request: &mut Request,
) -> Result<Principal, ApiError> {
    let authentication = request.extensions_mut().remove::<Result<Principal, ApiError>>();
    let principal = authentication.ok_or_else(reject_token)??;
    let has_own_templates = principal.tenant.as_ref().is_some_and(|tenant| !tenant.is_default());
    let required_role = match required_role {
        Role::TemplateOwner if has_own_templates => Role::Client,
        role => role,
    };
    if principal.role != required_role && principal.role != Role::Operator {
        return Err(ErrorCode::PermissionDenied.with_message(format_args!(
            "{} {} requires a token of the {} role, but the bearer token is a {} token",
            request.method(),
            request.uri().path(),
            required_role.get_name(),
            principal.role.get_name(),
        )));
    }
    Ok(principal)
}
