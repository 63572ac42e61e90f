//! `sandplane template`.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{ArgGroup, Args, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};
use sandplane_client::Client;
use sandplane_lifecycle::{
    InvalidName, ScopedName, SnapshotOrigin, TaggedName, TemplateName, TemplateTag, VmPlatform,
    VmSize,
};
use sandplane_protocol::api::{Template, TemplateList};
use sandplane_runtime::ObjectStore;
use sandplane_runtime_tokio::{S3Config, S3Store, create_runtime};
use sandplane_snapshot::{
    EngineConfig, ImageCapture, SnapshotEngine, UploadOptions, UploadRequest, WorkingSetHint,
    check_listable_name,
};
use sandplane_vm::{Capture, Geometry, PAGE_BYTES, PageSets, RoaringBitmap};
use sandplane_vm_qemu::{BuildStep, ContainerImage, StartCommand, TemplateInputs, build_template};

use crate::arguments::{ConnectionArguments, S3Arguments, parse_positive_duration, parse_size};
use crate::commands::driver::QemuArguments;
use crate::output::{OutputFormat, format_table, print_diagnostic};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const MARKER_TIMEOUT: Duration = Duration::from_secs(10);
/// The upload is abandoned when requests keep failing and none succeeds for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
pub(crate) struct TemplateArguments {
    #[command(subcommand)]
    command: TemplateCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
enum TemplateCommand {
    /// Build a template from a container image or a root file system and a kernel, or from raw image files, upload it and register it
    #[command(visible_alias = "upload")]
    Build(Box<BuildArguments>),
    /// List the builds of all templates
    List,
    /// Move tags of a template to one of its builds
    Tag {
        /// The build
        #[arg(value_name = "NAME[:TAG]")]
        source: TaggedName,
        /// The tags; `default` is the one that the name alone selects
        #[arg(required = true)]
        tags: Vec<TemplateTag>,
    },
    /// Remove one tag of a template, or all; sessions keep their builds
    Delete {
        /// The template, or one of its tags
        #[arg(value_name = "NAME[:TAG]", value_parser = parse_deletion_target)]
        target: (TemplateName, Option<TemplateTag>),
    },
}

#[derive(Args)]
#[command(group = ArgGroup::new("guest").args(["rootfs", "image"]).requires_all(["kernel", "guest_programs"]).conflicts_with_all(["memory_image", "disk_image"]))]
struct BuildArguments {
    /// The template's name, and the tag that moves to this build [default tag: default]
    #[arg(value_name = "NAME[:TAG]")]
    name: TaggedName,
    /// Root file system of a QEMU guest: a directory, or a tar archive such as `docker export` writes
    #[arg(long, value_name = "PATH")]
    rootfs: Option<PathBuf>,
    /// Container image of a QEMU guest: the archive of `docker save`, or an OCI layout or its archive
    #[arg(long, value_name = "PATH")]
    image: Option<PathBuf>,
    /// The guest's x86-64 Linux kernel image
    #[arg(long, value_name = "FILE", requires = "guest")]
    kernel: Option<PathBuf>,
    /// The kernel's module tree, unless its virtio and ext4 drivers are built in
    #[arg(long, value_name = "DIR", requires = "guest")]
    kernel_modules: Option<PathBuf>,
    /// Directory into which templates/build-guest-programs wrote the guest's init and agent
    #[arg(long, value_name = "DIR", requires = "guest")]
    guest_programs: Option<PathBuf>,
    /// An environment variable of every command; overrides an ENV of --image; can be repeated
    #[arg(long = "env", value_name = "NAME=VALUE", requires = "guest", value_parser = parse_variable)]
    environment: Vec<(String, String)>,
    /// A shell command that is started before the guest is saved, and so runs in every session
    #[arg(long, value_name = "COMMAND", requires_all = ["guest", "ready_command"])]
    start_command: Option<String>,
    /// A shell command that is repeated until it succeeds, before the guest is saved
    #[arg(long, value_name = "COMMAND", requires = "start_command")]
    ready_command: Option<String>,
    /// Limit on those repeats
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration, default_value = "5m")]
    ready_timeout: Duration,
    /// Raw memory image; the rest of the memory is zeros
    #[arg(long, value_name = "FILE", required_unless_present_any = ["disk_image", "guest"])]
    memory_image: Option<PathBuf>,
    /// Raw disk image; the rest of the disk is zeros
    #[arg(long, value_name = "FILE")]
    disk_image: Option<PathBuf>,
    /// Memory size
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = ByteSize(VmSize::DEFAULT.memory_bytes).to_string())]
    memory: u64,
    /// Disk size
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = ByteSize(VmSize::DEFAULT.disk_bytes).to_string())]
    disk: u64,
    #[command(flatten, next_help_heading = "Object store (with --coordinators)")]
    s3: S3Arguments,
    #[command(
        flatten,
        next_help_heading = "QEMU (with --rootfs or --image; the hosts need the same accelerator and machine type)"
    )]
    qemu: QemuArguments,
}

