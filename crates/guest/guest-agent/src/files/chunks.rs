//! Reading and writing a transferred file in chunks.
//!
//! Each chunk costs a round trip to the blocking pool, and the file system handles large aligned writes
//! best. All transfers share the guest's memory, however, so only a few at a time get large chunks.

use std::fs::File;
use std::io::{self, Read, Write};

use bytes::Bytes;
use futures::{Stream, stream};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;

pub(super) const SMALL_CHUNK_BYTES: usize = 32 << 10;
const LARGE_CHUNK_BYTES: usize = 512 << 10;
static LARGE_CHUNK_PERMITS: Semaphore = Semaphore::const_new(4);

/// The size of one buffer.
#[derive(Default)]
struct ChunkSize(Option<SemaphorePermit<'static>>);

impl ChunkSize {
    fn get_bytes(&self) -> usize {
        if self.0.is_some() { LARGE_CHUNK_BYTES } else { SMALL_CHUNK_BYTES }
    }

    fn try_grow(&mut self) {
        self.0 = self.0.take().or_else(|| LARGE_CHUNK_PERMITS.try_acquire().ok());
    }
}

/// Keeps its permit until the connection has sent it.
struct Chunk {
    data: Vec<u8>,
    _size: ChunkSize,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Yields the remainder of `file`.
pub(super) fn read_chunks(file: File) -> impl Stream<Item = io::Result<Bytes>> {
    stream::try_unfold(file, async |file| {
        let mut size = ChunkSize::default();
        size.try_grow();
        let mut data = Vec::with_capacity(size.get_bytes());
        let read = move || {
            (&file).take(size.get_bytes() as u64).read_to_end(&mut data)?;
            Ok((!data.is_empty()).then(|| (Bytes::from_owner(Chunk { data, _size: size }), file)))
        };
        spawn_blocking(read).await?
    })
}

/// Collects data into whole chunks.
pub(super) struct ChunkWriter {
    file: File,
    buffer: Vec<u8>,
    size: ChunkSize,
}

impl ChunkWriter {
    pub(super) fn new(file: File) -> Self {
        Self { file, buffer: Vec::new(), size: ChunkSize::default() }
    }

    pub(super) async fn write_data(mut self, mut data: &[u8]) -> io::Result<Self> {
        while !data.is_empty() {
            if self.buffer.len() == self.size.get_bytes() {
                self.size.try_grow();
            }
            let free_bytes = self.size.get_bytes() - self.buffer.len();
            if free_bytes == 0 {
                self = spawn_blocking(move || self.write_buffer().map(|()| self)).await??;
                continue;
            }
            let (prefix, remainder) = data.split_at(free_bytes.min(data.len()));
            self.buffer.reserve_exact(free_bytes);
            self.buffer.extend_from_slice(prefix);
            data = remainder;
        }
        Ok(self)
    }

    /// Writes the last chunk, and syncs the file's data.
    pub(super) async fn sync_file(mut self) -> io::Result<()> {
        spawn_blocking(move || self.write_buffer().and_then(|()| self.file.sync_data())).await?
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer).map(|()| self.buffer.clear())
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;

    #[tokio::test]
    async fn more_transfers_than_permits_keep_their_data() {
        let expected =
            Vec::from_iter((0..2 * LARGE_CHUNK_BYTES + 7).map(|index| (index % 251) as u8));
        let files = [(); 6].map(|()| tempfile::NamedTempFile::new().unwrap());
        let mut writers = Vec::new();
        for file in &files {
            let mut writer = ChunkWriter::new(file.reopen().unwrap());
            for data in expected.chunks(40_000) {
                writer = writer.write_data(data).await.unwrap();
            }
            writers.push(writer);
        }
        let buffer_bytes: usize = writers.iter().map(|writer| writer.buffer.capacity()).sum();
        assert!(
            buffer_bytes <= 4 * LARGE_CHUNK_BYTES + 2 * SMALL_CHUNK_BYTES,
            "{buffer_bytes} bytes"
        );
        for (writer, file) in writers.into_iter().zip(&files) {
            writer.sync_file().await.unwrap();
            let chunks: Vec<_> = read_chunks(file.reopen().unwrap()).try_collect().await.unwrap();
            assert!(chunks.concat() == expected);
        }
    }
}
