use EntryType::{Directory, Link, Regular, Symlink};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use sandplane_fuzzing::{mutate_bytes, scale_count};

use super::*;

fn encode_layer(entries: &[(&str, EntryType, &str)]) -> Vec<u8> {
    let mut builder = Builder::new(Vec::new());
    for &(path, kind, text) in entries {
        let mut header = tar::Header::new_gnu();
        header.set_entry_type(kind);
        header.set_mode(0o4755);
        header.set_uid(1000);
        header.set_gid(0);
        header.set_size(if kind == Regular { text.len() as u64 } else { 0 });
        match kind {
            Link | Symlink => builder.append_link(&mut header, path, text).unwrap(),
            _ => builder.append_data(&mut header, path, text.as_bytes()).unwrap(),
        }
    }
    builder.into_inner().unwrap()
}

#[test]
fn upper_layers_replace_and_delete_and_hard_links_keep_their_contents() {
    let long_path = format!("kept/{}", "n".repeat(200));
    let lower = encode_layer(&[
        ("./deleted/file", Regular, "1"),
        ("deleted-not", Regular, "2"),
        ("opaque/", Directory, ""),
        ("opaque/old", Regular, "3"),
        ("replaced", Regular, "old"),
        ("link-1", Link, "./replaced"),
        ("link-2", Link, "replaced"),
        ("directory/file", Regular, "4"),
        (&long_path, Regular, "5"),
    ]);
    let upper = encode_layer(&[
        (".wh.deleted", Regular, ""),
        ("opaque/+new", Regular, "6"),
        ("opaque/.wh..wh..opq", Regular, ""),
        ("replaced", Regular, "new"),
        ("directory", Symlink, "/etc"),
        ("kept/", Directory, ""),
    ]);
    let directory = tempfile::tempdir().unwrap();
    let layers = ["lower", "upper"].map(|name| directory.path().join(name));
    let mut encoder =
        flate2::write::GzEncoder::new(File::create(&layers[0]).unwrap(), Default::default());
    encoder.write_all(&lower).and_then(|()| encoder.finish()).unwrap();
    std::fs::write(&layers[1], zstd::encode_all(&upper[..], 1).unwrap()).unwrap();
    let mut merged = Vec::new();
    merge_layers(&layers, &mut merged).unwrap();

    let mut archive = Archive::new(&merged[..]);
    let lines = archive.entries().unwrap().map(|entry| {
        let mut entry = entry.unwrap();
        assert_eq!((entry.header().mode().unwrap(), entry.header().uid().unwrap()), (0o4755, 1000));
        let target = entry.link_name().unwrap().map(|target| format!("->{}", target.display()));
        let text = target.unwrap_or_else(|| io::read_to_string(&mut entry).unwrap());
        format!("{}:{text}", entry.path().unwrap().display())
    });
    let expected = format!(
        "deleted-not:2 opaque: link-1:old link-2:->link-1 {long_path}:5 opaque/+new:6 replaced:new directory:->/etc kept:"
    );
    assert_eq!(Vec::from_iter(lines).join(" "), expected);

    std::fs::write(&layers[1], &lower[..700]).unwrap();
    assert!(merge_layers(&layers, io::sink()).unwrap_err().to_string().starts_with("layer 2"));
}

fn merge_archives(archives: &[Vec<u8>]) -> io::Result<Vec<u8>> {
    let directory = tempfile::tempdir()?;
    let layers =
        Vec::from_iter((0..archives.len()).map(|it| directory.path().join(it.to_string())));
    layers.iter().zip(archives).try_for_each(|(path, archive)| std::fs::write(path, archive))?;
    let mut merged = Vec::new();
    merge_layers(&layers, &mut merged).map(|()| merged)
}

/// Merges `layers`, whose entries are `directory/`, `symlink->target`, `hard_link=>target`, `file:text` or `file`.
/// Returns the entries of the result in that notation and in ascending order, or the error.
fn merge_descriptions(layers: &[&str]) -> String {
    fn parse_entry(text: &str) -> (&str, EntryType, &str) {
        let kinds = [("->", Symlink), ("=>", Link), (":", Regular)];
        let entry = kinds.into_iter().find_map(|(separator, kind)| {
            text.split_once(separator).map(|(path, value)| (path, kind, value))
        });
        entry.unwrap_or((text, if text.ends_with('/') { Directory } else { Regular }, ""))
    }
    let encode_text = |text: &&str| encode_layer(&Vec::from_iter(text.split(' ').map(parse_entry)));
    let merged = match merge_archives(&Vec::from_iter(layers.iter().map(encode_text))) {
        Ok(merged) => merged,
        Err(error) => return error.to_string(),
    };
    let mut descriptions = Vec::new();
    for entry in Archive::new(&merged[..]).entries().unwrap() {
        let mut entry = entry.unwrap();
        let path = entry.path().unwrap().display().to_string();
        let target = entry.link_name().unwrap().unwrap_or_default().display().to_string();
        descriptions.push(match entry.header().entry_type() {
            Directory => format!("{path}/"),
            Symlink => format!("{path}->{target}"),
            Link => format!("{path}=>{target}"),
            _ => format!("{path}:{}", io::read_to_string(&mut entry).unwrap()),
        });
    }
    descriptions.sort();
    descriptions.join(" ")
}

