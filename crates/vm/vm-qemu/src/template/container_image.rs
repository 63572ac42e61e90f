//! Reading a container image: an OCI layout or the output of `docker save`, as a directory or an archive.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::layers::{merge_layers, open_archive};
use crate::QemuError;
use crate::error::describe_failure;

const MAX_INDEX_DEPTH: usize = 4;

/// An image as the inputs of a template. Dropping it removes its files.
pub struct ContainerImage {
    /// A tar archive of its merged layers.
    pub rootfs: PathBuf,
    /// Its `ENV` variables.
    pub environment: BTreeMap<String, String>,
    _directory: TempDir,
}

/// An item of `manifest.json`. The paths are relative to the image.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ImageFiles {
    config: PathBuf,
    layers: Vec<PathBuf>,
}

/// An OCI index, or an OCI manifest.
#[derive(Deserialize)]
struct OciDocument {
    #[serde(default)]
    manifests: Vec<Descriptor>,
    config: Option<Descriptor>,
    #[serde(default)]
    layers: Vec<Descriptor>,
}

#[derive(Deserialize)]
struct Descriptor {
    digest: String,
    platform: Option<Platform>,
}

#[derive(Deserialize)]
struct Platform {
    os: String,
    architecture: String,
}

#[derive(Deserialize)]
struct ImageConfig {
    #[serde(flatten)]
    platform: Platform,
    config: Option<ProcessConfig>,
}

#[derive(Deserialize)]
struct ProcessConfig {
    #[serde(rename = "Env")]
    variables: Option<Vec<String>>,
}

impl Platform {
    fn is_supported(&self) -> bool {
        self.os == "linux" && self.architecture == "amd64"
    }
}

impl Descriptor {
    fn get_path(&self) -> PathBuf {
        Path::new("blobs").join(self.digest.replacen(':', "/", 1))
    }
}

/// Returns the file `name` of the image in the canonical directory `root`, which a link must not leave.
fn resolve_file(root: &Path, name: &Path) -> io::Result<PathBuf> {
    let path = root.join(name).canonicalize().ok().filter(|path| path.starts_with(root));
    path.ok_or_else(|| io::Error::other(format!("it has no file {}", name.display())))
}

fn read_json<T: DeserializeOwned>(root: &Path, name: &Path) -> io::Result<T> {
    serde_json::from_slice(&fs::read(resolve_file(root, name)?)?)
        .map_err(|error| io::Error::other(format!("invalid {}: {error}", name.display())))
}

fn take_only_image<T>(images: Vec<T>) -> io::Result<T> {
    <[T; 1]>::try_from(images).map(|[image]| image).map_err(|images| {
        io::Error::other(format!("it has {} images for linux/amd64; expected 1", images.len()))
    })
}

fn find_image_files(root: &Path) -> io::Result<ImageFiles> {
    if root.join("manifest.json").exists() {
        return take_only_image(read_json(root, "manifest.json".as_ref())?);
    }
    if !root.join("index.json").exists() {
        return Err(io::Error::other(
            "it has neither manifest.json nor index.json; pass a root file system as --rootfs",
        ));
    }
    let mut name = PathBuf::from("index.json");
    for _ in 0..MAX_INDEX_DEPTH {
        let OciDocument { mut manifests, config, layers } = read_json(root, &name)?;
        if let Some(config) = config {
            let layers = layers.iter().map(Descriptor::get_path).collect();
            return Ok(ImageFiles { config: config.get_path(), layers });
        }
        manifests.retain(|manifest| manifest.platform.as_ref().is_none_or(Platform::is_supported));
        name = take_only_image(manifests)?.get_path();
    }
    Err(io::Error::other(format!("its indexes are nested deeper than {MAX_INDEX_DEPTH}")))
}

impl ContainerImage {
    /// Merges the layers of the image at `path` in the temporary directory.
    pub fn import(path: &Path) -> Result<Self, QemuError> {
        Self::read_image(path).map_err(describe_failure(format!("read image {}", path.display())))
    }

    fn read_image(path: &Path) -> io::Result<Self> {
        let (directory, unpacked) = (TempDir::new()?, TempDir::new()?);
        if !path.is_dir() {
            open_archive(path)?.unpack(&unpacked)?;
        }
        let root = if path.is_dir() { path } else { unpacked.path() }.canonicalize()?;
        let files = find_image_files(&root)?;
        let ImageConfig { platform, config } = read_json(&root, &files.config)?;
        if !platform.is_supported() {
            let Platform { os, architecture } = platform;
            return Err(io::Error::other(format!(
                "its platform is {os}/{architecture}; expected linux/amd64"
            )));
        }
        let layers = files.layers.iter().map(|name| resolve_file(&root, name));
        let rootfs = directory.path().join("rootfs.tar");
        merge_layers(&layers.collect::<io::Result<Vec<_>>>()?, File::create(&rootfs)?)?;
        let variables = config.and_then(|config| config.variables).unwrap_or_default();
        let pairs = variables.iter().filter_map(|variable| variable.split_once('='));
        let environment = pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        Ok(Self { rootfs, environment, _directory: directory })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn both_formats_give_the_environment_and_bad_images_a_cause() {
        let directory = TempDir::new().unwrap();
        let root = directory.path().join("image");
        fs::create_dir_all(root.join("blobs/sha256")).unwrap();
        let write_json = |name: &str, value: serde_json::Value| {
            fs::write(root.join(name), value.to_string()).unwrap();
        };
        let import = |path: &Path| {
            ContainerImage::import(path)
                .map(|image| image.environment)
                .map_err(|error| format!("{error}"))
        };
        assert!(import(&root).unwrap_err().contains("neither manifest.json nor index.json"));
        let describe_manifest = |digest, architecture| json!({ "digest": digest, "platform": { "os": "linux", "architecture": architecture } });
        let manifests =
            [describe_manifest("sha256:0", "arm64"), describe_manifest("sha256:2", "amd64")];
        write_json("index.json", json!({ "manifests": [{ "digest": "sha256:1" }] }));
        write_json("blobs/sha256/1", json!({ "manifests": manifests }));
        write_json("blobs/sha256/2", json!({ "config": { "digest": "sha256:3" }, "layers": [] }));
        let config =
            json!({ "os": "linux", "architecture": "amd64", "config": { "Env": ["A=b=c"] } });
        write_json("blobs/sha256/3", config);
        let expected = Ok([("A".to_owned(), "b=c".to_owned())].into());
        assert_eq!(import(&root), expected);

        write_json("manifest.json", json!([{ "Config": "blobs/sha256/3", "Layers": [] }]));
        let archive_path = directory.path().join("image.tar");
        let mut archive = tar::Builder::new(File::create(&archive_path).unwrap());
        archive.append_dir_all(".", &root).and_then(|()| archive.finish()).unwrap();
        assert_eq!(import(&archive_path), expected);
        write_json(
            "manifest.json",
            json!([{ "Config": "blobs/sha256/3", "Layers": ["../image.tar"] }]),
        );
        assert!(import(&root).unwrap_err().contains("no file ../image.tar"));
        write_json("blobs/sha256/3", json!({ "os": "linux", "architecture": "arm64" }));
        assert!(import(&root).unwrap_err().contains("linux/arm64"));
    }
}
