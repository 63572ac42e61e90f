//! The sessions and templates of a workload, as pure functions of the seed and an index.

use std::ops::Range;

use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_lifecycle::{SessionId, TemplateName, VmSize};
use sandplane_protocol::guest::{BackgroundWrites, ByteRange, Device};
use sandplane_vm::{Geometry, PageSets};

use super::layout::{DataScale, DeviceLayout, MAX_RUN_COUNT, round_randomly};
use crate::content::{Extent, Fill, mix};
use crate::file::{Number, SessionClass, TemplateFamily, Workload};

/// The independent random streams of one session.
#[derive(Clone, Copy)]
pub(super) enum Stream {
    Sandbox,
    WorkingSet,
    /// One per work period.
    Schedule,
    /// One per work period.
    Requests,
    /// One per initial period.
    History,
    /// One per timeline entry, independent of the sessions.
    Timeline,
    /// The requests of the setup or the warm-up.
    Setup,
}

/// A base image that an environment uploads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TemplateImage {
    /// The family's name and a hash of the geometry and contents.
    pub name: TemplateName,
    /// Sizes of the devices and pages.
    pub geometry: Geometry,
    /// The contents.
    pub extents: Vec<Extent>,
    /// The pages that the first answer of one trial session read, as a template build records them.
    pub working_set: PageSets,
}

/// A session at the start of the measurement.
#[derive(Clone, Debug)]
pub struct InitialSession {
    /// The session's id.
    pub id: SessionId,
    /// Whether it has a VM. Otherwise it is idle.
    pub is_active: bool,
    /// Sizes of its devices and pages.
    pub geometry: Geometry,
    /// Its base image.
    pub template: Option<TemplateImage>,
    /// Its own data, which does not overlap the template's.
    pub extents: Vec<Extent>,
    /// Number of times that it was resumed before.
    pub resume_count: u64,
    pub(super) layouts: [DeviceLayout; 2],
    /// Selects its template, data and working set; below [`DataScale::initial_version_count`].
    pub version: u64,
}

impl InitialSession {
    /// Returns the template's extents and its own. A preloaded session holds these, and then the
    /// writes of its initial periods, at `write_sequence` 0.
    pub fn list_all_extents(&self) -> Vec<Extent> {
        let template_extents = self.template.iter().flat_map(|template| &template.extents);
        template_extents.chain(&self.extents).copied().collect()
    }
}

/// All sessions of a workload. It stores nothing per session.
#[derive(Clone, Debug)]
pub struct Population {
    pub(super) workload: Workload,
    pub(super) scale: DataScale,
    id_prefix: SessionId,
    /// The session indexes of each class.
    pub(super) class_ranges: Vec<Range<u32>>,
}

impl Population {
    /// Describes the sessions of a valid `workload`. Their ids are `{id_prefix}-{index}`.
    pub fn new(workload: Workload, scale: DataScale, id_prefix: SessionId) -> Self {
        let mut end = 0;
        let allocate_range = |class: &SessionClass| {
            let start = end;
            end += class.session_count.get();
            start..end
        };
        let class_ranges = workload.classes.iter().map(allocate_range).collect();
        Self { workload, scale, id_prefix, class_ranges }
    }

    /// Returns the number of sessions.
    pub fn session_count(&self) -> u32 {
        self.class_ranges.last().map_or(0, |range| range.end)
    }

    /// Returns every image that a session can have.
    pub fn list_templates(&self) -> Vec<TemplateImage> {
        let mut images = Vec::new();
        for class in &self.workload.classes {
            let Some((family_index, family)) = self.find_family(class) else { continue };
            let ranks = 0..family.count.get();
            images.extend(ranks.map(|rank| self.create_template(class, family_index, rank)));
        }
        images.sort_by(|first, second| first.name.cmp(&second.name));
        images.dedup();
        images
    }

    /// Generates the session with `index`, which is below [`Self::session_count`].
    pub fn describe_session(&self, index: u32) -> InitialSession {
        let class = self.get_class(index);
        let (sandbox, scale) = (&class.sandbox, self.scale);
        let version = u64::from(index) % scale.initial_version_count;
        let mut rng = self.create_rng(0, Stream::Sandbox, version);
        let family = self.find_family(class);
        let template = family.map(|(family_index, family)| {
            let rank = draw_zipf_rank(family.count.get(), family.popularity_skew, &mut rng);
            self.create_template(class, family_index, rank)
        });
        let key = mix(self.workload.seed, version);
        let fill = Fill { key, entropy: scale.to_entropy(sandbox.content) };
        let layouts = Device::ALL.map(|device| {
            let usable_end = self.get_usable_pages(class, device);
            let template_end =
                family.map_or(0, |(_, family)| self.get_template_pages(family, device));
            let template_end = template_end.min(usable_end);
            let resident = [&sandbox.resident_memory, &sandbox.resident_disk][device as usize];
            let own_pages = scale.draw_pages(resident.draw(&mut rng), &mut rng);
            let resident_end = template_end.saturating_add(own_pages).min(usable_end);
            DeviceLayout { template_end, resident_end, usable_end }
        });
        InitialSession {
            id: self.get_session_id(index),
            is_active: self.is_initially_active(index),
            geometry: self.get_geometry(class),
            template,
            extents: self.create_extents(fill, layouts.map(|it| it.template_end..it.resident_end)),
            resume_count: round_randomly(sandbox.snapshot_history.draw(&mut rng), &mut rng),
            layouts,
            version,
        }
    }

