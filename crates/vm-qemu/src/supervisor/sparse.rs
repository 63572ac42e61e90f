//! The allocated parts of a sparse file.

use std::fs::File;
use std::io;
use std::ops::Range;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

/// Returns the byte ranges of `file` that are not holes.
pub(super) fn list_extents(file: &File) -> io::Result<Vec<Range<u64>>> {
    let mut extents: Vec<Range<u64>> = Vec::new();
    loop {
        let start = match seek(file, SeekFrom::Data(extents.last().map_or(0, |it| it.end))) {
            Err(Errno::NXIO) => return Ok(extents),
            result => result?,
        };
        extents.push(start..seek(file, SeekFrom::Hole(start))?);
    }
}
