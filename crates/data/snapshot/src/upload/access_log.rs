//! Turning a VM's page accesses into the hint from which an upload predicts its next resume.

use sandplane_vm::{AccessedPages, PageSets};

use crate::EngineConfig;

/// What one VM has accessed since its create or resume. The default keeps the parent's prediction.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WorkingSetHint {
    /// The pages that the first answer after the resume read.
    pub first_answer: PageSets,
    /// Pages that the next first answer probably reads, although none was observed. They replace the
    /// parent's working set. This is the only field that applies to a template.
    pub expected_pages: PageSets,
    /// The latest writes, which join the working set.
    pub last_writes: PageSets,
    /// Every page that was read.
    pub read_pages: PageSets,
    /// Every page that was written.
    pub written_pages: PageSets,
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
    written_pages: PageSets,
    last_writes: RecentPages,
    /// Recorded only for [`VmStart::Created`].
    last_reads: RecentPages,
}

/// The pages of the latest samples, in three generations of at most `max_count` pages each.
#[derive(Debug, Default)]
struct RecentPages {
    latest_sample: PageSets,
    newer: PageSets,
    older: PageSets,
    max_count: u64,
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
    fn add_sample(&mut self, mut sample: PageSets, max_count: u64) {
        if count_pages(&sample) == 0 {
            return;
        }
        self.max_count = max_count;
        truncate_pages(&mut sample, max_count);
        add_pages(&mut self.newer, &std::mem::replace(&mut self.latest_sample, sample));
        if count_pages(&self.newer) >= max_count {
            self.older = std::mem::take(&mut self.newer);
            truncate_pages(&mut self.older, max_count);
        }
    }

    /// Returns at most `max_count` pages, from the latest generation to the oldest.
    fn select_pages(&self) -> PageSets {
        let mut selected = self.latest_sample.clone();
        for generation in [&self.newer, &self.older] {
            let mut pages = std::array::from_fn(|index| &generation[index] - &selected[index]);
            truncate_pages(&mut pages, self.max_count - count_pages(&selected));
            add_pages(&mut selected, &pages);
        }
        selected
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
        let AccessedPages { read, written, .. } = sample;
        add_pages(&mut self.read_pages, &read);
        add_pages(&mut self.written_pages, &written);
        match self.start {
            VmStart::Created => self.last_reads.add_sample(read, max_count),
            VmStart::Resumed if !self.is_first_answer_complete => {
                add_pages(&mut self.first_answer, &read);
                // A client that never pauses has no other end of its first answer.
                self.is_first_answer_complete = count_pages(&self.first_answer) >= max_count;
            }
            VmStart::Resumed | VmStart::Adopted => {}
        }
        let write_count = u64::from(config.working_set_slack_bytes / 2 / page_bytes);
        self.last_writes.add_sample(written, write_count.max(1).min(max_count));
    }

    /// Returns the hint for a snapshot of the VM.
    pub fn create_hint(&self) -> WorkingSetHint {
        WorkingSetHint {
            first_answer: self.first_answer.clone(),
            expected_pages: self.last_reads.select_pages(),
            last_writes: self.last_writes.select_pages(),
            read_pages: self.read_pages.clone(),
            written_pages: self.written_pages.clone(),
        }
    }
}