pub(crate) async fn run_template_command(arguments: TemplateArguments) -> anyhow::Result<()> {
    let TemplateArguments { command, format, connection } = arguments;
    let client = connection.create_client()?;
    let print_list =
        |list: TemplateList| format.print_result(&list, format_templates(&list.templates));
    let mut build = match command {
        TemplateCommand::Build(build) => build,
        TemplateCommand::List => return print_list(client.get_template_list().await?),
        TemplateCommand::Tag { source, tags } => {
            return print_list(client.tag_template(&source, &tags).await?)
                .context(crate::RequestApplied);
        }
        TemplateCommand::Delete { target: (name, tag) } => {
            let list = client.delete_template(&name, tag.as_ref()).await?;
            return print_list(list).context(crate::RequestApplied);
        }
    };
    build.name.name = build.name.name.qualify(&connection.tenant.clone().unwrap_or_default())?;
    let size = VmSize { memory_bytes: build.memory, disk_bytes: build.disk };
    let geometry = Geometry { size, page_bytes: PAGE_BYTES };
    let s3_config = connection.read_s3_config(&build.s3)?;
    // A region's builds are uploaded to its first cell, and copied from there.
    let first_cell = client.get_cell().await?.region.members.into_iter().next();
    let client = first_cell.map_or(Ok(client.clone()), |first| client.with_urls(first.urls))?;
    let template = match (build.rootfs.or(build.image.clone()), build.kernel, build.guest_programs)
    {
        (Some(source), Some(kernel), Some(guest_programs)) => {
            // This fails before the long build.
            check_listable_name(build.name.name.as_str())?;
            let image = build.image.map(|path| ContainerImage::import(&path)).transpose()?;
            let image_variables = image.iter().flat_map(|image| image.environment.clone());
            let start_command =
                build.start_command.zip(build.ready_command).map(|(command, ready_command)| {
                    StartCommand { command, ready_command, ready_timeout: build.ready_timeout }
                });
            let inputs = TemplateInputs {
                rootfs: image.as_ref().map_or(source, |image| image.rootfs.clone()),
                start_command,
                kernel,
                kernel_modules: build.kernel_modules,
                guest_programs,
                environment: image_variables.chain(build.environment).collect(),
                size,
            };
            let images =
                build_template(build.qemu.get_settings(), &inputs, print_build_step).await?;
            let [memory, disk] = &images.paths;
            let capture = ImageCapture::open(create_runtime(), geometry, Some(memory), Some(disk))?;
            let capture = Arc::new(capture.with_device_state(images.device_state));
            print_diagnostic("[3/3] Uploading the memory and the disk");
            let (platform, working_set) =
                (Some(images.platform), [images.working_set, RoaringBitmap::new()]);
            upload_template(&client, s3_config, build.name, platform, capture, working_set).await?
        }
        _ => {
            let (memory, disk) = (build.memory_image.as_deref(), build.disk_image.as_deref());
            let capture = ImageCapture::open(create_runtime(), geometry, memory, disk)?;
            let (capture, working_set) = (Arc::new(capture), PageSets::default());
            upload_template(&client, s3_config, build.name, None, capture, working_set).await?
        }
    };
    let operator = connection.connect(connection.create_client_config()?)?;
    (super::cell::distribute_builds(&operator, &|| connection.read_s3_config(&build.s3)).await)
        .context("the build has not reached all cells; run `sandplane cell sync`")
        .context(crate::RequestApplied)?;
    format
        .print_result(&template, format_templates(std::slice::from_ref(&template)))
        .context(crate::RequestApplied)
}

