//! Round trips, stability and seeded fuzzing of the decoders.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use roaring::RoaringBitmap;
use sandplane_fuzzing::{assert_bounded_allocation, mutate_bytes, scale_count};
use sandplane_lifecycle::{
    Epoch, Incarnation, ManifestDigest, SessionLineage, SnapshotId, SnapshotOrigin, SnapshotRef,
    VmId, VmOrigin, VmSize,
};
use sandplane_vm::Geometry;

use super::hash_bytes;
use super::history::{AccessHistory, Period};
use super::keys::{KeySpace, SessionKey};
use super::manifest::{Manifest, PackEntry};
use super::pack::{Pack, decode_index, encode_pack, verify_pack};
use super::vm_origin::{decode_vm_origin, encode_vm_origin};

const PAGE_BYTES: u32 = 16;
const WRITER: SnapshotId = SnapshotId { vm: VmId(3), incarnation: Incarnation(2), sequence: 1 };

fn create_page(address: u32) -> [u8; PAGE_BYTES as usize] {
    hash_bytes(&address.to_le_bytes())
}

fn create_pack(addresses: impl IntoIterator<Item = u32>) -> (Pack, Bytes) {
    let pages: Vec<_> = addresses.into_iter().map(|it| (it, create_page(it))).collect();
    let contents: Vec<_> =
        pages.iter().map(|(it, data)| (*it, hash_bytes(data), &data[..])).collect();
    encode_pack(&contents, PAGE_BYTES, 3, 1)
}

fn create_sample_pack() -> (Pack, Bytes) {
    create_pack((0..12).chain([40, 70_000, 1 << 31, (1 << 31) + 5]))
}

fn create_manifest() -> Manifest {
    let create_entry = |(pack, _): (Pack, Bytes), obsolete: &[u32]| PackEntry {
        owner: None,
        writer: Some(WRITER),
        pack: Arc::new(pack),
        obsolete_pages: obsolete.iter().collect(),
        is_working_set: obsolete.is_empty(),
    };
    let size = VmSize { memory_bytes: 2 << 20, disk_bytes: 4096 };
    Manifest {
        geometry: Geometry { size, page_bytes: PAGE_BYTES },
        template: None,
        zero_pages: (100..120).collect(),
        working_set: RoaringBitmap::from([3, 200]),
        packs: vec![create_entry(create_sample_pack(), &[3]), create_entry(create_pack([3]), &[])],
        device_state: Bytes::from_static(b"registers"),
        history: AccessHistory {
            periods: vec![Period { first_answer: [3].into(), ..Period::default() }],
            ..AccessHistory::default()
        },
        lineage: Some(SessionLineage { first_epoch: Epoch(2), ..SessionLineage::default() }),
        rollback_hint: None,
    }
}

fn compute_hashes(pack: &Pack) -> Vec<super::Hash> {
    pack.layout.pages.iter().map(|address| hash_bytes(&create_page(address))).collect()
}

fn read_pages(pack: &Pack, data: &[u8], pages: &RoaringBitmap, gap: u64) -> Option<Vec<u8>> {
    let mut output = Vec::new();
    for read in pack.plan_reads(pages, gap) {
        let frames = data.get(read.byte_range.start as usize..read.byte_range.end as usize)?;
        output.extend(pack.decode_frames(&read, &compute_hashes(pack), frames).ok()?);
    }
    Some(output)
}

#[test]
fn any_page_is_read_from_one_frame() {
    let (pack, data) = create_sample_pack();
    assert_eq!(verify_pack(pack.id, &data), Ok(pack.clone()));
    for (index, address) in pack.layout.pages.iter().enumerate() {
        let pages = RoaringBitmap::from([address]);
        let [read] = pack.plan_reads(&pages, u64::MAX >> 1).try_into().unwrap();
        let frame_length = pack.layout.frame_lengths[index / 3];
        assert_eq!(read.byte_range.end - read.byte_range.start, u64::from(frame_length));
        assert_eq!(read_pages(&pack, &data, &pages, 0).unwrap(), create_page(address));
    }
}

#[test]
fn reads_are_coalesced_up_to_the_gap() {
    let (pack, data) = create_sample_pack();
    let pages = RoaringBitmap::from([1, 7, 8, 9]);
    let gap = u64::from(pack.layout.frame_lengths[1]);
    let expected: Vec<u8> = pages.iter().flat_map(create_page).collect();
    for (max_gap, read_count) in [(gap - 1, 2), (gap, 1)] {
        assert_eq!(pack.plan_reads(&pages, max_gap).len(), read_count);
        assert_eq!(read_pages(&pack, &data, &pages, max_gap).unwrap(), expected);
    }
}

#[test]
fn every_flipped_bit_of_a_pack_is_detected() {
    let (pack, original) = create_sample_pack();
    for bit in 0..original.len() * 8 {
        let mut data = original.to_vec();
        data[bit / 8] ^= 1 << (bit % 8);
        assert!(verify_pack(pack.id, &data).is_err(), "bit {bit}");
        if bit / 8 >= pack.index_length as usize {
            assert_eq!(read_pages(&pack, &data, &pack.layout.pages, 0), None, "bit {bit}");
        }
    }
}

