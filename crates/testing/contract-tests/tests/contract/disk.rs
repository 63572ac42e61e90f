//! The contract of `Disk` and `File`.

use std::io::ErrorKind;

use crate::environment::Environment;

declare_contract_tests!(
    open_creates_a_file_and_keeps_an_existing_one,
    gaps_and_extensions_read_as_zeros,
    read_past_the_end_fails,
    rename_replaces_the_target,
    removed_file_stays_readable,
    missing_file_is_not_found,
    writable_disk_reports_available_space,
);

async fn writable_disk_reports_available_space(Environment { disk, .. }: Environment) {
    const FILE_BYTES: usize = 1 << 20;
    let space = disk.get_space().await.unwrap();
    disk.open("file").await.unwrap().write_at(0, vec![1; FILE_BYTES].into()).await.unwrap();
    assert!((FILE_BYTES as u64..=space.total_bytes).contains(&space.available_bytes), "{space:?}");
}

async fn open_creates_a_file_and_keeps_an_existing_one(Environment { disk, .. }: Environment) {
    assert!(disk.list().await.unwrap().is_empty());
    let file = disk.open("b").await.unwrap();
    file.write_at(0, "data".into()).await.unwrap();
    file.sync().await.unwrap();
    assert_eq!(disk.open("a").await.unwrap().get_length().await.unwrap(), 0);
    disk.sync_directory().await.unwrap();
    assert_eq!(disk.open("b").await.unwrap().read_at(0, 4).await.unwrap(), "data");
    assert_eq!(disk.list().await.unwrap(), ["a", "b"]);
}

async fn gaps_and_extensions_read_as_zeros(Environment { disk, .. }: Environment) {
    let file = disk.open("file").await.unwrap();
    file.write_at(2, "abcd".into()).await.unwrap();
    file.set_length(4).await.unwrap();
    file.set_length(6).await.unwrap();
    assert_eq!(file.read_at(0, 6).await.unwrap(), "\0\0ab\0\0");
}

async fn read_past_the_end_fails(Environment { disk, .. }: Environment) {
    let file = disk.open("file").await.unwrap();
    file.write_at(0, "data".into()).await.unwrap();
    assert_eq!(file.read_at(4, 0).await.unwrap(), "");
    for (offset, length) in [(1, 4), (4, 1), (u64::MAX, 1), (1, usize::MAX)] {
        assert_eq!(
            file.read_at(offset, length).await.unwrap_err().kind(),
            ErrorKind::UnexpectedEof
        );
    }
}

async fn rename_replaces_the_target(Environment { disk, .. }: Environment) {
    let (source, target) = (disk.open("source").await.unwrap(), disk.open("target").await.unwrap());
    target.write_at(0, "old".into()).await.unwrap();
    disk.rename("source", "target").await.unwrap();
    source.write_at(0, "new".into()).await.unwrap();
    assert_eq!(disk.list().await.unwrap(), ["target"]);
    assert_eq!(disk.open("target").await.unwrap().read_at(0, 3).await.unwrap(), "new");
    assert_eq!(target.read_at(0, 3).await.unwrap(), "old");
}

async fn removed_file_stays_readable(Environment { disk, .. }: Environment) {
    let file = disk.open("file").await.unwrap();
    file.write_at(0, "data".into()).await.unwrap();
    disk.remove("file").await.unwrap();
    assert_eq!(disk.open("file").await.unwrap().get_length().await.unwrap(), 0);
    assert_eq!(file.read_at(0, 4).await.unwrap(), "data");
}

async fn missing_file_is_not_found(Environment { disk, .. }: Environment) {
    assert_eq!(disk.remove("missing").await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.rename("missing", "other").await.unwrap_err().kind(), ErrorKind::NotFound);
}