fn parse_variable(text: &str) -> anyhow::Result<(String, String)> {
    let (name, value) =
        text.split_once('=').filter(|(name, _)| !name.is_empty()).context("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

fn print_build_step(step: BuildStep) {
    print_diagnostic(match step {
        BuildStep::CreateDisk => "[1/3] Copying the root file system to the disk",
        BuildStep::Boot => "[2/3] Booting the guest",
    });
}

fn parse_deletion_target(text: &str) -> Result<(TemplateName, Option<TemplateTag>), InvalidName> {
    let TaggedName { name, tag } = text.parse()?;
    Ok((name, text.contains(':').then_some(tag)))
}

/// Uploads `capture` to the cluster's store and registers it as the build that `name` and `tag` select.
/// `working_set` has the pages that every session's first answer probably reads.
pub(crate) async fn upload_template(
    client: &Client,
    s3_config: S3Config,
    TaggedName { name, tag }: TaggedName,
    platform: Option<VmPlatform>,
    capture: Arc<dyn Capture>,
    working_set: PageSets,
) -> anyhow::Result<Template> {
    check_listable_name(name.as_str())?;
    let runtime = create_runtime();
    let store: Arc<dyn ObjectStore> = Arc::new(S3Store::new(s3_config)?);
    let engine = SnapshotEngine::new(
        runtime.clone(),
        store,
        client.get_cluster().await?.id,
        EngineConfig::default(),
    );
    wait_for_cluster_marker(client, &engine).await?;

    let size = capture.info().geometry.size;
    let total_bytes =
        capture.info().pages.iter().map(|pages| pages.len() * u64::from(PAGE_BYTES)).sum();
    // 53 bits are exact in every JSON parser.
    let origin = SnapshotOrigin::Template { name, upload_id: runtime.random_u64() >> 11, platform };
    let request =
        UploadRequest { origin, capture, parent: None, template: None, reuse_stored_packs: false };
    let working_set = WorkingSetHint { expected_pages: working_set, ..WorkingSetHint::default() };
    let options = UploadOptions { working_set, ..UploadOptions::default() };
    let upload = engine.upload_with_options(request, options);
    let snapshot = watch_upload(&engine, total_bytes, upload).await??;
    let template =
        Template::from_snapshot(&snapshot, size).context("the upload is not a template")?;
    Ok(client.register_template(&Template { tags: [tag].into(), ..template }).await?)
}

/// Fails if the store is unreachable, or is not the one that the cluster's hosts read.
pub(crate) async fn wait_for_cluster_marker(
    client: &Client,
    engine: &SnapshotEngine,
) -> anyhow::Result<()> {
    // A cluster that has just started may not be bound to its store yet.
    let start_time = Instant::now();
    loop {
        client.get_cluster().await?.store_id.inspect(|&id| engine.set_store_id(id));
        if engine.has_cluster_marker().await.context("cannot read from the object store")? {
            return Ok(());
        }
        ensure!(
            start_time.elapsed() < MARKER_TIMEOUT,
            "the bucket does not hold this cluster's marker object; check --s3-endpoint and --s3-bucket"
        );
        tokio::time::sleep(PROGRESS_INTERVAL).await;
    }
}

/// Shows the progress of `upload`, which by itself would retry forever.
async fn watch_upload<T>(
    engine: &SnapshotEngine,
    total_bytes: u64,
    upload: impl Future<Output = T>,
) -> anyhow::Result<T> {
    let style = ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes} {eta}")?;
    let bar = ProgressBar::new(total_bytes).with_style(style);
    let mut upload = pin!(upload);
    let mut previous = engine.stats();
    let mut first_failure_time = None;
    loop {
        if let Ok(output) = tokio::time::timeout(PROGRESS_INTERVAL, &mut upload).await {
            return Ok(output);
        }
        let stats = engine.stats();
        bar.set_position(stats.captured_bytes);
        if stats.uploaded_bytes > previous.uploaded_bytes {
            first_failure_time = None;
        } else if stats.retries > previous.retries {
            let stall_time = first_failure_time.get_or_insert_with(Instant::now).elapsed();
            ensure!(
                stall_time < STALL_TIMEOUT,
                "every upload request has failed for {STALL_TIMEOUT:?}"
            );
        }
        previous = stats;
    }
}

fn format_templates(templates: &[Template]) -> String {
    let rows = templates.iter().map(|template| {
        [
            template.name.to_string(),
            ByteSize(template.memory_bytes).to_string(),
            ByteSize(template.disk_bytes).to_string(),
            template.platform.as_ref().map_or("stand-in", VmPlatform::as_str).to_owned(),
            match Vec::from_iter(template.tags.iter().map(TemplateTag::as_str)).join(",") {
                tags if tags.is_empty() => "-".to_owned(),
                tags => tags,
            },
        ]
    });
    format_table(["NAME", "MEMORY", "DISK", "PLATFORM", "TAGS"], rows)
}