#[test]
fn intact_frame_from_another_offset_or_pack_is_rejected() {
    let (pack, data) = create_pack(0..6);
    let (other_pack, other_data) = create_pack(6..12);
    let [read] = pack.plan_reads(&RoaringBitmap::from([0]), 0).try_into().unwrap();
    assert!(
        pack.decode_frames(&read, &compute_hashes(&pack), &data[read.byte_range.start as usize..])
            .is_ok()
    );
    let second_frame = &data[read.byte_range.end as usize..];
    for frames in [second_frame, &other_data[other_pack.index_length as usize..]] {
        let error = pack.decode_frames(&read, &compute_hashes(&pack), frames).unwrap_err();
        assert_eq!(error.0, "frame 0 does not match its checksum");
    }
}

#[test]
fn mutated_packs_never_decode_to_wrong_pages() {
    let (pack, original) = create_sample_pack();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..scale_count(30_000) {
        let data = mutate_bytes(&mut rng, &original);
        let result = assert_bounded_allocation(&data, |data| verify_pack(pack.id, data));
        assert_eq!(result.is_ok(), data == original);

        // An id that matches the mutated index reaches the checks behind the hash.
        let index = mutate_bytes(&mut rng, &original[..pack.index_length as usize]);
        let decoded = assert_bounded_allocation(&index, |it| decode_index(hash_bytes(it), it));
        if let Ok((mutant, _)) = decoded {
            let pages = read_pages(&mutant, &original, &mutant.layout.pages, 0);
            assert_eq!(pages.is_some(), mutant == pack);
        }
    }
}

#[test]
fn mutated_manifests_are_rejected_or_consistent() {
    let mut fork_manifest = create_manifest();
    fork_manifest.packs[1].owner = Some("parent".parse().unwrap());
    [create_manifest(), fork_manifest].into_iter().for_each(check_mutations);
}

#[test]
fn only_a_manifest_with_packs_of_another_session_has_version_5() {
    let mut manifest = create_manifest();
    assert_eq!(manifest.encode()[4], 4);
    assert_eq!(manifest.create_digest(b"").working_set.len(), 1);
    manifest.packs[1].owner = Some("parent".parse().unwrap());
    assert_eq!(manifest.encode()[4], 5);
    assert_eq!(manifest.create_digest(b"").working_set, [], "a digest names no owner");
    let origin = SnapshotOrigin::Session { session: "child".parse().unwrap(), id: WRITER };
    let packs = Manifest::decode(&manifest.encode()).unwrap().packs;
    let writers: Vec<_> = packs.iter().map(|entry| entry.resolve_writer(&origin)).collect();
    assert_eq!(
        writers,
        [origin, SnapshotOrigin::Session { session: "parent".parse().unwrap(), id: WRITER }]
    );

    manifest.packs[1].writer = None;
    assert!(Manifest::decode(&manifest.encode()).unwrap_err().0.contains("has no writer"));
}

fn check_mutations(manifest: Manifest) {
    let original = manifest.encode();
    assert_eq!(Manifest::decode(&original), Ok(manifest));
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let mut accepted_count = 0;
    for _ in 0..scale_count(100_000) {
        let data = mutate_bytes(&mut rng, &original);
        let Ok(manifest) = assert_bounded_allocation(&data, Manifest::decode) else { continue };
        accepted_count += 1;
        let mut planned_count = 0;
        for entry in &manifest.packs {
            for read in entry.pack.plan_reads(&entry.compute_live_pages(), 0) {
                assert!(read.byte_range.end <= entry.pack.length());
                planned_count += read.pages.len();
            }
        }
        assert_eq!(planned_count, manifest.compute_stored_pages().len());
    }
    assert!(accepted_count > 1000, "only {accepted_count} mutations passed validation");
}

#[test]
fn frame_that_expands_beyond_its_pages_is_rejected() {
    let (pack, data) = encode_pack(&[(0, [0; 16], &vec![0; 64 << 20])], 4096, 1, 1);
    assert_eq!(verify_pack(pack.id, &data), Ok(pack.clone()));
    let decode = |data: &[u8]| read_pages(&pack, data, &pack.layout.pages, 0);
    assert_eq!(assert_bounded_allocation(&data, decode), None);
}

#[test]
fn sparse_page_sets_are_validated_in_bounded_memory() {
    // Each container of a bitmap holds an array of one page, or a run of four.
    for run_lengths in [[1, 1], [4, 4], [1, 4]] {
        let mut manifest = create_manifest();
        manifest.geometry.size.memory_bytes = u64::from(PAGE_BYTES) << 31;
        manifest.zero_pages.clear();
        for ((entry, length), offset) in manifest.packs.iter_mut().zip(run_lengths).zip([0, 8]) {
            let starts = (0..10_000).map(|index| (index << 16) + offset);
            entry.pack = Arc::new(create_pack(starts.flat_map(|it| it..it + length)).0);
        }
        assert_eq!(assert_bounded_allocation(&manifest.encode(), Manifest::decode), Ok(manifest));
    }
}

