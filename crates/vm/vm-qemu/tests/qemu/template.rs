//! The template that all tests share, and snapshots in memory.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use sandplane_lifecycle::{SnapshotId, VmKey, VmSize};
use sandplane_runtime_tokio::create_runtime;
use sandplane_snapshot::ImageCapture;
use sandplane_vm::{
    Capture, Device, Geometry, PAGE_BYTES, PageSets, RoaringBitmap, Vm, VmDriver, VmError,
};
use sandplane_vm_qemu::{Accelerator, QemuSettings, TemplateInputs, build_template};
use tempfile::TempDir;
use tokio::sync::OnceCell;

use crate::support::{PAGE, PERIOD, grant_lease};

pub(crate) const GUEST_SIZE: VmSize = VmSize { memory_bytes: 256 << 20, disk_bytes: 1 << 30 };
const BATCH_PAGE_COUNT: usize = 1024;

/// Returns `path` in the directory that `templates/debian/prepare` filled.
pub(crate) fn get_input_path(path: &str) -> PathBuf {
    let directory = std::env::var_os("SANDPLANE_GUEST_CACHE");
    Path::new(&directory.expect("SANDPLANE_GUEST_CACHE is not set; run .ci/qemu")).join(path)
}

/// `templates/self-test` chooses the accelerator.
pub(crate) fn get_settings() -> QemuSettings {
    let accelerator = match std::env::var("SANDPLANE_TEST_ACCELERATOR").ok().as_deref() {
        None | Some("tcg") => Accelerator::Tcg,
        Some("kvm") => Accelerator::Kvm,
        Some(name) => panic!("SANDPLANE_TEST_ACCELERATOR is {name:?}; expected kvm or tcg"),
    };
    QemuSettings {
        program: get_input_path("qemu/qemu-system-x86_64"),
        accelerator,
        ..QemuSettings::default()
    }
}

/// Returns inputs whose agent is `agent.py`, and the directory that holds the guest's programs.
pub(crate) fn create_inputs() -> (TemplateInputs, TempDir) {
    let programs = TempDir::new().unwrap();
    let init = "sandplane-guest-init";
    fs::copy(get_input_path("guest").join(init), programs.path().join(init)).unwrap();
    fs::write(programs.path().join("sandplane-guest-agent"), include_str!("agent.py")).unwrap();
    let inputs = TemplateInputs {
        rootfs: get_input_path("debian/rootfs.tar"),
        kernel: get_input_path("debian/vmlinuz"),
        kernel_modules: Some(get_input_path("debian/modules")),
        guest_programs: programs.path().to_owned(),
        environment: BTreeMap::new(),
        start_command: None,
        size: GUEST_SIZE,
    };
    (inputs, programs)
}

/// A VM's non-zero pages and its device state.
#[derive(Clone, Default)]
pub(crate) struct Snapshot {
    pub(crate) pages: [BTreeMap<u32, Bytes>; 2],
    pub(crate) device_state: Bytes,
}

pub(crate) fn split_into_batches(pages: impl Iterator<Item = u32>) -> Vec<RoaringBitmap> {
    Vec::from_iter(pages).chunks(BATCH_PAGE_COUNT).map(RoaringBitmap::from_iter).collect()
}

impl Snapshot {
    /// Applies `capture`, whose parent is this snapshot.
    pub(crate) async fn apply_capture(&mut self, capture: &dyn Capture) {
        self.device_state = capture.info().device_state.clone();
        for (device, contents) in Device::ALL.into_iter().zip(&mut self.pages) {
            for batch in split_into_batches(capture.info().pages[device as usize].iter()) {
                let mut data = capture.read_pages(device, &batch).await.unwrap();
                for index in batch {
                    match data.split_to(PAGE) {
                        page if page[..] == [0; PAGE] => contents.remove(&index),
                        page => contents.insert(index, page),
                    };
                }
            }
        }
    }

    pub(crate) fn get_page_sets(&self) -> PageSets {
        self.pages.each_ref().map(|contents| contents.keys().collect())
    }

    pub(crate) fn read_pages(&self, device: Device, pages: &RoaringBitmap) -> Bytes {
        Vec::from_iter(pages.iter().map(|it| &self.pages[device as usize][&it][..])).concat().into()
    }

    /// Writes every page to `vm`, and finishes its restore.
    pub(crate) async fn restore(
        &self,
        vm: &dyn Vm,
        base: Option<SnapshotId>,
    ) -> Result<(), VmError> {
        self.write_pages(vm).await?;
        vm.finish_restore(self.device_state.clone(), base).await
    }

    pub(crate) async fn write_pages(&self, vm: &dyn Vm) -> Result<(), VmError> {
        for (device, contents) in Device::ALL.into_iter().zip(&self.pages) {
            for batch in split_into_batches(contents.keys().copied()) {
                vm.write_pages(device, &batch, self.read_pages(device, &batch)).await?;
            }
        }
        Ok(())
    }

