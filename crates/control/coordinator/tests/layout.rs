//! The dependencies between the coordinator's modules.

use std::fs;
use std::path::{Path, PathBuf};

fn list_source_files(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.to_owned()];
    }
    let entries = fs::read_dir(path).expect("the directory is readable");
    entries
        .flat_map(|entry| list_source_files(&entry.expect("the entry is readable").path()))
        .collect()
}

#[test]
fn controllers_do_not_import_each_other() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/controllers");
    let files = list_source_files(&root);
    assert!(files.len() > 5, "{root:?} has only {files:?}");
    for file in files.iter().filter(|file| **file != root.join("mod.rs")) {
        // A path to another controller passes through their parent, by its name or by `super`.
        let depth = file.strip_prefix(&root).unwrap().components().count()
            - usize::from(file.ends_with("mod.rs"));
        let source = fs::read_to_string(file).unwrap();
        let production_code = source.split("#[cfg(test)]\nmod tests").next().unwrap();
        for parent_path in ["controllers::".to_owned(), "super::".repeat(depth)] {
            assert!(!production_code.contains(&parent_path), "{file:?} uses `{parent_path}`");
        }
    }
}
