//! Templates from raw image files.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use sandplane_snapshot::{ImageCapture, UploadError};
use sandplane_vm::{Capture, Device};
use tempfile::NamedTempFile;

use crate::fixture::{create_template_request, run_test};
use crate::model::{GEOMETRY, PAGE_BYTES, RecordingWriter};

const TEN_GIB: u64 = 10 << 30;

#[test]
fn sparse_unaligned_image_is_padded_and_its_holes_are_not_read() {
    run_test(0, async |fixture| {
        let disk = NamedTempFile::new().unwrap();
        let last_page = TEN_GIB / PAGE_BYTES as u64 - 1;
        disk.as_file().write_all_at(b"first", 0).unwrap();
        disk.as_file().write_all_at(b"last", last_page * PAGE_BYTES as u64).unwrap();
        let mut geometry = GEOMETRY;
        geometry.size.disk_bytes = TEN_GIB;
        let capture =
            ImageCapture::open(fixture.runtime.clone(), geometry, None, Some(disk.path())).unwrap();
        assert!(capture.info().pages[Device::Disk as usize].len() < last_page / 1000);
        let request = create_template_request(Arc::new(capture));
        let template = fixture.engine.upload(request).await.unwrap();

        let writer = Arc::new(RecordingWriter::default());
        geometry.size.memory_bytes *= 2;
        let device_state = fixture.engine.restore(&template, geometry, writer.clone()).await;
        assert_eq!(device_state.unwrap(), "");
        let pad_page = |text: &[u8]| [text, &vec![0; PAGE_BYTES - text.len()]].concat();
        let expected = [(0, pad_page(b"first")), (last_page as u32, pad_page(b"last"))];
        let expected = expected.map(|(page, data)| ((Device::Disk, page), data));
        assert_eq!(*writer.contents.lock(), expected.into());
    });
}

#[test]
fn unusable_images_are_reported_with_their_path() {
    run_test(0, async |fixture| {
        let directory = tempfile::tempdir().unwrap();
        let open_image =
            |path| ImageCapture::open(fixture.runtime.clone(), GEOMETRY, Some(path), None);
        let (image, missing) = (directory.path().join("image"), directory.path().join("missing"));
        std::fs::write(&image, vec![1; GEOMETRY.size.memory_bytes as usize + 1]).unwrap();
        let cases = [
            (&*image, "has 65537 bytes, but the device has only 65536"),
            (&*missing, "No such file"),
            (directory.path(), "not a regular file"),
        ];
        for (path, expected) in cases {
            let message = open_image(path).err().unwrap().to_string();
            assert!(message.contains(expected) && message.contains(path.to_str().unwrap()));
        }

        std::fs::write(&image, [1; 1000]).unwrap();
        let capture = Arc::new(open_image(&image).unwrap());
        std::fs::write(&image, [1; 10]).unwrap();
        let result = fixture.engine.upload(create_template_request(capture)).await;
        assert!(matches!(result, Err(UploadError::Capture(_))), "{result:?}");
    });
}
