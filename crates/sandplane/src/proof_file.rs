//! The file that keeps a replica's restart proof between two processes (R39).

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use sandplane_consensus::RestartProof;

/// A file in memory, which neither a reboot nor a restore of a disk preserves.
pub(crate) struct ProofFile(PathBuf);

impl ProofFile {
    /// Creates `runtime_dir` if necessary. `data_dir` must exist.
    pub(crate) fn open(
        runtime_dir: &Path,
        data_dir: &Path,
        replica_id: u64,
    ) -> anyhow::Result<Self> {
        let describe = || format!("cannot use --runtime-dir {}", runtime_dir.display());
        fs::create_dir_all(runtime_dir).with_context(describe)?;
        let directory = runtime_dir.canonicalize().with_context(describe)?;
        let file_system = rustix::fs::statfs(&directory).with_context(describe)?;
        ensure!(
            file_system.f_type == libc::TMPFS_MAGIC
                && !directory.starts_with(data_dir.canonicalize()?),
            "--runtime-dir {} must be on a tmpfs, such as /run, and outside --data-dir",
            runtime_dir.display()
        );
        Ok(Self(directory.join(format!("restart-proof-{replica_id}"))))
    }

    /// Removes the file and returns its proof. One that an interrupted write has left is ignored.
    pub(crate) fn take_proof(&self) -> anyhow::Result<Option<RestartProof>> {
        let bytes = match fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", self.0.display()))?,
        };
        fs::remove_file(&self.0).with_context(|| format!("cannot remove {}", self.0.display()))?;
        Ok(bytes.try_into().ok().map(RestartProof))
    }

    pub(crate) fn store_proof(&self, proof: RestartProof) {
        if let Err(error) = fs::write(&self.0, proof.0) {
            let path = self.0.display();
            tracing::warn!(%path, %error, "cannot store the restart proof; the next start needs all peers");
        }
    }
}
