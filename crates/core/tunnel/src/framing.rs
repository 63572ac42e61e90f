//! The frames of a tunnel between a host and a guest agent, whose hops cannot forward a reset.
//!
//! A frame is a big-endian `u16` length and that many bytes. An empty frame ends its direction, and
//! an end of the connection before that frame is a reset.
//!
//! The host's close discards data in transit. A host that has finished therefore sends one more
//! byte, and waits until the agent shuts down the connection. The agent then waits for the close.

use std::io;

use futures::future;
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf, copy, sink,
};

/// Set by a host on an upgrade request.
pub const FRAMING_OFFERED_HEADER: &str = "sandplane-framing-offered";
/// Set by a guest agent on a 101 response. An earlier agent forwards the offer to a server, which
/// may echo it, so the names differ.
pub const FRAMING_ACCEPTED_HEADER: &str = "sandplane-framing-accepted";

const HEADER_BYTES: usize = size_of::<u16>();
const MAX_CHUNK_BYTES: usize = 16 << 10;

/// The encoding of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    /// The bytes of the tunnel itself.
    Plain,
    /// A host's end of a framed connection.
    Host,
    /// A guest agent's end of a framed connection.
    Agent,
}

/// Data, preceded by space for the header of its frame.
pub(crate) struct Chunk(Vec<u8>);

impl Chunk {
    pub(crate) fn new() -> Self {
        Self(Vec::with_capacity(HEADER_BYTES + MAX_CHUNK_BYTES))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.len() <= HEADER_BYTES
    }
}

pub(crate) struct ChunkReader<S> {
    stream: ReadHalf<S>,
    framing: Framing,
    /// The unread bytes of the current frame.
    remaining_bytes: usize,
}

pub(crate) struct ChunkWriter<S> {
    stream: WriteHalf<S>,
    framing: Framing,
}

pub(crate) fn split_stream<S: AsyncRead + AsyncWrite>(
    stream: S,
    framing: Framing,
) -> (ChunkReader<S>, ChunkWriter<S>) {
    let (reader, writer) = tokio::io::split(stream);
    (
        ChunkReader { stream: reader, framing, remaining_bytes: 0 },
        ChunkWriter { stream: writer, framing },
    )
}

impl<S: AsyncRead> ChunkReader<S> {
    /// Replaces the data of `chunk`, which is empty at an orderly end.
    pub(crate) async fn read_chunk(&mut self, chunk: &mut Chunk) -> io::Result<()> {
        chunk.0.resize(HEADER_BYTES, 0);
        if self.framing == Framing::Plain {
            return self.append_data(chunk, MAX_CHUNK_BYTES).await.map(drop);
        }
        if self.remaining_bytes == 0 {
            self.remaining_bytes = self.stream.read_u16().await?.into();
        }
        if self.remaining_bytes > 0 {
            match self.append_data(chunk, self.remaining_bytes.min(MAX_CHUNK_BYTES)).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => self.remaining_bytes -= length,
            }
        }
        Ok(())
    }

    async fn append_data(&mut self, chunk: &mut Chunk, max_bytes: usize) -> io::Result<usize> {
        (&mut self.stream).take(max_bytes as u64).read_buf(&mut chunk.0).await
    }

    /// Follows the orderly end. Completes when a framed peer has stopped reading.
    pub(crate) async fn wait_for_close(&mut self) {
        if self.framing == Framing::Plain {
            future::pending::<()>().await;
        }
        self.stream.read_u8().await.ok();
    }

    pub(crate) async fn discard_input(&mut self) {
        copy(&mut self.stream, &mut sink()).await.ok();
    }
}

impl<S: AsyncWrite> ChunkWriter<S> {
    /// An empty `chunk` ends the direction.
    pub(crate) async fn write_chunk(&mut self, chunk: &mut Chunk) -> io::Result<()> {
        let (header, data) = chunk.0.split_at_mut(HEADER_BYTES);
        match self.framing {
            Framing::Plain if data.is_empty() => return self.stream.shutdown().await,
            Framing::Plain => self.stream.write_all(data).await?,
            Framing::Host | Framing::Agent => {
                header.copy_from_slice(&(data.len() as u16).to_be_bytes());
                self.stream.write_all(&chunk.0).await?;
            }
        }
        self.stream.flush().await
    }

    /// Tells a framed peer that this end has stopped reading.
    pub(crate) async fn announce_close(&mut self) -> io::Result<()> {
        match self.framing {
            Framing::Plain => Ok(()),
            Framing::Host => self.stream.write_u8(0).await,
            Framing::Agent => self.stream.shutdown().await,
        }
    }
}