    /// Returns the working set that the session with `index` read at its earlier resumes.
    pub fn get_initial_working_set(&self, index: u32) -> Vec<ByteRange> {
        let InitialSession { layouts, version, template, .. } = self.describe_session(index);
        let mut rng = self.create_rng(0, Stream::WorkingSet, version);
        let parameters = &self.get_class(index).working_set;
        let size = parameters.size.draw(&mut rng);
        // A first answer must read data at every scale. For a preloaded session, to which the load
        // has not written, one of these pages stands for the last write.
        let page_count = self.scale.draw_pages(size, &mut rng).max(u64::from(size > 0.0));
        let template_count = (page_count as f64 * parameters.template_share.0) as u64;
        let mut runs = self.draw_reads(index, layouts, page_count - template_count, &mut rng);
        if let Some(extent) = template.as_ref().and_then(|it| it.extents.first())
            && template_count > 0
        {
            // The sessions of a template read the same runs of it, as far as their sizes allow.
            let mut template_rng = ChaCha8Rng::seed_from_u64(extent.fill.key);
            runs.extend(self.scale.draw_nested_runs(
                layouts.map(|layout| layout.template_end),
                template_count,
                &parameters.run_pages,
                &mut template_rng,
            ));
            runs.shuffle(&mut rng);
        }
        runs
    }

    /// Draws runs of `page_count` pages in total from the session's own resident data.
    pub(super) fn draw_reads(
        &self,
        index: u32,
        layouts: [DeviceLayout; 2],
        page_count: u64,
        rng: &mut impl Rng,
    ) -> Vec<ByteRange> {
        let [memory_pages, disk_pages] = layouts.map(|it| it.resident_end - it.template_end);
        let disk_share = disk_pages as f64 / (memory_pages + disk_pages).max(1) as f64;
        let disk_count = ((page_count as f64 * disk_share) as u64).min(page_count);
        let run_limits = (&self.get_class(index).working_set.run_pages, MAX_RUN_COUNT);
        let mut runs = Vec::new();
        for (device, count) in Device::ALL.into_iter().zip([page_count - disk_count, disk_count]) {
            let region = layouts[device as usize].get_region(1.0, count);
            runs.extend(self.scale.draw_runs(device, region, count, run_limits, rng));
        }
        runs
    }

    /// Returns writes like those of one work period of the session with `index`.
    pub fn draw_sample_writes(&self, index: u32) -> Vec<Extent> {
        let mut rng = self.create_rng(index, Stream::History, 0);
        self.draw_writes(index, self.describe_session(index).layouts, &mut rng)
    }

    /// Draws the writes of one work period, in the order in which they are sent.
    pub(super) fn draw_writes(
        &self,
        index: u32,
        layouts: [DeviceLayout; 2],
        rng: &mut impl Rng,
    ) -> Vec<Extent> {
        let SessionClass { sandbox, writes, .. } = self.get_class(index);
        let entropy = self.scale.to_entropy(sandbox.content);
        let run_limits = (&writes.run_pages, self.scale.max_write_run_count);
        let mut extents = Vec::new();
        for (device, size) in Device::ALL.into_iter().zip([&writes.memory, &writes.disk]) {
            let page_count = self.scale.draw_pages(size.draw(rng), rng);
            let region = layouts[device as usize].get_region(writes.hot_share.0, page_count);
            for range in self.scale.draw_runs(device, region, page_count, run_limits, rng) {
                for _ in 0..round_randomly(writes.writes_per_page.0, rng) {
                    extents.push(Extent { range, fill: Fill { key: rng.random(), entropy } });
                }
            }
        }
        extents.shuffle(rng);
        extents
    }

    /// Returns the sizes of the leading parts of the devices that only the load writes.
    pub(super) fn get_compared_size(&self, index: u32) -> VmSize {
        let class = self.get_class(index);
        let mut size = self.get_geometry(class).size;
        if let Some(writes) = self.get_background_writes(index) {
            size.memory_bytes = writes.range.offset;
        }
        size
    }

    pub(super) fn get_background_writes(&self, index: u32) -> Option<BackgroundWrites> {
        let class = self.get_class(index);
        let end = class.sandbox.memory_size.0.div_ceil(self.scale.bytes_per_page);
        let pages = self.get_usable_pages(class, Device::Memory)..end;
        let rate = u128::from(class.writes.background_per_minute.0);
        let rate =
            (rate * u128::from(self.scale.page_bytes)).div_ceil(self.scale.bytes_per_page.into());
        (rate > 0).then(|| BackgroundWrites {
            range: self.scale.to_range(Device::Memory, pages),
            bytes_per_minute: rate as u64,
        })
    }

