//! Discarded blocks leave the snapshot, and all others stay.

use bytes::Bytes;
use sandplane_vm::{Device, MissingPages, RoaringBitmap};

use crate::guests::{run_shell, serve_faults};
use crate::machines::QemuMachine;
use crate::support::*;
use crate::template::{GUEST_SIZE, Snapshot, get_template, split_into_batches};
use crate::writeback::is_direct_mode_expected;

test_both_modes!(
    trimmed_file_leaves_the_next_capture_and_no_earlier_one => check_trim(Mode::default()),
    discard_zeroes_exactly_its_sectors => check_sectors(Mode::default()),
);

const DELETED_PAGE_COUNT: usize = 2048;
/// Each page of `/deleted` is full of `d`. The two other files surround it.
const WRITE_FILES: &str = "head -c 1M /dev/urandom > /before; sync
tr '\\0' d < /dev/zero | head -c 8M > /deleted; sync
head -c 1M /dev/urandom > /after; sync";
/// ext4 frees the blocks of a deleted file after the commit of its journal.
const DELETE_AND_TRIM: &str = "rm /deleted; sync; fsfreeze -f /; fsfreeze -u /; fstrim /";
const READ_FILES: &str =
    "echo 3 > /proc/sys/vm/drop_caches; cat /before /after /usr/bin/git /usr/bin/perl | cksum";

fn find_deleted_pages(snapshot: &Snapshot) -> RoaringBitmap {
    let pages = snapshot.pages[Device::Disk as usize].iter();
    pages.filter(|(_, data)| data[..] == [b'd'; PAGE]).map(|(index, _)| index).collect()
}

async fn check_trim<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    let checksum = run_shell(&*vm, &format!("{WRITE_FILES}; {READ_FILES}")).await;
    let open_capture = capture(&*vm, 1, None).await;
    run_shell(&*vm, DELETE_AND_TRIM).await;
    snapshot.apply_capture(&*open_capture).await;
    assert_eq!(find_deleted_pages(&snapshot).len() as usize, DELETED_PAGE_COUNT);

    let captured = capture(&*vm, 2, Some(1)).await;
    let dirty_count = captured.info().pages[Device::Disk as usize].len() as usize;
    assert!(dirty_count < 2 * DELETED_PAGE_COUNT, "{dirty_count} disk pages are dirty");
    snapshot.apply_capture(&*captured).await;
    assert_eq!(find_deleted_pages(&snapshot).len(), 0);
    let restored = snapshot.start_vm(&*driver, &create_key(2)).await;
    assert_eq!(run_shell(&*restored, READ_FILES).await, checksum);
    // The boot files follow the last block that the guest has trimmed.
    call(&*restored, "POST", "/reboot", ()).await.unwrap();
    assert_eq!(run_shell(&*restored, READ_FILES).await, checksum);
}

/// The last blocks of the guest's disk are free, and the boot files follow them. Where QEMU must leave
/// no dirty page, it ignores the partial pages of a discard, and still zeroes exactly.
async fn check_sectors<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    const SCRIPT: &str = r#"python3 -c '
import fcntl, mmap, os, struct, sys
BLKDISCARD, BLKZEROOUT, LENGTH = 0x1277, 0x127F, 1 << 20
disk, buffer = os.open("/dev/vda", os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, LENGTH)
base = os.lseek(disk, -LENGTH, os.SEEK_END)
for request in BLKDISCARD, BLKZEROOUT:
    for start, end in (512, 1024), (3584, 4608), (4096, 8192), (7680, 600576), (1 << 19, LENGTH):
        buffer[:] = b"x" * LENGTH
        os.pwrite(disk, buffer, base)
        fcntl.ioctl(disk, request, struct.pack("QQ", base + start, end - start))
        os.preadv(disk, [buffer], base)
        alignment = int(sys.argv[1]) if request == BLKDISCARD else 1
        start += -start % alignment
        end = max(start, end - end % alignment)
        if buffer[:] != b"x" * start + bytes(end - start) + b"x" * (LENGTH - end):
            print(request, start, end)
'"#;
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    let discard_alignment = if IS_LAZY { 1 } else { PAGE };
    let mut wrong_ranges = run_shell(&*vm, &format!("{SCRIPT} {discard_alignment}")).await;
    // Without `O_DIRECT`, a probe of the file system decides whether requests are aligned.
    if !IS_LAZY && !is_direct_mode_expected() && !wrong_ranges.is_empty() {
        wrong_ranges = run_shell(&*vm, &format!("{SCRIPT} 1")).await;
    }
    assert_eq!(wrong_ranges, "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_trims_missing_pages_for_good() {
    let machine = QemuMachine::<true>::default();
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    let checksum = run_shell(&*vm, &format!("{WRITE_FILES}; {READ_FILES}")).await;
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    destroy_vm(&*driver, &create_key(1)).await;
    let (parent, deleted_pages) = (snapshot.clone(), find_deleted_pages(&snapshot));

    let vm = driver.create_vm(&create_key(2), GUEST_SIZE.into()).await.unwrap();
    let pager = vm.get_pager().unwrap();
    let missing = MissingPages { pages: parent.get_page_sets(), source: Bytes::new() };
    pager.mark_missing(missing).await.unwrap();
    let trim_and_capture = async {
        vm.finish_restore(parent.device_state.clone(), Some(create_snapshot_id(1))).await.unwrap();
        vm.run(PERIOD).await.unwrap();
        run_shell(&*vm, DELETE_AND_TRIM).await;
        let [_, missing_pages] = pager.get_missing_pages().await.unwrap().pages;
        assert!(missing_pages.is_disjoint(&deleted_pages) && !missing_pages.is_empty());
        // Downloads that began before the trim.
        for batch in split_into_batches(deleted_pages.iter()) {
            let data = parent.read_pages(Device::Disk, &batch);
            pager.install_pages(Device::Disk, &batch, data).await.unwrap();
        }
        capture(&*vm, 2, Some(1)).await
    };
    snapshot.apply_capture(&*serve_faults(&parent, &*pager, trim_and_capture).await).await;
    assert_eq!(find_deleted_pages(&snapshot).len(), 0);
    let restored = snapshot.start_vm(&*driver, &create_key(3)).await;
    assert_eq!(run_shell(&*restored, READ_FILES).await, checksum);
}
