//! The control protocol between a driver and a VM process: one command, then one reply.
//!
//! A frame is a version byte, which carries any descriptors, the lengths of the message and of the
//! payload as big-endian `u32`s, the `postcard` message, and the payload.
//!
//! A driver adopts the VMs of earlier releases, so variants are only appended. A VM closes a
//! connection on which it receives an unknown command.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use sandplane_lifecycle::{LeasePeriod, NetworkPolicy, SnapshotId, VmSize};
use sandplane_page_store::{CaptureNumber, DriverInstance};
use sandplane_vm::{
    AccessedPages, Device, PageFault, PageSets, RoaringBitmap, StorageNeeds, VmError, VmFailure,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;

const PROTOCOL_VERSION: u8 = 2;
/// The environment variable by which a driver says which replies it decodes, and its value. The value
/// rises with each release that adds one. Releases up to 9804ebf set none, and start whichever program
/// is at their path.
pub(crate) const AGENT_REVISION: (&str, &str) = ("VM_AGENT_REVISION", "3");
/// The environment variable with [`VmSpec::platform`](sandplane_vm::VmSpec::platform).
pub(crate) const PLATFORM_VARIABLE: &str = "VM_PLATFORM";
/// Maximum length of a message and of a payload.
const MAX_PART_BYTES: usize = 256 << 20;
/// A buffer grows beyond this only as bytes arrive.
const MAX_PREALLOCATED_BYTES: usize = 1 << 20;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(5));

/// Pages in one install or one read of a capture. It bounds the time for which a command occupies
/// the VM's thread.
pub(crate) const CHUNK_PAGES: usize = 64;

/// Response header by which a VM refuses a guest request without applying it.
pub const FROZEN_HEADER: &str = "sandplane-vm-frozen";

#[derive(Serialize, Deserialize)]
pub(crate) enum Command {
    Reset(VmSize),
    /// The payload holds the pages.
    WritePages(Device, RoaringBitmap),
    /// The payload holds the device state.
    FinishRestore {
        base: Option<SnapshotId>,
    },
    /// The descriptor is the driver's lease page.
    Run(LeasePeriod),
    Freeze,
    IsFrozen,
    HasRun,
    Capture {
        id: SnapshotId,
        parent: Option<SnapshotId>,
        force_full: bool,
    },
    /// The reply's payload holds the pages.
    ReadCapture(CaptureNumber, Device, RoaringBitmap),
    ReleaseCapture(CaptureNumber),
    /// The payload holds the source of the pages.
    MarkMissing(PageSets),
    /// The payload holds the pages.
    InstallPages(Device, RoaringBitmap),
    GetMissingPages,
    /// Closing the connection cancels the wait.
    WaitForFault {
        previous: Option<PageFault>,
    },
    TakeAccessedPages,
    CountDirtyPages {
        parent: Option<SnapshotId>,
    },
    /// Closing the connection cancels the wait. A guest that never reboots replies `Done` at once.
    WaitForReboot {
        known_count: u64,
    },
    /// The descriptor is a file that starts with the pages.
    InstallStagedPages(Device, RoaringBitmap),
    /// Closing the connection cancels the wait.
    WaitForStorageNeeds(StorageNeeds),
    /// The payload holds the pages.
    RepairPages(Device, RoaringBitmap),
    /// Does nothing. A VM that does not know it has no network.
    ProbeNetwork,
    SetNetworkPolicy(NetworkPolicy),
    /// A VM that has no install mapping replies `Done`.
    OpenInstallTarget,
    /// Those of `pages` that are missing have been copied to the install mapping at `address`.
    ConfirmInstall {
        address: u64,
        pages: RoaringBitmap,
    },
    PreserveMemory(CaptureNumber, RoaringBitmap),
    /// The payload holds the pages.
    WriteUnsavedPages(Device, RoaringBitmap),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CommandMessage {
    pub(crate) instance: DriverInstance,
    pub(crate) command: Command,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    /// The message. The payload holds the [`VmFailure`], unless the VM is of an earlier release.
    Failed(String),
    IsFrozen(bool),
    HasRun(bool),
    /// The number of the run.
    Running(u64),
    /// `Captured` from a VM of the first release.
    CapturedWithoutCleanPages(CaptureReply, [FileStamp; 2]),
    /// The payload holds the source of the pages.
    MissingPages(PageSets),
    Fault(PageFault),
    AccessedPages(AccessedPages),
    /// From a VM of the first release. It omits what a monitor has not flushed.
    MinDirtyPageCount(u64),
    DirtyPageCount(Option<u64>),
    RebootCount(u64),
    /// The command failed because this many pages are missing.
    LacksPages(u64),
    /// `CapturedWithChecksums` from a VM of the second release, with the first three descriptors.
    Captured {
        reply: CaptureReply,
        stamps: [FileStamp; 2],
        clean_pages: PageSets,
    },
    /// The payload holds the device state. The descriptors are the memory file, the disk file, the
    /// page that holds the VM's change count, the disk's checksums and any for the memory.
    CapturedWithChecksums {
        reply: CaptureReply,
        clean_pages: PageSets,
    },
    StorageNeeds(StorageNeeds),
    /// The descriptor is the userfaultfd of the memory's install mapping.
    InstallTarget {
        address: u64,
        missing_pages: RoaringBitmap,
    },
    /// The VM has discarded the pages of a `ConfirmInstall`.
    InstallTargetRevoked,
    OverwrittenPages(RoaringBitmap),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CaptureReply {
    pub(crate) number: CaptureNumber,
    pub(crate) pages: PageSets,
    pub(crate) is_incremental: bool,
    /// While the VM's change count has this value, its files hold the captured contents.
    pub(crate) change_count: u64,
}

/// What a VM that has no checksums knows about a file. It changes when anything writes to the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileStamp {
    length: u64,
    modified: (i64, i64),
}

impl FileStamp {
    pub(crate) fn read(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self { length: metadata.len(), modified: (metadata.mtime(), metadata.mtime_nsec()) })
    }
}

