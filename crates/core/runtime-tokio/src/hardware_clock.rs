//! The RTC of a virtual machine, which can count a pause that the kernel's clocks omit.
//!
//! A read takes many exits to the hypervisor, so one thread makes them, once for all waiting callers.

use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

use tokio::sync::{mpsc, oneshot};

const SECONDS_PATH: &str = "/sys/class/rtc/rtc0/since_epoch";
const MAX_QUEUED_READ_COUNT: usize = 4096;

/// `None` on a physical machine, which nothing pauses, and on one without an RTC.
pub(crate) static HARDWARE_CLOCK: LazyLock<Option<HardwareClock>> = LazyLock::new(|| {
    let cpu_info = fs::read_to_string("/proc/cpuinfo").ok()?;
    cpu_info.split_whitespace().find(|flag| *flag == "hypervisor")?;
    HardwareClock::open(SECONDS_PATH.into())
});

pub(crate) struct HardwareClock(mpsc::Sender<oneshot::Sender<Option<u64>>>);

impl HardwareClock {
    fn open(path: PathBuf) -> Option<Self> {
        let read_seconds = move || fs::read_to_string(&path).ok()?.trim().parse::<u64>().ok();
        read_seconds()?;
        let (sender, mut receiver) = mpsc::channel::<oneshot::Sender<_>>(MAX_QUEUED_READ_COUNT);
        let serve_reads = move || {
            let mut replies = Vec::new();
            while receiver.blocking_recv_many(&mut replies, MAX_QUEUED_READ_COUNT) > 0 {
                let seconds = read_seconds();
                for reply in replies.drain(..) {
                    reply.send(seconds).ok();
                }
            }
        };
        std::thread::Builder::new().spawn(serve_reads).ok().map(|_| Self(sender))
    }

    /// Returns the result of a read that begins after this call.
    pub(crate) async fn read_seconds(&self) -> Option<u64> {
        let (sender, receiver) = oneshot::channel();
        self.0.send(sender).await.ok()?;
        receiver.await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn every_read_returns_the_current_value() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(HardwareClock::open(file.path().into()).is_none());
        fs::write(&file, "1\n").unwrap();
        let clock = HardwareClock::open(file.path().into()).unwrap();
        for (text, expected) in [("2\n", Some(2)), ("", None), ("152\n", Some(152))] {
            fs::write(&file, text).unwrap();
            assert_eq!(
                tokio::join!(clock.read_seconds(), clock.read_seconds()),
                (expected, expected)
            );
        }
    }
}
