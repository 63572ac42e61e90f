//! Choosing the pages of each part of a running VM's rewrite.
//!
//! The saved snapshot shows which pages the earlier parts have stored. The missing pages load beside the uploads, and
//! the size of a part follows the duration of the previous one. A part takes only pages that were read before its
//! capture, so that slow downloads delay the rewrite and no write.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, Either, MaybeDone, select};
use sandplane_lifecycle::{
    Assignment, Instant, Observation, RewritePartPlan, SessionId, SnapshotId, SnapshotOrigin,
};
use sandplane_runtime::Task;
use sandplane_snapshot::{PageSource, RestoreError, Rewrite, read_vm_origin};
use sandplane_testpoint::{publish_event, record_coverage};
use sandplane_vm::{Capture, CaptureInfo, Device, PageSets, Vm, VmError};

use super::rewrite::{
    CompletedCapture, MissingPageSupply, PageContents, count_pages, subtract_pages,
};
use crate::host::{Host, VmSlot};

/// A part has at most this many times the pages of the previous one.
const MAX_GROWTH_FACTOR: u64 = 4;
/// A prefetch holds at most this many times `rewrite_part_bytes` in memory.
const MAX_PREFETCH_FACTOR: u64 = 16;
/// A part may have one unchanged page for this many changed ones, so that no guest's writes starve its rewrite.
const CHANGED_PAGES_PER_UNCHANGED_PAGE: u64 = 2;

/// The event that a host publishes to the simulator once it has captured a part of a rewrite.
pub struct CapturedRewritePart {
    /// The captured session.
    pub session: SessionId,
    /// The part's upload.
    pub id: SnapshotId,
    /// The upload of the first part.
    pub first_id: SnapshotId,
    /// Whether it leaves no readable page to a further part.
    pub is_last: bool,
}

/// What one part leaves to the next. Without it, that starts with the smallest size.
pub(crate) struct RewriteProgress {
    supply: MaybeDone<Task<MissingPageSupply>>,
    /// Reads some of the pages that `supply` has not installed.
    prefetch: Option<MaybeDone<Task<Prefetch>>>,
    /// Limit on the unchanged pages of the next part.
    max_page_count: u64,
    /// Whether the next part has no unchanged page until `supply` is done.
    is_waiting_for_supply: bool,
    /// Whether a part has found pages that only a full capture can read.
    requires_full_capture: bool,
}

/// The missing pages of one part.
#[derive(Default)]
struct Prefetch {
    pages: PageSets,
    /// It lacks the pages whose read has failed. The upload reads them again, and reports the error.
    contents: PageContents,
}

/// The kind of a rewrite's next upload.
pub(crate) enum RewriteStep {
    /// It stores every page.
    Whole(MissingPageSupply),
    Part(Box<RewritePart>),
}

pub(crate) struct RewritePart {
    progress: RewriteProgress,
    plan: RewritePartPlan,
    parent: Arc<PageSource>,
    /// The writer of the first part.
    first_writer: SnapshotOrigin,
    /// The pages of `parent` that no part has stored.
    old_pages: PageSets,
    min_page_count: u64,
    start_time: Instant,
    /// The numbers of changed and of unchanged pages, once the capture shows that a further part follows.
    page_counts: Option<(u64, u64)>,
}

fn intersect_pages(first: &PageSets, second: &PageSets) -> PageSets {
    [0, 1].map(|index| &first[index] & &second[index])
}

fn add_pages(target: &mut PageSets, pages: &PageSets) {
    target.iter_mut().zip(pages).for_each(|(target, pages)| *target |= pages);
}

/// Returns the first `remaining_count` of `pages`, and subtracts their number from it.
fn take_first_pages(pages: PageSets, remaining_count: &mut u64) -> PageSets {
    pages.map(|mut pages| {
        if let Some(end) = u32::try_from(*remaining_count).ok().and_then(|it| pages.select(it)) {
            pages.remove_range(end..);
        }
        *remaining_count -= pages.len();
        pages
    })
}

fn start_supply(host: &Host, slot: &VmSlot, vm: Arc<dyn Vm>) -> MaybeDone<Task<MissingPageSupply>> {
    let Some(paging) = slot.paging.lock().upgrade() else {
        return MaybeDone::Done(MissingPageSupply::default());
    };
    future::maybe_done(host.runtime.spawn(async move {
        match select(pin!(paging.supply_missing_pages()), vm.wait_for_exit()).await {
            Either::Left((supply, _)) => supply,
            Either::Right(_) => MissingPageSupply::default(),
        }
    }))
}

