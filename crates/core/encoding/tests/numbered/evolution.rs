//! Two releases of the same types read each other's values.

use sandplane_encoding::{Numbered, decode};
use sandplane_fuzzing::fuzz_decoder;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Debug, PartialEq, Numbered)]
enum EarlierCommand {
    #[tag(1)]
    Evict(String, u64),
}

#[derive(Debug, PartialEq, Numbered)]
enum LaterCommand {
    #[tag(300)]
    Fork,
    #[tag(1)]
    Evict {
        #[tag(4, hint)]
        peers: Vec<String>,
        #[tag(1, required)]
        session: String,
        #[tag(2, required)]
        epoch: u64,
        #[tag(3)]
        is_forced: bool,
    },
}

#[derive(Debug, PartialEq, Numbered)]
struct Record {
    #[tag(1, required)]
    epoch: u64,
    #[tag(2)]
    attempt: u64,
    #[tag(skip)]
    cached_count: u64,
}

fn create_eviction(peers: &[&str], is_forced: bool) -> LaterCommand {
    let peers = peers.iter().map(ToString::to_string).collect();
    LaterCommand::Evict { peers, session: "s".into(), epoch: 7, is_forced }
}

fn transcode<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, String> {
    decode(&postcard::to_vec(value).unwrap()).map_err(|error| error.to_string())
}

#[test]
fn new_field_with_its_default_leaves_the_encoding_unchanged() {
    let (earlier, later) = (EarlierCommand::Evict("s".into(), 7), create_eviction(&[], false));
    assert_eq!(postcard::to_vec(&earlier).unwrap(), [1, 2, 2, 1, b's', 4, 7]);
    assert_eq!(postcard::to_vec(&later).unwrap(), postcard::to_vec(&earlier).unwrap());
    assert_eq!(transcode(&earlier), Ok(later));
}

#[test]
fn unknown_field_or_variant_is_refused_by_name() {
    for (command, expected) in [
        (create_eviction(&[], true), "EarlierCommand::Evict has no field with tag 3"),
        (LaterCommand::Fork, "EarlierCommand has no variant with tag 300"),
    ] {
        let message = transcode::<EarlierCommand>(&command).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn hint_is_read_if_known_and_skipped_otherwise() {
    let command = create_eviction(&["a", "b"], false);
    assert_eq!(transcode(&command), Ok(EarlierCommand::Evict("s".into(), 7)));
    assert_eq!(transcode(&command), Ok(command));
}

#[test]
fn skipped_field_is_decoded_as_its_default() {
    let record = Record { epoch: 0, attempt: 3, cached_count: 9 };
    assert_eq!(transcode(&record), Ok(Record { cached_count: 0, ..record }));
}

#[test]
fn missing_required_field_and_repeated_field_are_refused() {
    for (bytes, expected) in [
        (&[1, 4, 3][..], "missing field `epoch`"),
        (&[3, 2, 0, 4, 3, 4, 3], "duplicate field `attempt`"),
    ] {
        let message = decode::<Record>(bytes).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn mutated_values_are_decoded_in_bounded_memory() {
    let sample = postcard::to_vec(&create_eviction(&["a", "b"], false)).unwrap();
    fuzz_decoder(&sample, 5000, |bytes| decode::<LaterCommand>(bytes).is_ok());
    fuzz_decoder(&sample, 5000, |bytes| decode::<EarlierCommand>(bytes).is_ok());
}