#[test]
fn paths_resolve_through_symbolic_links_within_the_root() {
    for (layers, expected) in [
        (&["run/ var/run->/run", "var/run/f:1"][..], "run/ run/f:1 var/ var/run->/run"),
        (&["a->b/c b->d", "a/f:1"], "a->b/c b->d d/ d/c/ d/c/f:1"),
        (&["l->d l/f:1"], "d/ d/f:1 l->d"),
        (&["a/l->../../../etc", "a/l/f:1"], "a/ a/l->../../../etc etc/ etc/f:1"),
        (&["l->/../tmp", "l/f:1"], "l->/../tmp tmp/ tmp/f:1"),
        (&["l->..", "l/l/f:1"], "f:1 l->.."),
        // The last component is replaced, not followed.
        (&["f:1 l->f", "l:2"], "f:1 l:2"),
        (&["d/f:1 l->d", "l/ l/g:2"], "d/ d/f:1 l/ l/g:2"),
        (&["d/f:1 d->/etc"], "d->/etc"),
        (&["f:1", "f/g:2"], "layer 2: f/g: f is not a directory"),
    ] {
        assert_eq!(merge_descriptions(layers), expected, "{layers:?}");
    }
    assert!(merge_descriptions(&["a->b b->a", "a/f:1"]).contains("more than 40 symbolic links"));
}

#[test]
fn whiteouts_apply_to_the_lower_layers_in_any_order() {
    let lower = "d/f:1 d/s/g:2 e/f:3 l->d";
    for (upper, expected) in [
        ("l/.wh.f", "d/ d/s/ d/s/g:2 e/ e/f:3 l->d"),
        ("l/.wh.f l->d", "d/ d/s/ d/s/g:2 e/ e/f:3 l->d"),
        ("l/.wh.f l/f:4", "d/ d/f:4 d/s/ d/s/g:2 e/ e/f:3 l->d"),
        ("l/.wh..wh..opq l/s/h:4", "d/ d/s/ d/s/h:4 e/ e/f:3 l->d"),
        ("l/.wh..wh..opq l/", "d/ d/f:1 d/s/ d/s/g:2 e/ e/f:3 l/"),
        ("l/.wh.f l/", "d/ d/f:1 d/s/ d/s/g:2 e/ e/f:3 l/"),
        ("l/.wh.f .wh.l", "d/ d/f:1 d/s/ d/s/g:2 e/ e/f:3"),
        (".wh.l l/f:4", "d/ d/f:1 d/s/ d/s/g:2 e/ e/f:3 l/ l/f:4"),
        ("d/.wh.f d->e", "d->e e/ e/f:3 l->d"),
        ("d/.wh..wh..opq d->e", "d->e e/ e/f:3 l->d"),
        (".wh.d d/s/h:4", "d/ d/s/ d/s/h:4 e/ e/f:3 l->d"),
        (".wh..wh..opq l/f:4", "l/ l/f:4"),
        ("e/.wh.f d/f/.wh.x", "d/ d/f:1 d/s/ d/s/g:2 e/ l->d"),
    ] {
        let reversed = Vec::from_iter(upper.rsplit(' ')).join(" ");
        for upper in [upper, &reversed] {
            assert_eq!(merge_descriptions(&[lower, upper]), expected, "{upper}");
        }
    }
    for whiteout in ["d/.wh.", "d/.wh..", "d/.wh..."] {
        assert!(merge_descriptions(&[lower, whiteout]).ends_with("the whiteout names no file"));
    }
}

#[test]
fn hard_links_resolve_their_parents_and_not_their_targets() {
    for (upper, expected) in [
        ("h=>l/f", "d/ d/f:1 h=>d/f l->d"),
        ("l/h=>/d/f", "d/ d/f:1 d/h=>d/f l->d"),
        ("h=>l", "d/ d/f:1 h->d l=>h"),
        ("h=>l h/g:2", "d/ d/f:1 d/g:2 h->d l=>h"),
        ("h=>d/f l/f:2", "d/ d/f:2 h:1 l->d"),
        ("h=>d/f d/.wh.f", "d/ h:1 l->d"),
        ("h=>d", "layer 2: h: the hard link's target d is missing or a directory"),
        (
            "h=>/etc/passwd",
            "layer 2: h: the hard link's target etc/passwd is missing or a directory",
        ),
        ("h=>../f", "layer 2: h: a layer's path ../f contains .."),
    ] {
        assert_eq!(merge_descriptions(&["d/f:1 l->d", upper]), expected, "{upper}");
    }
}

fn encode_pax_file(records: &[(&str, &[u8])], contents: &[u8]) -> Vec<u8> {
    let (mut builder, mut header) = (Builder::new(Vec::new()), Header::new_ustar());
    builder.append_pax_extensions(records.iter().copied()).unwrap();
    header.set_size(contents.len() as u64);
    builder.append_data(&mut header, "placeholder", contents).unwrap();
    builder.into_inner().unwrap()
}