/// Starts to read at most `page_count` of the `old_pages` that `vm` lacks. Returns `None` if `supply` has none.
async fn start_prefetch(
    host: &Host,
    vm: &dyn Vm,
    supply: &MissingPageSupply,
    old_pages: &PageSets,
    mut page_count: u64,
) -> Option<MaybeDone<Task<Prefetch>>> {
    let pager = vm.get_pager().filter(|_| !supply.readable_parts.is_empty())?;
    let missing_pages = intersect_pages(old_pages, &pager.get_missing_pages().await.ok()?.pages);
    let (mut prefetch, mut parts) = (Prefetch::default(), Vec::new());
    for (source, pages) in &supply.readable_parts {
        let pages = take_first_pages(intersect_pages(pages, &missing_pages), &mut page_count);
        add_pages(&mut prefetch.pages, &pages);
        parts.extend(Device::ALL.map(|it| (source.clone(), it, pages[it as usize].clone())));
    }
    parts.retain(|(_, _, pages)| !pages.is_empty());
    if parts.is_empty() {
        return None;
    }
    let (engine, geometry) = (host.engine.clone(), vm.geometry());
    Some(future::maybe_done(host.runtime.spawn(async move {
        for (source, device, pages) in parts {
            let mut result = engine.read_source_pages(&source, geometry, device, &pages).await;
            while matches!(result, Err(RestoreError::Stalled(_))) {
                result = engine.read_source_pages(&source, geometry, device, &pages).await;
            }
            let Ok(data) = result else { continue };
            let chunks = data.chunks(geometry.page_bytes as usize).map(|it| data.slice_ref(it));
            prefetch.contents[device as usize].extend(pages.iter().zip(chunks));
        }
        prefetch
    })))
}

/// Returns `None` if the rewrite cannot be split, or if the VM is too small for that.
pub(crate) async fn prepare_rewrite_step(
    host: &Host,
    slot: &VmSlot,
    assignment: &Assignment,
    plan: RewritePartPlan,
    progress: Option<RewriteProgress>,
) -> Option<RewriteStep> {
    let (vm, parent) = (slot.vm.lock().clone()?, assignment.parent()?);
    let geometry = vm.geometry();
    let min_page_count =
        u64::from(host.config.snapshot.rewrite_part_bytes / geometry.page_bytes).max(1);
    if Device::ALL.map(|device| geometry.page_count(device)).iter().sum::<u64>() <= min_page_count
        || progress.as_ref().is_some_and(|progress| progress.requires_full_capture)
        || count_pages(&slot.unrepairable_pages.lock()) > 0
    {
        return None;
    }
    // A recovered session can name another template than that of its VM.
    if assignment.saved.is_none() && read_vm_origin(&*vm).await.ok()?.base.as_ref() != Some(parent)
    {
        return None;
    }
    let manifest_copy = slot.upload_handle.get_part_manifest();
    let parent = host.engine.open_rewrite_source(parent, manifest_copy).await.ok()?;
    let first_writer =
        SnapshotOrigin::Session { session: assignment.session.clone(), id: plan.first_id };
    let old_pages = parent.select_pages_stored_before(&first_writer);
    let is_small = progress.is_none() && count_pages(&old_pages) <= min_page_count;
    let mut progress = progress.unwrap_or_else(|| RewriteProgress {
        supply: start_supply(host, slot, vm.clone()),
        prefetch: None,
        max_page_count: min_page_count,
        is_waiting_for_supply: is_small,
        requires_full_capture: false,
    });
    // The other half is left for the upload.
    let (start_time, read_timeout) = (host.runtime.now(), plan.target_duration / 2);
    if progress.is_waiting_for_supply {
        host.runtime.timeout(read_timeout, &mut progress.supply).await.ok();
    }
    // Not later, because the capture must hold the pages that a finished supply has installed.
    (&mut progress.supply).now_or_never();
    if is_small
        && !parent.has_pages_stored_since(&first_writer)
        && let Some(supply) = Pin::new(&mut progress.supply).take_output()
    {
        return Some(RewriteStep::Whole(supply));
    }
    if progress.prefetch.is_none()
        && let Some(supply) = Pin::new(&mut progress.supply).output_mut()
    {
        let page_count = progress.max_page_count.min(min_page_count * MAX_PREFETCH_FACTOR);
        progress.prefetch = start_prefetch(host, &*vm, supply, &old_pages, page_count).await;
    }
    if let Some(prefetch) = &mut progress.prefetch {
        let timeout = read_timeout.saturating_sub(host.runtime.now() - start_time);
        host.runtime.timeout(timeout, prefetch).await.ok();
    }
    Some(RewriteStep::Part(Box::new(RewritePart {
        progress,
        plan,
        parent,
        first_writer,
        old_pages,
        min_page_count,
        start_time,
        page_counts: None,
    })))
}

