//! Turning a VM's page accesses into a prediction of what its next resume needs first.

use sandplane_vm::{AccessedPages, PageSets};

use crate::EngineConfig;

/// Pages that the next resume probably needs first. The default keeps the parent's prediction.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WorkingSetHint {
    /// Most important first. The prediction ends where `working_set_bytes` is reached.
    pub pages: Vec<PageSets>,
    /// The parent's prediction follows `pages` as far as it is in this set. `None` keeps all of it.
    pub retained_pages: Option<PageSets>,
}

/// How a VM came to be known to the agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum VmStart {
    /// The agent created it for a new session, so no resume has been observed.
    Created,
    /// The agent restored it from its session's snapshot.
    Resumed,
    /// An earlier agent started it, and its earlier accesses are unknown.
    #[default]
    Adopted,
}

/// The accesses of one VM that predict its next resume.
#[derive(Debug, Default)]
pub struct AccessLog {
    start: VmStart,
    is_first_answer_complete: bool,
    first_answer: PageSets,
    read_pages: PageSets,
    last_writes: RecentPages,
    /// Recorded only for [`VmStart::Created`].
    last_accesses: RecentPages,
}

/// Between half and all of the last `capacity` distinct pages, in three generations.
#[derive(Debug, Default)]
struct RecentPages {
    latest_sample: PageSets,
    newer: PageSets,
    older: PageSets,
}

fn count_pages(pages: &PageSets) -> u64 {
    pages.iter().map(|pages| pages.len()).sum()
}

fn add_pages(target: &mut PageSets, pages: &PageSets) {
    target.iter_mut().zip(pages).for_each(|(target, pages)| *target |= pages);
}

/// Removes the highest pages beyond `max_count`.
fn truncate_pages(pages: &mut PageSets, mut max_count: u64) {
    for pages in pages {
        pages.remove_biggest(pages.len().saturating_sub(max_count));
        max_count -= pages.len();
    }
}

impl RecentPages {
    fn add_sample(&mut self, mut sample: PageSets, capacity: u64) {
        if count_pages(&sample) == 0 {
            return;
        }
        truncate_pages(&mut sample, capacity.div_ceil(2));
        add_pages(&mut self.newer, &std::mem::replace(&mut self.latest_sample, sample));
        if count_pages(&self.newer) >= capacity / 2 {
            self.older = std::mem::take(&mut self.newer);
            truncate_pages(&mut self.older, capacity / 2);
        }
    }

    fn list_generations(&self) -> [PageSets; 3] {
        [self.latest_sample.clone(), self.newer.clone(), self.older.clone()]
    }
}

impl AccessLog {
    /// Creates an empty log.
    pub fn new(start: VmStart) -> Self {
        Self { start, ..Self::default() }
    }

    /// Returns whether accesses have been added to the first answer, and more can be.
    pub fn is_recording_first_answer(&self) -> bool {
        !self.is_first_answer_complete && count_pages(&self.first_answer) > 0
    }

    /// Ends the first answer, which can consist of several requests.
    pub fn complete_first_answer(&mut self) {
        self.is_first_answer_complete = true;
    }

    /// Adds the accesses since the previous sample, of which guest requests made at least some.
    pub fn add_sample(&mut self, sample: AccessedPages, config: &EngineConfig, page_bytes: u32) {
        let max_count = config.pages_per_working_set(page_bytes);
        let AccessedPages { mut read, written, .. } = sample;
        add_pages(&mut self.read_pages, &read);
        match self.start {
            VmStart::Created => {
                add_pages(&mut read, &written);
                self.last_accesses.add_sample(read, max_count / 2);
            }
            VmStart::Resumed if !self.is_first_answer_complete => {
                add_pages(&mut self.first_answer, &read);
                self.is_first_answer_complete = count_pages(&self.first_answer) >= max_count;
            }
            VmStart::Resumed | VmStart::Adopted => {}
        }
        let write_capacity = u64::from(config.working_set_slack_bytes / 2 / page_bytes);
        self.last_writes.add_sample(written, write_capacity.max(2));
    }

    /// Returns the hint for a snapshot of the VM.
    ///
    /// A page of the parent's prediction stays if the VM has read it at any time. A delay that ends
    /// the first answer early therefore does not shrink the prediction.
    pub fn create_hint(&self) -> WorkingSetHint {
        let mut pages = vec![self.first_answer.clone()];
        pages.extend(self.last_writes.list_generations());
        pages.extend(self.last_accesses.list_generations());
        let retained_pages = match self.start {
            VmStart::Created => Some(PageSets::default()),
            VmStart::Resumed if count_pages(&self.first_answer) > 0 => {
                Some(self.read_pages.clone())
            }
            VmStart::Resumed | VmStart::Adopted => None,
        };
        WorkingSetHint { pages, retained_pages }
    }
}
