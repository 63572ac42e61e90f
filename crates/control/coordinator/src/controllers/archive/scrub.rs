//! Finding damage in the archive while the replicas can still replace it with a new base.

use std::time::Duration;

use sandplane_archive::{Archive, ArchiveEnd, ArchiveError};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{Archiver, get_known_end};

const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(60);
/// The pause after a scrub is this many times its duration, which bounds its load on the store.
const PAUSE_FACTOR: u32 = 20;
const END_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Archiver<'_> {
    /// Reads what a replay needs at the start of each term that this replica leads, and then periodically.
    pub(super) async fn scrub_archive(&self) {
        let runtime = &self.cluster.runtime;
        let scrub_repeatedly = |_| async {
            self.cluster.archive.wait_for_end(|_| true).await;
            while !is_bug_planted("r29_archive_is_not_scrubbed") {
                let Some(end) = self.get_writable_end() else {
                    runtime.sleep(END_POLL_INTERVAL).await;
                    continue;
                };
                let start_time = runtime.now();
                self.scrub_objects(&end).await;
                // Any time beyond the estimate is a stall of the store or of this replica, and no load.
                let max_duration = Archive::estimate_verification_duration(&end);
                let pause = (runtime.now() - start_time).min(max_duration) * PAUSE_FACTOR;
                runtime.sleep(pause.clamp(MIN_SCRUB_INTERVAL, super::bases::MAX_BASE_AGE)).await;
            }
        };
        self.cluster.run_while_leader(scrub_repeatedly).await;
    }

    async fn scrub_objects(&self, end: &ArchiveEnd) {
        let error = match self.archive.verify(end).await {
            Ok(()) | Err(ArchiveError::Store(_)) => return,
            Err(error) => error,
        };
        // A later base makes these objects unnecessary, and a store without the marker is another one.
        let timeline = end.position.timeline;
        let newest_base = get_known_end(self.cluster, timeline).and_then(|it| it.get_newest_base());
        if newest_base == end.get_newest_base()
            && matches!(self.engine.has_marker(timeline).await, Ok(true))
        {
            record_coverage("archive_damage_found");
            tracing::warn!(%error, "replacing the damaged archived log with a new base");
            self.damaged_base.set(newest_base);
        }
    }
}
