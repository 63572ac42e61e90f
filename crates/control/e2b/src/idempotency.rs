//! The sandbox that an `Idempotency-Key` names.

use sandplane_lifecycle::SessionId;
use sandplane_protocol::ErrorCode;

use crate::Adapter;
use crate::credentials::SigningKey;
use crate::error::E2bError;
use crate::lifecycle::parse_id;
use crate::options::CreateOptions;

/// What two requests for the same sandbox have in common.
pub(crate) struct CreateIdentity {
    pub(crate) id: SessionId,
    pub(crate) options_hash: String,
}

impl Adapter {
    /// Derives the identity from the cluster's id, which is random and outlives an API key. The id of
    /// a sandbox with public ports must not be guessable.
    pub(crate) async fn identify_create(
        &self,
        idempotency_key: Option<&[u8]>,
        options: &CreateOptions,
    ) -> Result<CreateIdentity, E2bError> {
        let hash_options =
            |key: &SigningKey| key.sign_message("options", format!("{options:?}").as_bytes());
        let api_signing_key = &self.credentials.signing_key;
        let Some(idempotency_key) = idempotency_key else {
            let id = self.client.generate_session_id();
            return Ok(CreateIdentity { id, options_hash: hash_options(api_signing_key) });
        };
        let derive_identity = |key: &SigningKey| {
            let id = parse_id(&format!("s-{:.32}", key.sign_message("id", idempotency_key)));
            id.map(|id| CreateIdentity { id, options_hash: hash_options(key) })
        };
        // The sandboxes of earlier releases have an identity that derives from the API key.
        let stored_identity = derive_identity(api_signing_key)?;
        match self.client.get_session(&stored_identity.id).await {
            Ok(_) => return Ok(stored_identity),
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {}
            Err(error) => return Err(error.into()),
        }
        let cluster_id = self.client.get_cluster().await?.id;
        derive_identity(&SigningKey::new("sandplane e2b idempotency v1", cluster_id.as_str()))
    }
}
