//! Seeded fuzzing of the snapshot and backup decoders.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_fuzzing::{assert_bounded_allocation, scale_count};
use sandplane_lifecycle::{LogIndex, Term};
use serde::{Deserialize, Serialize};

use crate::image::Snapshot;
use crate::types::Position;
use crate::{Backup, FormatError, StateMachine};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Blobs(Vec<Vec<u8>>);

impl StateMachine for Blobs {
    type Command = Vec<u8>;
    type Output = ();
    type Effect = ();

    fn apply(&mut self, _: Term, _: LogIndex, blob: Vec<u8>) -> ((), ()) {
        (self.0.push(blob), ())
    }
}

pub(crate) fn create_bytes(rng: &mut ChaCha8Rng) -> Vec<u8> {
    (0..rng.random_range(0..60)).map(|_| rng.random()).collect()
}

/// Changes the non-empty `bytes` by a truncation, a flipped bit or an overwritten range.
pub(crate) fn mutate(rng: &mut ChaCha8Rng, bytes: &mut Vec<u8>) {
    let start = rng.random_range(0..bytes.len());
    let end = rng.random_range(start..bytes.len());
    match rng.random_range(0..3) {
        0 => bytes.truncate(start),
        1 => bytes[start] ^= 1 << rng.random_range(0..8),
        _ => {
            let fill = if bytes[start] == 0 { 0xff } else { 0 };
            bytes[start..=end].fill(fill);
        }
    }
}

fn create_snapshot(rng: &mut ChaCha8Rng) -> Snapshot<Blobs> {
    Snapshot {
        position: Position { term: rng.random(), index: rng.random() },
        members: [1, 2, 3].into(),
        group_id: Some(rng.random()),
        state: Blobs((0..4).map(|_| create_bytes(rng)).collect()),
    }
}

fn encode_snapshot(snapshot: Snapshot<Blobs>) -> Vec<u8> {
    snapshot.encode_in_parts().flatten().collect()
}

fn append_hash(bytes: &[u8]) -> Vec<u8> {
    [bytes, blake3::hash(bytes).as_bytes()].concat()
}

#[test]
fn every_change_of_a_snapshot_is_detected() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..5000 {
        let snapshot = create_snapshot(rng);
        let mut bytes = encode_snapshot(snapshot.clone());
        assert_eq!(Snapshot::decode(&bytes), Ok(snapshot));
        mutate(rng, &mut bytes);
        assert!(Snapshot::<Blobs>::decode(&bytes).is_err());
    }
}

#[test]
fn arbitrary_payloads_with_valid_checksums_do_not_panic() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for _ in 0..scale_count(10_000) {
        let mut bytes = encode_snapshot(create_snapshot(rng));
        bytes.truncate(bytes.len() - blake3::OUT_LEN);
        mutate(rng, &mut bytes);
        match assert_bounded_allocation(&append_hash(&bytes), Snapshot::<Blobs>::decode) {
            Ok(snapshot) => assert!(snapshot.state.0.concat().len() < bytes.len()),
            Err(error) => assert_ne!(error, FormatError::ChecksumMismatch),
        }
    }
}

#[test]
fn version_2_is_read_and_other_formats_are_refused() {
    let state = Blobs(vec![b"x".to_vec()]);
    let snapshot = append_hash(b"SPRAFTSN\x02\0\0\0\x02\x03\x01\x07\x01\x09\x01\x01x");
    let position = Position { term: 2, index: 3 };
    let expected =
        Snapshot { position, members: [7].into(), group_id: Some(9), state: state.clone() };
    assert_eq!(Snapshot::decode(&snapshot), Ok(expected));

    let decode = Backup::<Blobs>::decode;
    let expected = Backup { term: Term(2), index: LogIndex(3), state };
    assert_eq!(decode(&append_hash(b"SPBACKUP\x02\0\0\0\x02\x03\x01\x01x")), Ok(expected));
    assert_eq!(
        decode(&append_hash(b"SPBACKUP\x01\0\0\0")),
        Err(FormatError::UnsupportedVersion(1))
    );
    assert_eq!(decode(&snapshot), Err(FormatError::WrongMagic));
}