    /// Returns the device state's platform, boot layout and migration stream.
    pub(crate) fn split_device_state(&self) -> [&[u8]; 3] {
        Vec::from_iter(self.device_state.splitn(3, |&byte| byte == b'\n')).try_into().unwrap()
    }

    pub(crate) async fn start_vm(&self, driver: &dyn VmDriver, key: &VmKey) -> Arc<dyn Vm> {
        grant_lease(driver, PERIOD);
        let vm = driver.create_vm(key, GUEST_SIZE.into()).await.unwrap();
        self.restore(&*vm, None).await.unwrap();
        vm.run(PERIOD).await.unwrap();
        vm
    }
}

pub(crate) async fn get_template() -> &'static Snapshot {
    static TEMPLATE: OnceCell<Snapshot> = OnceCell::const_new();
    TEMPLATE.get_or_init(|| build_snapshot(get_settings())).await
}

/// Returns a template with two `qemu64` CPUs.
pub(crate) async fn get_two_cpu_template() -> &'static Snapshot {
    static TEMPLATE: OnceCell<Snapshot> = OnceCell::const_new();
    let settings = QemuSettings { cpu_model: "qemu64".into(), cpu_count: 2, ..get_settings() };
    TEMPLATE.get_or_init(|| build_snapshot(settings)).await
}

pub(crate) async fn build_snapshot(settings: QemuSettings) -> Snapshot {
    let (inputs, _programs) = create_inputs();
    let images =
        build_template(settings, &inputs, drop).await.unwrap_or_else(|error| panic!("{error}"));
    let working_set_bytes = images.working_set.len() * u64::from(PAGE_BYTES);
    assert!((1 << 20..GUEST_SIZE.memory_bytes / 4).contains(&working_set_bytes));
    let geometry = Geometry { size: GUEST_SIZE, page_bytes: PAGE_BYTES };
    let [memory, disk] = &images.paths;
    let capture = ImageCapture::open(create_runtime(), geometry, Some(memory), Some(disk));
    let mut template = Snapshot::default();
    template.apply_capture(&capture.unwrap().with_device_state(images.device_state)).await;
    template
}

#[tokio::test]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn failed_build_names_its_cause() {
    let (mut inputs, programs) = create_inputs();
    inputs.rootfs = programs.path().to_owned();
    let assert_build_fails =
        async |expected: &str, change: fn(&mut TemplateInputs, &mut QemuSettings)| {
            let (mut inputs, mut settings) = (inputs.clone(), get_settings());
            change(&mut inputs, &mut settings);
            let error = build_template(settings, &inputs, drop).await.err().unwrap().to_string();
            assert!(error.contains(expected), "expected {expected:?} in {error:?}");
        };
    assert_build_fails("at least 128MiB", |it, _| it.size.memory_bytes = 1 << 20).await;
    assert_build_fails("cannot read missing", |it, _| it.kernel = "missing".into()).await;
    assert_build_fails("missing/sandplane-guest-init", |it, _| {
        it.guest_programs = "missing".into()
    })
    .await;
    assert_build_fails("set --qemu-program", |_, it| it.program = "./missing".into()).await;
    assert_build_fails("tar archive", |it, _| it.rootfs = it.kernel.clone()).await;
    assert_build_fails("raise --disk", |it, _| it.size.disk_bytes = 1 << 20).await;
    assert_build_fails("mke2fs", |it, _| {
        (it.rootfs, it.size.disk_bytes) = (get_input_path("debian"), 48 << 20);
    })
    .await;
    assert_build_fails("unable to find CPU model", |_, it| it.cpu_model = "missing".into()).await;
}

#[tokio::test]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn attributes_of_an_archive_are_copied_or_refused() {
    const VALUE: &[u8] = b"the value of an extended attribute";
    let (mut inputs, directory) = create_inputs();
    let (file, archive) = (directory.path().join("file"), directory.path().join("rootfs.tar"));
    fs::copy(&inputs.rootfs, &archive).unwrap();
    fs::write(&file, "contents").unwrap();
    rustix::fs::setxattr(&file, "user.origin", VALUE, rustix::fs::XattrFlags::empty()).unwrap();
    let mut tar = std::process::Command::new("tar");
    tar.args(["--create", "--xattrs", "--file", "file.tar", "file"]).current_dir(&directory);
    assert!(tar.status().unwrap().success());
    let mut tar = std::process::Command::new("tar");
    tar.args(["--concatenate", "--file", "rootfs.tar", "file.tar"]).current_dir(&directory);
    assert!(tar.status().unwrap().success());
    (inputs.rootfs, inputs.size.disk_bytes) = (archive, 400 << 20);

    let result = build_template(get_settings(), &inputs, drop).await;
    if rustix::process::geteuid().is_root() {
        let images = result.unwrap();
        let disk = fs::read(&images.paths[1]).unwrap();
        assert!(disk.windows(VALUE.len()).any(|it| it == VALUE));
    } else {
        assert!(result.err().unwrap().to_string().contains("only root can unpack"));
    }
}
