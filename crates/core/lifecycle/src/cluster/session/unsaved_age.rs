//! A session's bound on the age of its unsaved work. Its host enforces it.

use std::time::Duration;

use crate::cluster::transaction::Transaction;
use crate::timeouts::MAX_TIMEOUT;
use crate::{Generation, Refusal, Session, SessionId};

impl Session {
    /// Returns the bound that replaces its host's `max_unsaved_age`. Zero means no bound.
    pub fn max_unsaved_age(&self) -> Option<Duration> {
        self.extension().max_unsaved_age
    }

    /// Returns the version of [`Self::max_unsaved_age`].
    pub fn max_unsaved_age_generation(&self) -> Generation {
        self.extension().max_unsaved_age_generation
    }

    pub(crate) fn set_max_unsaved_age(&mut self, age: Option<Duration>) -> Result<(), Refusal> {
        if let Some(age) = age.filter(|&age| age > MAX_TIMEOUT) {
            return Err(Refusal::OutOfRange(format!(
                "max_unsaved_age is {age:?}, but must be at most {MAX_TIMEOUT:?}; 0 turns it off"
            )));
        }
        if self.max_unsaved_age() != age {
            self.extension_mut().max_unsaved_age = age;
        }
        Ok(())
    }
}

impl Transaction<'_> {
    pub(super) fn update_max_unsaved_age(
        &mut self,
        id: &SessionId,
        expected: Generation,
        age: Option<Duration>,
    ) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            session.check_not_dead()?;
            let current = session.max_unsaved_age_generation();
            if current.follows(expected) && session.max_unsaved_age() == age {
                return Ok(());
            }
            if expected != current {
                return Err(Refusal::StaleGeneration { expected, current });
            }
            transaction.keep_initial_settings(session);
            session.extension_mut().max_unsaved_age_generation = current.next();
            session.set_max_unsaved_age(age)
        })
    }
}