pub(crate) struct Frame<M> {
    pub(crate) message: M,
    pub(crate) payload: Bytes,
    pub(crate) descriptors: Vec<OwnedFd>,
}

impl<M> Frame<M> {
    pub(crate) fn new(message: M, payload: Bytes) -> Self {
        Self { message, payload, descriptors: Vec::new() }
    }
}

impl From<VmError> for Frame<Reply> {
    fn from(error: VmError) -> Self {
        match error {
            VmError::MissingPages { page_count } => {
                Self::new(Reply::LacksPages(page_count), Bytes::new())
            }
            VmError::Failed(failure) => {
                let payload = postcard::to_vec(&failure).expect("the serializer is infallible");
                Self::new(Reply::Failed(failure.to_string()), payload.into())
            }
            error => Self::new(Reply::Failed(error.to_string()), Bytes::new()),
        }
    }
}

impl Frame<Reply> {
    /// Returns the error that this reply carries, if it carries one.
    pub(crate) fn into_result(self) -> Result<Self, VmError> {
        match self.message {
            Reply::Failed(message) => {
                let failure = postcard::from_bytes_exact(&self.payload);
                Err(failure.unwrap_or(VmFailure::Unrecognized(message)).into())
            }
            Reply::LacksPages(page_count) => Err(VmError::MissingPages { page_count }),
            _ => Ok(self),
        }
    }
}

/// Returns the error of a reply that is not the `expected` one.
pub(crate) fn describe_unexpected_reply(expected: &str) -> VmError {
    VmFailure::UnexpectedReply { expected: expected.to_owned() }.into()
}

pub(crate) fn check_length(length: usize) -> io::Result<usize> {
    if length > MAX_PART_BYTES {
        let message = format!("{length} bytes exceed the frame limit of {MAX_PART_BYTES} bytes");
        return Err(io::Error::other(message));
    }
    Ok(length)
}

