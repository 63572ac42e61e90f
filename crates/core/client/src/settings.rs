//! Updating a setting whatever its generation is.

use std::time::Duration;

use sandplane_lifecycle::SessionId;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::Session;
use sandplane_runtime::Backoff;
use sandplane_testpoint::is_bug_planted;

use crate::{Client, ClientError, Outcome};

const INITIAL_REPEAT_DELAY: Duration = Duration::from_millis(2);
const MAX_REPEAT_DELAY: Duration = Duration::from_millis(250);

impl Client {
    /// Reads session `id` and calls `update` with it, until no other update comes between the two.
    ///
    /// An update whose outcome is unknown is not repeated, since it could revert the one that followed it.
    pub(crate) async fn update_setting<F: Future<Output = Result<Session, ClientError>>>(
        &self,
        id: &SessionId,
        update: impl Fn(Session) -> F,
    ) -> Result<Session, ClientError> {
        let deadline = self.runtime.now() + self.config.timeout;
        let mut backoff = Backoff::new(INITIAL_REPEAT_DELAY, MAX_REPEAT_DELAY);
        loop {
            match update(self.get_session(id).await?).await {
                Err(error) if error.code() != Some(ErrorCode::StaleEpoch) => return Err(error),
                Err(_) if is_bug_planted("client_drops_refused_setting") => {
                    return self.get_session(id).await;
                }
                Err(error)
                    if error.outcome == Outcome::NotApplied && self.runtime.now() < deadline =>
                {
                    backoff.wait(&self.runtime).await;
                }
                result => return result,
            }
        }
    }
}