fn read_merged_entries(layer: Vec<u8>) -> Vec<(Entry, Vec<u8>)> {
    let mut entries = Vec::new();
    let add_entry = |entry, contents: &mut dyn Read| {
        let mut bytes = Vec::new();
        contents.read_to_end(&mut bytes).map(|_| entries.push((entry, bytes)))
    };
    read_entries(&merge_archives(&[layer]).unwrap()[..], add_entry).unwrap();
    entries
}

#[test]
fn pax_records_keep_their_newlines() {
    let (key, value) = ("SCHILY.xattr.user.a", &b"\x01\n\n14 path=other\n"[..]);
    let records = [(key, value), ("mtime", b"-5"), ("path", b"a\nb")];
    let [(entry, contents)] = &read_merged_entries(encode_pax_file(&records, b"x"))[..] else {
        panic!("expected one entry");
    };
    assert_eq!((&*entry.path, &**contents), (Path::new("a\nb"), &b"x"[..]));
    assert_eq!(entry.attributes, [(key.into(), value.into()), ("mtime".into(), b"-5".into())]);
}

#[test]
fn gnu_time_before_1970_becomes_a_pax_record() {
    let (mut builder, mut header) = (Builder::new(Vec::new()), Header::new_gnu());
    header.as_old_mut().mtime = [0xff; 12];
    header.set_size(0);
    builder.append_data(&mut header, "old", io::empty()).unwrap();
    let entries = read_merged_entries(builder.into_inner().unwrap());
    assert_eq!(entries[0].0.attributes, [("mtime".into(), b"-1".into())]);
}

fn encode_sparse_file(map: &str, data: &[u8]) -> Vec<u8> {
    let records = [
        ("GNU.sparse.major", &b"1"[..]),
        ("GNU.sparse.minor", b"0"),
        ("GNU.sparse.name", b"sparse"),
        ("GNU.sparse.realsize", b"8"),
    ];
    let padding = vec![0; map.len().next_multiple_of(512) - map.len()];
    encode_pax_file(&records, &[map.as_bytes(), &padding, data].concat())
}

#[test]
fn sparse_file_gets_zeros_for_its_holes() {
    // The second map has several blocks.
    for map in ["2\n1\n2\n5\n1\n".to_owned(), format!("302\n1\n2\n5\n1\n{}", "8\n0\n".repeat(300))]
    {
        let entries = read_merged_entries(encode_sparse_file(&map, b"abc"));
        assert_eq!(entries[0].0.path, Path::new("sparse"));
        assert_eq!((&entries[0].1[..], entries.len()), (&b"\0ab\0\0c\0\0"[..], 1));
    }
    for map in ["2\n5\n1\n1\n2\n", "1\n7\n3\n", "1\n0\n2\n"] {
        let error = merge_archives(&[encode_sparse_file(map, b"abc")]).unwrap_err();
        assert!(error.to_string().contains("map of the sparse file"), "{map:?}: {error}");
    }
}

#[test]
fn damaged_layer_is_refused_and_a_missing_end_marker_is_not() {
    let layer = encode_layer(&[("f", Regular, "text")]);
    for (length, is_valid) in [(0, true), (100, false), (514, false), (1024, true), (1536, true)] {
        assert_eq!(merge_archives(&[layer[..length].to_vec()]).is_ok(), is_valid, "{length}");
    }
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    let mut compressed = encoder.write_all(&layer).and_then(|()| encoder.finish()).unwrap();
    let index = compressed.windows(4).position(|window| window == b"text").unwrap();
    compressed[index] ^= 1;
    assert!(merge_archives(&[compressed]).unwrap_err().to_string().contains("checksum"));
}

#[test]
fn unnamed_root_long_sparse_map_and_padded_gzip_members_are_read() {
    let mut root = Header::new_ustar();
    root.set_entry_type(Directory);
    root.set_size(0);
    root.set_cksum();
    let file =
        encode_sparse_file(&format!("10002\n1\n2\n5\n1\n{}", "8\n0\n".repeat(10_000)), b"abc");
    let mut layer = Vec::new();
    for member in [&root.as_bytes()[..], &file] {
        let mut encoder = flate2::write::GzEncoder::new(&mut layer, Default::default());
        encoder.write_all(member).and_then(|()| encoder.finish()).unwrap();
    }
    layer.extend([0; 10_240]);
    let entries = read_merged_entries(layer);
    assert_eq!((&entries[0].1[..], entries.len()), (&b"\0ab\0\0c\0\0"[..], 1));
}

#[test]
fn mutated_layers_give_an_archive_or_an_error() {
    let originals = [
        encode_pax_file(&[("SCHILY.xattr.user.a", b"\n"), ("path", b"a/b"), ("size", b"1")], b"x"),
        encode_sparse_file("2\n1\n2\n5\n1\n", b"abc"),
    ];
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for original in originals.iter().cycle().take(scale_count(2000) as usize) {
        let layer = mutate_bytes(&mut rng, &original[..original.len() - 1024]);
        if let Ok(merged) = merge_archives(&[layer]) {
            read_entries(&merged[..], |_, _| Ok(())).unwrap();
        }
    }
}
