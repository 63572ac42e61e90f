//! Snapshots that take packs from other sessions.

use sandplane_snapshot::UploadError;
use sandplane_vm::Device;

use crate::fixture::{PAGES_PER_PACK, Session, run_test};

/// Returns a child whose captures have the same ids as its parent's.
fn fork_session(parent: &Session, name: &str) -> Session {
    Session { vm: parent.vm.clone(), saved: parent.saved.clone(), ..Session::new(name) }
}

#[test]
fn descendant_stores_only_its_changes_and_names_each_owner() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("root", 4);
        fixture.save_session(&mut session, true).await;
        for (index, name) in (0..).zip(["child", "grandchild"]) {
            session = fork_session(&session, name);
            session.vm.write(Device::Disk, index..index + 1, 2);
            let snapshot = fixture.save_session(&mut session, true).await;
            fixture.check_restore(&snapshot, &session.vm).await.unwrap();
        }
        let references = fixture.engine.read_references(&session.saved.unwrap()).await.unwrap();
        let count_keys = |owner| references.iter().filter(|key| key.contains(owner)).count();
        assert_eq!(["/root/", "/child/", "/grandchild/"].map(count_keys), [4, 1, 2]);
    });
}

#[test]
fn upload_notices_that_an_inherited_pack_of_another_session_is_missing() {
    run_test(0, async |fixture| {
        let mut parent = Session::with_packs("parent", 1);
        let snapshot = fixture.save_session(&mut parent, true).await;
        let mut keys = fixture.engine.read_references(&snapshot).await.unwrap();
        keys.retain(|key| key.ends_with(".pack"));
        fixture.engine.delete_objects(&Vec::from_iter(keys)).await.unwrap();
        let mut child = fork_session(&parent, "child");
        child.vm.write(Device::Disk, 0..PAGES_PER_PACK, 2);
        let result = fixture.engine.upload(child.create_request(true)).await;
        assert!(matches!(result, Err(UploadError::ParentCorrupt(_))), "{result:?}");
    });
}
