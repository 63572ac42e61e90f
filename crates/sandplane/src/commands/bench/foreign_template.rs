//! Templates that another release of the program uploads, so that they have its snapshot format.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use sandplane_client::ClientConfig;
use sandplane_protocol::guest::ByteRange;
use sandplane_runtime_tokio::S3Config;
use sandplane_workload::{Extent, TemplateImage};

const WRITE_BYTES: u64 = 4 << 20;

/// Writes `image` to raw files in `directory`, and runs `template build` of `program`. It blocks.
pub(super) fn build_template_with(
    program: &Path,
    image: &TemplateImage,
    directory: &Path,
    cluster: &ClientConfig,
    s3: &S3Config,
) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(directory)?;
    let paths = ["memory", "disk"].map(|name| directory.path().join(name));
    let files = [File::create(&paths[0])?, File::create(&paths[1])?];
    for &Extent { range, fill } in &image.extents {
        let end = range.offset + range.length;
        for offset in (range.offset..end).step_by(WRITE_BYTES as usize) {
            let range = ByteRange { offset, length: WRITE_BYTES.min(end - offset), ..range };
            let bytes = Extent { range, fill }.generate_bytes();
            files[range.device as usize].write_all_at(&bytes, offset)?;
        }
    }
    let size = image.geometry.size;
    let output = Command::new(program)
        .args(["template", "build", image.name.as_str()])
        .args(["--memory", &size.memory_bytes.to_string(), "--disk", &size.disk_bytes.to_string()])
        .args(["--memory-image".as_ref(), paths[0].as_path()])
        .args(["--disk-image".as_ref(), paths[1].as_path()])
        .args(["--coordinators", &cluster.coordinator_urls.join(",")])
        .args(s3.endpoint.iter().flat_map(|endpoint| ["--s3-endpoint", endpoint]))
        .args(s3.ca_file.iter().flat_map(|path| ["--s3-ca-file".as_ref(), path.as_path()]))
        .args(["--s3-region", &s3.region, "--s3-bucket", &s3.bucket])
        .args(["--s3-access-key-id", &s3.credentials.access_key_id])
        // This process has already checked the URLs against its own flags.
        .args(["--allow-plaintext", "--s3-allow-plaintext"])
        .env("SANDPLANE_API_TOKEN", cluster.api_token.expose_secret())
        .env("SANDPLANE_S3_SECRET_KEY", &s3.credentials.secret_access_key)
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
