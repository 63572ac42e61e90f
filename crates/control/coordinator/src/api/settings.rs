//! Committing the update of a setting that has a generation.

use std::time::Duration;

use sandplane_lifecycle::{Generation, Refusal, Session, SessionCommand, SessionId};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Backoff;
use sandplane_testpoint::is_bug_planted;

use super::conversions::to_api_error;
use crate::controllers::recovery::read_recovered_state;
use crate::node::Node;

/// Limit on the proposals of one update without a generation, each of which another update can precede.
const MAX_PROPOSAL_COUNT: usize = 32;
const INITIAL_REPEAT_DELAY: Duration = Duration::from_millis(2);
const MAX_REPEAT_DELAY: Duration = Duration::from_millis(250);

/// Commits the update of a setting at `expected_generation`, or else at its current generation.
pub(super) async fn commit_setting(
    node: &Node,
    id: &SessionId,
    expected_generation: Option<Generation>,
    get_generation: fn(&Session) -> Generation,
    create_command: impl Fn(Generation) -> SessionCommand,
) -> Result<(), ApiError> {
    if let Some(generation) = expected_generation {
        return super::commit(node, create_command(generation)).await.map(drop);
    }
    let mut backoff = Backoff::new(INITIAL_REPEAT_DELAY, MAX_REPEAT_DELAY);
    for _ in 0..MAX_PROPOSAL_COUNT {
        let session = read_recovered_state(node).await?.require_session(id);
        let generation = get_generation(&*session.map_err(to_api_error)?);
        match node.propose(create_command(generation)).await? {
            Err(Refusal::StaleGeneration { .. }) if is_bug_planted("refused_setting_succeeds") => {
                return Ok(());
            }
            Err(Refusal::StaleGeneration { .. }) => backoff.wait(&node.runtime).await,
            outcome => return outcome.map(drop).map_err(to_api_error),
        }
    }
    Err(ErrorCode::Overloaded.with_message(format_args!(
        "other updates of this setting of session {id} have preceded {MAX_PROPOSAL_COUNT} attempts"
    )))
}
