//! The sandbox that an `Idempotency-Key` names.

use sandplane_client::Client;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::ErrorCode;

use crate::Adapter;
use crate::credentials::SigningKey;
use crate::error::E2bError;
use crate::options::CreateOptions;

/// What two requests for the same sandbox have in common.
pub(crate) struct CreateIdentity {
    pub(crate) id: SessionId,
    pub(crate) options_hash: String,
}

impl Adapter {
    /// Derives the identity from the id of the cluster or its region, which is random and outlives an API key. The id of
    /// a sandbox with public ports must not be guessable.
    pub(crate) async fn identify_create(
        &self,
        idempotency_key: Option<&[u8]>,
        options: &CreateOptions,
    ) -> Result<CreateIdentity, E2bError> {
        let hash_options =
            |key: &SigningKey| key.sign_message("options", format!("{options:?}").as_bytes());
        let api_signing_key = &self.credentials.signing_key;
        let cluster = self.client.get_cluster().await?;
        let snapshot_cell = match cluster.region {
            Some(_) => self.find_snapshot_cell(&options.template).await?,
            None => None,
        };
        let Some(idempotency_key) = idempotency_key else {
            let id = self.client.generate_session_id_in(snapshot_cell.or(cluster.cell));
            return Ok(CreateIdentity { id, options_hash: hash_options(api_signing_key) });
        };
        let derive_identity = |key: &SigningKey, cell| CreateIdentity {
            id: Client::format_session_id(cell, &key.sign_message("id", idempotency_key)),
            options_hash: hash_options(key),
        };
        let region_id = cluster.region.unwrap_or(cluster.id);
        let region_key = SigningKey::new("sandplane e2b idempotency v1", region_id.as_str());
        // The sandboxes of earlier releases have an identity that derives from the API key. One from a snapshot
        // names no cell if it is older than the region.
        let earlier_keys = [Some(api_signing_key), snapshot_cell.map(|_| &region_key)];
        for key in earlier_keys {
            let Some(identity) = key.map(|key| derive_identity(key, None)) else { continue };
            match self.client.get_session(&identity.id).await {
                Ok(_) => return Ok(identity),
                Err(error) if error.code() == Some(ErrorCode::NotFound) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(derive_identity(&region_key, snapshot_cell))
    }
}