    pub(super) fn get_session_id(&self, index: u32) -> SessionId {
        format!("{}-{index}", self.id_prefix).parse().expect("id_prefix leaves room for an index")
    }

    pub(super) fn get_class(&self, index: u32) -> &SessionClass {
        &self.workload.classes[self.get_class_index(index)]
    }

    pub(super) fn is_initially_active(&self, index: u32) -> bool {
        let class_index = self.get_class_index(index);
        index - self.class_ranges[class_index].start
            < self.workload.classes[class_index].active_count
    }

    pub(super) fn create_rng(&self, index: u32, stream: Stream, number: u64) -> ChaCha8Rng {
        let keys = [index.into(), stream as u64, number];
        ChaCha8Rng::seed_from_u64(keys.into_iter().fold(self.workload.seed, mix))
    }

    fn get_class_index(&self, index: u32) -> usize {
        self.class_ranges.partition_point(|range| range.end <= index)
    }

    fn find_family(&self, class: &SessionClass) -> Option<(usize, &TemplateFamily)> {
        let name = class.sandbox.template.as_ref()?;
        self.workload.templates.iter().enumerate().find(|(_, family)| family.name == *name)
    }

    fn get_geometry(&self, class: &SessionClass) -> Geometry {
        let size = VmSize {
            memory_bytes: self.scale.to_device_bytes(class.sandbox.memory_size.0),
            disk_bytes: self.scale.to_device_bytes(class.sandbox.disk_size.0),
        };
        Geometry { size, page_bytes: self.scale.page_bytes }
    }

    fn get_usable_pages(&self, class: &SessionClass, device: Device) -> u64 {
        let SessionClass { sandbox, writes, .. } = class;
        self.scale.to_pages(match device {
            Device::Memory if writes.background_per_minute.0 > 0 => {
                sandbox.memory_size.0 - writes.background_size.0
            }
            Device::Memory => sandbox.memory_size.0,
            Device::Disk => sandbox.disk_size.0,
        })
    }

    fn get_template_pages(&self, family: &TemplateFamily, device: Device) -> u64 {
        self.scale.to_pages([family.resident_memory, family.resident_disk][device as usize].0)
    }

    fn create_extents(&self, fill: Fill, pages: [Range<u64>; 2]) -> Vec<Extent> {
        let devices = Device::ALL.into_iter().zip(pages).filter(|(_, pages)| !pages.is_empty());
        devices
            .map(|(device, pages)| Extent { range: self.scale.to_range(device, pages), fill })
            .collect()
    }

    fn create_template(
        &self,
        class: &SessionClass,
        family_index: usize,
        rank: u32,
    ) -> TemplateImage {
        let family = &self.workload.templates[family_index];
        let geometry = self.get_geometry(class);
        let entropy = self.scale.to_entropy(family.content);
        let page_counts = Device::ALL.map(|device| self.get_template_pages(family, device));
        // Everything that determines the image is in its name, so a cluster can keep it.
        let parameters = [
            family_index as u64,
            rank.into(),
            geometry.size.memory_bytes,
            geometry.size.disk_bytes,
            geometry.page_bytes.into(),
            entropy.random_pages.into(),
            u64::from(entropy.random_words) | u64::from(entropy.structured_words) << 8,
        ];
        let key = parameters.into_iter().chain(page_counts).fold(self.workload.seed, mix);
        let name = format!("{}-{key:016x}", family.name);
        let (parameters, mut working_set) = (&class.working_set, PageSets::default());
        let size = parameters.size.draw(&mut ChaCha8Rng::seed_from_u64(!key));
        let page_count = self.scale.to_pages((size * parameters.template_share.0) as u64);
        let (run_pages, mut rng) = (&parameters.run_pages, ChaCha8Rng::seed_from_u64(key));
        for run in self.scale.draw_nested_runs(page_counts, page_count, run_pages, &mut rng) {
            let to_page = |offset| (offset / u64::from(geometry.page_bytes)) as u32;
            let pages = to_page(run.offset)..to_page(run.offset + run.length);
            working_set[run.device as usize].insert_range(pages);
        }
        TemplateImage {
            working_set,
            name: name.parse().expect("a family's name leaves room for the hash"),
            geometry,
            extents: self.create_extents(Fill { key, entropy }, page_counts.map(|count| 0..count)),
        }
    }
}

/// Draws a rank below `count`; rank 0 is the most frequent.
pub(crate) fn draw_zipf_rank(count: u32, skew: Number, rng: &mut impl Rng) -> u32 {
    let ranks = rand_distr::Zipf::new(f64::from(count), skew.0);
    let rank = rng.sample(ranks.expect("count is positive and skew is not negative")) as u32;
    rank.clamp(1, count) - 1
}