impl RewritePart {
    /// Adds this part's unchanged pages to the incremental `capture`. Also returns whether the snapshot
    /// will still refer to an object that is older than the rewrite.
    pub(crate) async fn complete_capture(
        &mut self,
        host: &Host,
        slot: &VmSlot,
        vm: &dyn Vm,
        id: SnapshotId,
        capture: Arc<dyn Capture>,
    ) -> Result<(Arc<dyn Capture>, Rewrite, bool), VmError> {
        let info = capture.info();
        if !info.is_incremental {
            return Ok((capture, Rewrite::default(), false));
        }
        let old_pages = subtract_pages(&self.old_pages, &info.pages);
        let prefetch = self.progress.prefetch.take_if(|it| matches!(it, MaybeDone::Done(_)));
        let prefetch = prefetch.and_then(|it| pin!(it).take_output()).unwrap_or_default();
        let mut remaining_count =
            self.progress.max_page_count.saturating_sub(count_pages(&prefetch.pages));
        let mut added_pages =
            take_first_pages(intersect_pages(&old_pages, &info.clean_pages), &mut remaining_count);
        let memory_pages = &mut added_pages[Device::Memory as usize];
        // The next capture has these as changed pages.
        let overwritten_pages = capture.preserve_memory(memory_pages).await;
        *memory_pages -= &overwritten_pages;

        let supply = Pin::new(&mut self.progress.supply).output_mut();
        let (mut parts, mut unreadable_pages) = (Vec::new(), PageSets::default());
        let mut has_readable_missing_pages = false;
        if let Some((supply, pager)) = supply.as_deref().zip(vm.get_pager()) {
            // A page that is missing after the capture has never been written.
            let mut missing_pages =
                intersect_pages(&old_pages, &pager.get_missing_pages().await?.pages);
            for (source, pages) in &supply.readable_parts {
                let pages = intersect_pages(pages, &missing_pages);
                missing_pages = subtract_pages(&missing_pages, &pages);
                has_readable_missing_pages |= count_pages(&pages) > 0;
                let pages = intersect_pages(&pages, &prefetch.pages);
                add_pages(&mut added_pages, &pages);
                parts.push((source.clone(), pages));
            }
            if supply.inherited_source.is_some() {
                unreadable_pages = missing_pages;
            }
        }

        let added_count = count_pages(&added_pages);
        let inherited_count = count_pages(&old_pages) - added_count;
        let is_last = inherited_count == count_pages(&unreadable_pages);
        if !is_last {
            record_coverage("rewrite_split");
            self.page_counts = Some((count_pages(&info.pages), added_count));
            self.progress.is_waiting_for_supply = supply.is_none() && remaining_count > 0;
            self.progress.requires_full_capture = supply.is_some()
                && added_count == 0
                && overwritten_pages.is_empty()
                && !has_readable_missing_pages
                && count_pages(&prefetch.pages) == 0;
        }
        let first_id = self.plan.first_id;
        publish_event(|| CapturedRewritePart {
            session: slot.key.session.clone(),
            id,
            first_id,
            is_last,
        });
        host.observe(slot, Observation::RewritePartCaptured { is_last });
        let mut info = CaptureInfo { clean_pages: PageSets::default(), ..info.clone() };
        add_pages(&mut info.pages, &added_pages);
        let (engine, prefetched_pages) = (host.engine.clone(), prefetch.contents);
        let capture = CompletedCapture { engine, capture, parts, prefetched_pages, info };
        let rewrite = Rewrite {
            page_source: Some(self.parent.clone()),
            first_writer: Some(self.first_writer.clone()),
        };
        Ok((Arc::new(capture), rewrite, inherited_count > 0))
    }

    /// Returns whether a further part follows this captured one.
    pub(crate) fn has_next_part(&self) -> bool {
        self.page_counts.is_some()
    }

    /// Returns the progress for the next part, if any. This one is stored at `now`.
    pub(crate) fn finish_upload(self, now: Instant) -> Option<RewriteProgress> {
        let (changed_count, added_count) = self.page_counts?;
        let duration = (now - self.start_time).max(Duration::from_millis(1));
        let target_count = (changed_count + added_count) as f64
            * self.plan.target_duration.div_duration_f64(duration);
        let max_page_count = ((target_count as u64).saturating_sub(changed_count))
            .min(added_count * MAX_GROWTH_FACTOR)
            .max(changed_count / CHANGED_PAGES_PER_UNCHANGED_PAGE)
            .max(self.min_page_count);
        Some(RewriteProgress { max_page_count, ..self.progress })
    }
}