#[test]
fn inconsistent_manifests_are_rejected() {
    type Change = fn(&mut Manifest);
    let cases: [(Change, &str); 6] = [
        (|it| it.history.periods.resize(5, Period::default()), "5 periods"),
        (|it| it.packs[0].obsolete_pages.clear(), "a page is defined twice"),
        (|it| it.zero_pages.extend([0]), "a page is defined twice"),
        (|it| it.geometry.size.disk_bytes = 80, "beyond the end of its device"),
        (|it| it.geometry.page_bytes = 32, "another page size"),
        (|it| it.geometry.page_bytes = 0, "page_bytes is 0"),
    ];
    for (apply_change, expected) in cases {
        let mut manifest = create_manifest();
        apply_change(&mut manifest);
        let error = Manifest::decode(&manifest.encode()).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

#[test]
fn version_2_objects_stay_readable() {
    let manifest = Manifest::decode(include_bytes!("testdata/version-2.manifest")).unwrap();
    let data = include_bytes!("testdata/version-2.pack");
    let entry = &manifest.packs[0];
    assert_eq!(verify_pack(entry.pack.id, data).as_ref(), Ok(&*entry.pack));
    let pages = entry.compute_live_pages();
    let expected: Vec<u8> = pages.iter().flat_map(create_page).collect();
    assert_eq!((pages.len(), read_pages(&entry.pack, data, &pages, 0)), (15, Some(expected)));
    assert_eq!((entry.writer, &manifest.device_state[..]), (Some(WRITER), &b"registers"[..]));
}

#[test]
fn vm_origin_is_read_from_vms_of_this_and_of_earlier_releases() {
    let origin = SnapshotOrigin::Session { session: "s".parse().unwrap(), id: WRITER };
    let base = SnapshotRef { origin, manifest: ManifestDigest::new(1, [1; 32]) };
    let released = VmOrigin { base: Some(base.clone()), lineage: None };
    assert_eq!(decode_vm_origin(&postcard::to_vec(&base).unwrap()), Ok(released.clone()));
    assert_eq!(decode_vm_origin(&[]), Ok(VmOrigin::default()));
    let current = VmOrigin { lineage: create_manifest().lineage, ..released };
    assert_eq!(decode_vm_origin(&encode_vm_origin(&current)), Ok(current));
}

#[test]
fn keys_use_32_prefixes_and_parse_only_in_their_cluster() {
    let keys = KeySpace { cluster: "blue".parse().unwrap() };
    let other_keys = KeySpace { cluster: "green".parse().unwrap() };
    let mut prefixes = BTreeSet::new();
    for index in 0..1000 {
        let session: sandplane_lifecycle::SessionId = format!("session-{index}").parse().unwrap();
        let origin = SnapshotOrigin::Session { session: session.clone(), id: WRITER };
        let key = keys.format_pack_key(&origin, &[7; 16]);
        let expected = SessionKey { session, writer: WRITER, pack_id: Some([7; 16]) };
        assert_eq!(keys.parse_session_key(&key), Some(expected));
        assert_eq!(other_keys.parse_session_key(&key), None);
        prefixes.insert(key[..3].to_owned());
    }
    assert_eq!(prefixes.len(), 32);
}

#[test]
fn read_includes_the_index_only_if_that_is_adjacent() {
    let mut plain = vec![0; 8 * 4096];
    blake3::Hasher::new().finalize_xof().fill(&mut plain);
    let page_bytes = 4096;
    for (first_page, is_included) in [(0, true), (4, false)] {
        let contents: Vec<_> = (0..8)
            .zip(plain.chunks(page_bytes))
            .map(|(index, page)| (index, hash_bytes(page), page))
            .collect();
        let (pack, data) = encode_pack(&contents, page_bytes as u32, 2, 1);
        let read =
            pack.plan_reads(&(first_page..8).collect(), 0).remove(0).include_adjacent_index();
        assert_eq!(read.byte_range.start == 0, is_included);
        let (_, hashes) = decode_index(pack.id, &data).unwrap();
        let pages =
            pack.decode_frames(&read, &hashes, &data[read.byte_range.start as usize..]).unwrap();
        assert_eq!(pages, plain[first_page as usize * page_bytes..8 * page_bytes]);
    }
}

#[test]
fn manifest_drops_its_history_only_if_it_would_exceed_its_limit() {
    let length = create_manifest().encode().len() as u64;
    assert_eq!(create_manifest().encode_within(length), create_manifest().encode());
    let data = create_manifest().encode_within(length - 1);
    let expected = Manifest { history: AccessHistory::default(), ..create_manifest() };
    assert!((data.len() as u64) < length && data == expected.encode());
}
