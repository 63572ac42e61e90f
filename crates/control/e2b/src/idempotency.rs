//! The sandbox that an `Idempotency-Key` names.

use futures::future::try_join_all;
use sandplane_client::Client;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::Session;

use crate::Adapter;
use crate::catalog::ignore_not_found;
use crate::credentials::SigningKey;
use crate::error::E2bError;
use crate::options::CreateOptions;
use crate::sandbox::is_incomplete;

/// What two requests for the same sandbox have in common.
pub(crate) struct CreateIdentity {
    pub(crate) id: SessionId,
    /// A new session stores the first. The others are those of earlier releases.
    pub(crate) options_hashes: Vec<String>,
    /// Whether an earlier request has created session `id`.
    pub(crate) is_repeat: bool,
    /// The other ids that the key can name in a region. The cell of the template's snapshot selects one.
    alternative_ids: Vec<SessionId>,
}

impl CreateIdentity {
    fn new(id: SessionId, options_hashes: Vec<String>) -> Self {
        Self { id, options_hashes, is_repeat: false, alternative_ids: Vec::new() }
    }
}

impl Adapter {
    /// Derives the identity from the id of the cluster or its region, which is random and outlives an API key. The id of
    /// a sandbox with public ports must not be guessable.
    pub(crate) async fn identify_create(
        &self,
        idempotency_key: Option<&[u8]>,
        options: &CreateOptions,
    ) -> Result<CreateIdentity, E2bError> {
        let texts = options.format_identities();
        let hash_options = |key: &SigningKey| {
            texts.iter().map(|text| key.sign_message("options", text.as_bytes())).collect()
        };
        let api_signing_key = &self.credentials.signing_key;
        let cluster = self.client.get_cluster().await?;
        let snapshot_cell = match cluster.region {
            Some(_) => self.find_snapshot_cell(&options.template).await?,
            None => None,
        };
        let Some(idempotency_key) = idempotency_key else {
            let id = self.client.generate_session_id_in(snapshot_cell.or(cluster.cell));
            return Ok(CreateIdentity::new(id, hash_options(api_signing_key)));
        };
        let derive_id = |key: &SigningKey, cell| {
            Client::format_session_id(cell, &key.sign_message("id", idempotency_key))
        };
        // The sandboxes of earlier releases have an identity that derives from the API key.
        let earlier_id = derive_id(api_signing_key, None);
        if ignore_not_found(self.client.get_session(&earlier_id).await)?.is_some() {
            return Ok(CreateIdentity::new(earlier_id, hash_options(api_signing_key)));
        }
        let region_id = cluster.region.as_ref().unwrap_or(&cluster.id);
        let key = SigningKey::new("sandplane e2b idempotency v1", region_id.as_str());
        let mut identity = CreateIdentity::new(derive_id(&key, snapshot_cell), hash_options(&key));
        if cluster.region.is_some() {
            let region = self.client.get_cell().await?.region;
            let cells = region.list_cells().map(|(number, _)| Some(number)).chain([None]);
            let mut ids = Vec::from_iter(cells.map(|cell| derive_id(&key, cell)));
            let sessions = self.list_existing_sessions(&ids).await?;
            let get_rank =
                |session: &Session| (is_incomplete(session), session.dead_reason.is_some());
            if let Some(session) = sessions.into_iter().min_by_key(get_rank) {
                (identity.id, identity.is_repeat) = (session.id, true);
            }
            ids.retain(|id| *id != identity.id);
            identity.alternative_ids = ids;
        }
        Ok(identity)
    }

    async fn list_existing_sessions(&self, ids: &[SessionId]) -> Result<Vec<Session>, E2bError> {
        let reads =
            ids.iter().map(|id| async { ignore_not_found(self.client.get_session(id).await) });
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// Refuses to complete `session` if its key has another. Each request checks this after its create, so at
    /// most one of two concurrent ones succeeds, even if they have selected different cells.
    pub(crate) async fn require_unique_session(
        &self,
        identity: &CreateIdentity,
        session: &Session,
    ) -> Result<(), E2bError> {
        if !is_incomplete(session) {
            return Ok(());
        }
        let Some(other) = self.list_existing_sessions(&identity.alternative_ids).await?.pop()
        else {
            return Ok(());
        };
        let message = format!(
            "concurrent requests with the Idempotency-Key have created the sandboxes {} and {}, because \
             their template changed; repeat the request, and if this persists, kill both and use another key",
            self.format_sandbox_id(&session.id),
            self.format_sandbox_id(&other.id)
        );
        Err(ErrorCode::AlreadyExists.with_message(message).into())
    }
}
