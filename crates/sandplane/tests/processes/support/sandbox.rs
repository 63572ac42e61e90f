//! A session, and a copy of everything that it must contain.

use sandplane_client::{Client, Device, Guest};
use sandplane_lifecycle::{HostId, SessionId, SessionState};
use sandplane_protocol::api::{CreateSession, ResumeSession, Session};

use super::{MIB, generate_bytes};

/// A clone keeps the expected contents of that moment, for checking a rollback.
#[derive(Clone)]
pub(crate) struct Sandbox {
    pub(crate) id: SessionId,
    /// The response of the last create or resume.
    pub(crate) session: Session,
    pub(crate) guest: Guest,
    /// Indexed by `Device as usize`.
    pub(crate) contents: [Vec<u8>; 2],
    client: Client,
    write_count: u64,
}

impl Sandbox {
    pub(crate) const MEMORY_BYTES: usize = 8 * MIB;
    pub(crate) const DISK_BYTES: usize = 16 * MIB;

    pub(crate) fn create_request(id: &str) -> CreateSession {
        CreateSession {
            memory_bytes: Some(Self::MEMORY_BYTES as u64),
            disk_bytes: Some(Self::DISK_BYTES as u64),
            ..CreateSession::new(id.parse().unwrap())
        }
    }

    /// Creates a session and writes about 3 MiB to it.
    pub(crate) async fn create(client: &Client, id: &str) -> Self {
        let mut sandbox = Self::create_empty(client, &Self::create_request(id)).await;
        sandbox.write(Device::Memory, 0, MIB).await;
        sandbox.write(Device::Memory, Self::MEMORY_BYTES - 5000, 5000).await;
        sandbox.write(Device::Disk, 3 * MIB + 17, 2 * MIB + 1).await;
        sandbox
    }

    pub(crate) async fn create_empty(client: &Client, request: &CreateSession) -> Self {
        let session = client.create_session(request).await.unwrap();
        Self {
            id: session.id.clone(),
            guest: client.open_guest(&session.id),
            contents: [session.memory_bytes, session.disk_bytes].map(|size| vec![0; size as usize]),
            session,
            client: client.clone(),
            write_count: 0,
        }
    }

    /// Returns the model of `session`, which began with this one's present contents.
    pub(crate) fn derive_child(&self, session: Session) -> Self {
        let (id, guest) = (session.id.clone(), self.client.open_guest(&session.id));
        Self { id, guest, session, ..self.clone() }
    }

    /// Continues on another client, such as that of a restarted cluster.
    pub(crate) fn set_client(&mut self, client: &Client) {
        (self.client, self.guest) = (client.clone(), client.open_guest(&self.id));
    }

    pub(crate) fn get_host(&self) -> HostId {
        self.session.host.clone().unwrap()
    }

    /// Returns a handle on the binding of the last create or resume.
    pub(crate) fn open_bound_guest(&self) -> Guest {
        self.client.open_bound_guest(self.session.binding.as_ref().unwrap())
    }

    pub(crate) async fn fetch_session(&self) -> Session {
        self.client.get_session(&self.id).await.unwrap()
    }

    pub(crate) async fn wait_for_state(&self, state: SessionState) -> Session {
        self.client.wait_for_session_state(&self.id, state).await.unwrap()
    }

    /// Writes bytes that no other write of any session has.
    pub(crate) async fn write(&mut self, device: Device, offset: usize, length: usize) {
        let seed = self
            .id
            .as_str()
            .bytes()
            .fold(self.write_count, |seed, byte| seed.wrapping_mul(257) ^ u64::from(byte));
        let data = generate_bytes(seed, length);
        self.contents[device as usize][offset..][..length].copy_from_slice(&data);
        self.write_count += 1;
        let status = self.guest.write(device, offset as u64, data.into()).await.unwrap();
        assert_eq!(status.write_sequence, self.write_count);
    }

    /// Compares all of the memory and the disk, and the process state.
    pub(crate) async fn verify(&self) {
        for (device, expected) in Device::ALL.into_iter().zip(&self.contents) {
            let read = self.guest.read(device, 0, expected.len() as u64).await.unwrap();
            assert!(read.data == expected, "{device:?} of session {} differs", self.id);
            assert_eq!(read.write_sequence, self.write_count);
        }
    }

    pub(crate) async fn start_eviction(&self) {
        self.client.evict_session(&self.id, self.fetch_session().await.epoch).await.unwrap();
    }

    pub(crate) async fn evict(&self) {
        self.start_eviction().await;
        let session = self.wait_for_state(SessionState::Idle).await;
        assert!(session.saved_snapshot.is_some() && !session.rollback_required, "{session:?}");
    }

    pub(crate) async fn checkpoint(&self) -> Session {
        self.client.checkpoint_session(&self.id, self.fetch_session().await.epoch).await.unwrap()
    }

    pub(crate) async fn resume(&mut self, host: Option<&HostId>) {
        self.resume_with(ResumeSession { host: host.cloned(), ..ResumeSession::default() }).await;
        assert!(host.is_none_or(|host| *host == self.get_host()), "{:?}", self.session);
    }

    /// Resumes with `allow_rollback` at the current epoch.
    pub(crate) async fn accept_rollback(&mut self) {
        let epoch = Some(self.fetch_session().await.epoch);
        self.resume_with(ResumeSession { allow_rollback: true, epoch, ..Default::default() }).await;
    }

    pub(crate) async fn resume_with(&mut self, request: ResumeSession) {
        self.session = self.client.resume_session(&self.id, &request).await.unwrap();
        assert_eq!(self.session.state, SessionState::Active);
    }
}
