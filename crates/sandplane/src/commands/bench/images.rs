//! Generated contents as raw files: templates for another release, and inputs for other tools.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use sandplane_client::ClientConfig;
use sandplane_protocol::guest::ByteRange;
use sandplane_runtime_tokio::S3Config;
use sandplane_workload::file::Workload;
use sandplane_workload::{DataScale, Extent, Population, TemplateImage};

const WRITE_BYTES: u64 = 4 << 20;

/// Writes `extents` in order to the files `memory` and `disk` of `directory`, which begin at
/// `start_offsets` of the devices, and returns their paths.
fn write_images(
    directory: &Path,
    extents: &[Extent],
    start_offsets: [u64; 2],
) -> io::Result<[PathBuf; 2]> {
    std::fs::create_dir_all(directory)?;
    let paths = ["memory", "disk"].map(|name| directory.join(name));
    let files = [File::create(&paths[0])?, File::create(&paths[1])?];
    for &Extent { range, fill } in extents {
        let (device, end) = (range.device as usize, range.offset + range.length);
        for offset in (range.offset..end).step_by(WRITE_BYTES as usize) {
            let range = ByteRange { offset, length: WRITE_BYTES.min(end - offset), ..range };
            let bytes = Extent { range, fill }.generate_bytes();
            files[device].write_all_at(&bytes, offset - start_offsets[device])?;
        }
    }
    Ok(paths)
}

/// Writes the first session's own data, without its template, to `directory/before`, and the same
/// after the writes of one work period to `directory/after`.
pub(super) fn export_session(workload: Workload, directory: &Path) -> anyhow::Result<()> {
    ensure!(!workload.classes.is_empty(), "--export-session needs a workload with a `class`");
    let population = Population::new(workload, DataScale::FULL, "export".parse()?);
    let session = population.describe_session(0);
    let mut start_offsets = [0; 2];
    for Extent { range, .. } in session.template.iter().flat_map(|template| &template.extents) {
        start_offsets[range.device as usize] = range.offset + range.length;
    }
    let written = [session.extents.clone(), population.draw_sample_writes(0)].concat();
    for (name, extents) in [("before", &session.extents), ("after", &written)] {
        write_images(&directory.join(name), extents, start_offsets)
            .with_context(|| format!("cannot write to {}", directory.display()))?;
    }
    Ok(())
}

/// Writes `image` to raw files in `directory`, and runs `template build` of `program`. It blocks.
pub(super) fn build_template_with(
    program: &Path,
    image: &TemplateImage,
    directory: &Path,
    cluster: &ClientConfig,
    s3: &S3Config,
) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(directory)?;
    let paths = write_images(directory.path(), &image.extents, [0; 2])?;
    let size = image.geometry.size;
    let key = s3.credentials.get_static_key().context("bench needs --s3-credentials static")?;
    let output = Command::new(program)
        .args(["template", "build", image.name.as_str()])
        .args(["--memory", &size.memory_bytes.to_string(), "--disk", &size.disk_bytes.to_string()])
        .args(["--memory-image".as_ref(), paths[0].as_path()])
        .args(["--disk-image".as_ref(), paths[1].as_path()])
        .args(["--coordinators", &cluster.coordinator_urls.join(",")])
        .args(s3.endpoint.iter().flat_map(|endpoint| ["--s3-endpoint", endpoint]))
        .args(s3.ca_file.iter().flat_map(|path| ["--s3-ca-file".as_ref(), path.as_path()]))
        .args(["--s3-region", &s3.region, "--s3-bucket", &s3.bucket])
        .args(["--s3-access-key-id", &key.access_key_id])
        .args(s3.is_virtual_hosted.then_some("--s3-virtual-hosted"))
        // This process has already checked the URLs against its own flags.
        .args(["--allow-plaintext", "--s3-allow-plaintext"])
        .env("SANDPLANE_API_TOKEN", cluster.api_token.expose_secret())
        .env("SANDPLANE_S3_SECRET_KEY", &key.secret_access_key)
        .stdin(Stdio::null())
        .output()
        .with_context(|| format!("cannot run {}", program.display()))?;
    ensure!(
        output.status.success(),
        "`{} template build` ended with {}: {}",
        program.display(),
        output.status,
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(())
}
