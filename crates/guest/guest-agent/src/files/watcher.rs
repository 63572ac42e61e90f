//! The changes below one directory, from inotify.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use walkdir::WalkDir;

use super::run_blocking;
use super::staging::is_staging_name;
use crate::error::{AgentError, Code, IoContext, reject_argument};

/// The limit on unread events, which is also the kernel's default.
const MAX_EVENT_COUNT: usize = 16_384;
/// The `statfs` types of NFS, SMB, CIFS, SMB2 and FUSE. inotify misses their remote changes.
const NETWORK_FILE_SYSTEMS: [i64; 5] = [0x6969, 0x517b, 0xff53_4d42, 0xfe53_4d42, 0x6573_5546];

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(super) struct WatchRequest {
    pub(super) path: String,
    #[serde(rename = "recursive")]
    is_recursive: bool,
    #[serde(rename = "includeEntry")]
    pub(super) includes_entry: bool,
    #[serde(rename = "allowNetworkMounts")]
    allows_network_mounts: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub(super) enum EventType {
    #[serde(rename = "EVENT_TYPE_CREATE")]
    Create,
    #[serde(rename = "EVENT_TYPE_WRITE")]
    Write,
    #[serde(rename = "EVENT_TYPE_REMOVE")]
    Remove,
    /// The entry has lost this name. Its new name gets `Create`.
    #[serde(rename = "EVENT_TYPE_RENAME")]
    Rename,
    #[serde(rename = "EVENT_TYPE_CHMOD")]
    Chmod,
}

/// An event, and its path relative to the watched directory.
pub(super) type Event = (EventType, PathBuf);

pub(super) struct Watcher {
    pub(super) root: PathBuf,
    pub(super) request: WatchRequest,
    inotify: AsyncFd<OwnedFd>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The relative path of each watch descriptor.
    directories: BTreeMap<i32, PathBuf>,
    events: Vec<Event>,
    /// Identifies the latest rename with which an upload replaced a file.
    upload_cookie: Option<u32>,
    /// Events are missing from here on.
    failure: Option<AgentError>,
}

impl Watcher {
    /// Blocks while it walks the tree.
    pub(super) fn start(root: PathBuf, request: WatchRequest) -> Result<Self, AgentError> {
        if !root.metadata().with_path("watch", &root)?.is_dir() {
            return Err(reject_argument(format_args!("{} is not a directory", root.display())));
        }
        let status =
            rustix::fs::statfs(&root).map_err(io::Error::from).with_path("watch", &root)?;
        if !request.allows_network_mounts && NETWORK_FILE_SYSTEMS.contains(&status.f_type) {
            return Err(reject_argument(format_args!(
                "{} is on a network mount, whose events are unreliable; set allow_network_mounts",
                root.display()
            )));
        }
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)
            .map_err(io::Error::from)
            // SAFETY: the `AsyncFd` owns the descriptor, and nothing closes or replaces it.
            .and_then(|descriptor| unsafe {
                Ok(AsyncFd::register_with_interest(descriptor, Interest::READABLE)?)
            })
            .with_path("watch", &root)?;
        let watcher = Self { root, request, inotify, state: Mutex::default() };
        let result = watcher.add_tree(&mut watcher.state.lock(), Path::new(""));
        result.with_path("watch", &watcher.root).map(|()| watcher)
    }

    /// Waits until the kernel may have new events. The caller must then read all of them.
    pub(super) async fn wait_for_kernel(&self) {
        // This fails only while the runtime shuts down.
        if let Ok(mut readiness) = self.inotify.readable().await {
            readiness.clear_ready();
        }
    }

    /// Waits for events, and queues them. Returns false once the watch has failed.
    pub(super) async fn receive_events(self: &Arc<Self>) -> bool {
        self.wait_for_kernel().await;
        let watcher = self.clone();
        let read = move || Ok(watcher.read_all_events().failure.is_none());
        run_blocking(read).await.unwrap_or(false)
    }

    /// Removes and returns the events up to now. It blocks. A failure follows the events before it.
    pub(super) fn take_events(&self) -> Result<Vec<Event>, AgentError> {
        let mut state = self.read_all_events();
        match &state.failure {
            Some(failure) if state.events.is_empty() => Err(failure.clone()),
            _ => Ok(std::mem::take(&mut state.events)),
        }
    }

    fn read_all_events(&self) -> parking_lot::MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(self.inotify.get_ref(), &mut buffer);
        while state.failure.is_none() {
            let result = match reader.next() {
                Err(Errno::AGAIN) => break,
                Err(error) => Err(error.into()),
                Ok(event) => self.apply_event(&mut state, &event),
            };
            state.failure = result.err().map(|error| {
                let path = self.root.display();
                Code::FailedPrecondition.with_message(format!("the watch of {path} ended: {error}"))
            });
        }
        state
    }

    fn apply_event(&self, state: &mut State, event: &inotify::Event) -> io::Result<()> {
        let flags = event.events();
        if flags.contains(ReadFlags::QUEUE_OVERFLOW) {
            return Err(io::Error::other("the kernel has discarded events"));
        }
        let Some(directory) = state.directories.get(&event.wd()) else { return Ok(()) };
        let Some(name) = event.file_name().map(|name| OsStr::from_bytes(name.to_bytes())) else {
            let has_ended = flags.intersects(ReadFlags::IGNORED | ReadFlags::MOVE_SELF);
            if has_ended && directory.as_os_str().is_empty() {
                return Err(io::Error::other("the directory was removed or renamed"));
            }
            if flags.contains(ReadFlags::IGNORED) {
                state.directories.remove(&event.wd());
            }
            return Ok(());
        };
        let path = directory.join(name);
        let event_type = match flags - ReadFlags::ISDIR {
            ReadFlags::MOVED_FROM if is_staging_name(name) => {
                state.upload_cookie = Some(event.cookie());
                return Ok(());
            }
            ReadFlags::MOVED_TO if state.upload_cookie == Some(event.cookie()) => return Ok(()),
            ReadFlags::MODIFY | ReadFlags::ATTRIB if self.is_unnamed_file(&path) => return Ok(()),
            ReadFlags::CREATE | ReadFlags::MOVED_TO => EventType::Create,
            ReadFlags::MODIFY => EventType::Write,
            ReadFlags::ATTRIB => EventType::Chmod,
            ReadFlags::DELETE => EventType::Remove,
            ReadFlags::MOVED_FROM => EventType::Rename,
            _ => return Ok(()),
        };
        state.push_event(event_type, &path)?;
        match event_type {
            _ if !self.request.is_recursive || !flags.contains(ReadFlags::ISDIR) => {}
            EventType::Create => self.add_tree(state, &path)?,
            EventType::Rename => {
                let moved = state.directories.extract_if(.., |_, other| other.starts_with(&path));
                for (descriptor, _) in moved {
                    // This fails if the directory has been removed since.
                    inotify::remove_watch(self.inotify.get_ref(), descriptor).ok();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The kernel calls a file of `O_TMPFILE` `#INODE`.
    fn is_unnamed_file(&self, path: &Path) -> bool {
        let digits = path.file_name().and_then(|name| name.to_str()?.strip_prefix('#'));
        digits.is_some_and(|digits| digits.parse::<u64>().is_ok())
            && self.root.join(path).symlink_metadata().is_err()
    }

    /// Watches the directory `path`. Unless that is the root, it is new, and so its entries get the
    /// events that preceded their watch.
    fn add_tree(&self, state: &mut State, path: &Path) -> io::Result<()> {
        let is_new = !path.as_os_str().is_empty();
        let max_depth = if self.request.is_recursive { usize::MAX } else { 0 };
        let mut add_entry = |entry: walkdir::DirEntry| {
            let path = entry.path().strip_prefix(&self.root).map_err(io::Error::other)?;
            if is_new && entry.depth() > 0 {
                state.push_event(EventType::Create, path)?;
                if entry.file_type().is_file() && entry.metadata()?.len() > 0 {
                    state.push_event(EventType::Write, path)?;
                }
            }
            if entry.file_type().is_dir() || path.as_os_str().is_empty() {
                state.directories.insert(self.add_watch(entry.path())?, path.to_owned());
            }
            Ok(())
        };
        // The walk reads a directory only after its watch has been added, so no entry is missed.
        let walk = WalkDir::new(self.root.join(path)).follow_root_links(!is_new);
        walk.max_depth(max_depth).into_iter().try_for_each(|entry| {
            match entry.map_err(io::Error::from).and_then(&mut add_entry) {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
                {
                    Ok(())
                }
                result => result,
            }
        })
    }

    fn add_watch(&self, directory: &Path) -> io::Result<i32> {
        let flags = WatchFlags::CREATE
            | WatchFlags::MODIFY
            | WatchFlags::ATTRIB
            | WatchFlags::DELETE
            | WatchFlags::MOVE
            | WatchFlags::MOVE_SELF
            | WatchFlags::ONLYDIR
            | WatchFlags::EXCL_UNLINK;
        inotify::add_watch(self.inotify.get_ref(), directory, flags).map_err(|error| match error {
            Errno::NOSPC => io::Error::other("fs.inotify.max_user_watches is exceeded"),
            error => error.into(),
        })
    }
}

impl State {
    fn push_event(&mut self, event_type: EventType, path: &Path) -> io::Result<()> {
        let event = (event_type, path.to_owned());
        if path.file_name().is_some_and(is_staging_name) || self.events.last() == Some(&event) {
            return Ok(());
        }
        if self.events.len() >= MAX_EVENT_COUNT {
            return Err(io::Error::other(format!("{MAX_EVENT_COUNT} events were not read")));
        }
        self.events.push(event);
        Ok(())
    }
}