pub(crate) async fn send_frame(
    stream: &mut UnixStream,
    message: &impl Serialize,
    payload: &[u8],
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let message = postcard::to_vec(message).map_err(io::Error::other)?;
    let mut head = vec![PROTOCOL_VERSION];
    for length in [message.len(), payload.len()] {
        head.extend((check_length(length)? as u32).to_be_bytes());
    }
    head.extend(message);
    let send_head = || {
        let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        assert!(
            ancillary.push(SendAncillaryMessage::ScmRights(descriptors)),
            "too many descriptors"
        );
        Ok(sendmsg(&*stream, &[IoSlice::new(&head)], &mut ancillary, SendFlags::NOSIGNAL)?)
    };
    let sent_bytes = stream.async_io(Interest::WRITABLE, send_head).await?;
    stream.write_all(&head[sent_bytes..]).await?;
    stream.write_all(payload).await
}

pub(crate) async fn receive_frame<M: DeserializeOwned>(
    stream: &mut UnixStream,
) -> io::Result<Frame<M>> {
    let mut version = [0];
    let mut descriptors = Vec::new();
    let receive_version = || {
        let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(&mut version)];
        let received = recvmsg(&*stream, buffers, &mut ancillary, RecvFlags::CMSG_CLOEXEC)?;
        for message in ancillary.drain() {
            if let RecvAncillaryMessage::ScmRights(received) = message {
                descriptors.extend(received);
            }
        }
        if received.flags.contains(ReturnFlags::CTRUNC) {
            return Err(io::Error::other("cannot receive all descriptors of the frame"));
        }
        Ok(received.bytes)
    };
    if stream.async_io(Interest::READABLE, receive_version).await? == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    if version != [PROTOCOL_VERSION] {
        let message =
            format!("control protocol version {}, expected {PROTOCOL_VERSION}", version[0]);
        return Err(io::Error::other(message));
    }
    let (message_bytes, payload_bytes) = (stream.read_u32().await?, stream.read_u32().await?);
    let message = receive_part(stream, message_bytes).await?;
    let payload = receive_part(stream, payload_bytes).await?.into();
    let message = postcard::from_bytes_exact(&message).map_err(io::Error::other)?;
    Ok(Frame { message, payload, descriptors })
}

async fn receive_part(stream: &mut UnixStream, length: u32) -> io::Result<Vec<u8>> {
    let length = check_length(length as usize)?;
    let mut part = Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES));
    if stream.take(length as u64).read_to_end(&mut part).await? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(part)
}

#[cfg(test)]
mod tests {
    use sandplane_fuzzing::fuzz_decoder;

    use super::*;

    fn fuzz_frame<M: Serialize + DeserializeOwned>(message: M) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let sample = runtime.block_on(async {
            let (mut sender, mut receiver) = UnixStream::pair().unwrap();
            send_frame(&mut sender, &message, b"payload", &[]).await.unwrap();
            drop(sender);
            let mut bytes = Vec::new();
            receiver.read_to_end(&mut bytes).await.map(|_| bytes).unwrap()
        });
        fuzz_decoder(&sample, 3000, |bytes| {
            runtime.block_on(async {
                let (mut sender, mut receiver) = UnixStream::pair().unwrap();
                sender.write_all(bytes).await.unwrap();
                drop(sender);
                receive_frame::<M>(&mut receiver).await.is_ok()
            })
        });
    }

    #[test]
    fn mutated_frames_are_decoded_in_bounded_memory() {
        let command = Command::WritePages(Device::Disk, [1, 2, 70_000].into());
        fuzz_frame(CommandMessage { instance: DriverInstance(1), command });
        fuzz_frame(Reply::Failed("cause".to_owned()));
    }

    #[test]
    fn failure_keeps_its_type_or_else_its_message() {
        let error = VmError::from(VmFailure::PageNotCaptured { page: 7 });
        let frame = Frame::from(error.clone());
        fuzz_decoder(&frame.payload, 1000, |bytes| {
            postcard::from_bytes_exact::<VmFailure>(bytes).is_ok()
        });
        assert_eq!(frame.into_result().err(), Some(error.clone()));
        let old_frame = Frame { payload: Bytes::new(), ..Frame::from(error.clone()) };
        let expected = VmFailure::Unrecognized(error.to_string());
        assert_eq!(old_frame.into_result().err(), Some(expected.into()));
    }
}
