//! The contract of `ObjectStore`. Each test has its own prefix, so they can share a bucket.

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use sandplane_runtime::{ObjectInfo, ObjectStore, StoreError};

use crate::environment::Environment;

declare_contract_tests!(
    put_replaces_the_whole_object,
    create_has_one_winner_until_the_object_is_deleted,
    range_is_cut_at_the_end_of_the_object,
    first_byte_precedes_the_body,
    keys_are_stored_unchanged,
    listing_is_paged_and_ordered,
    delete_ignores_missing_objects,
);

async fn list_all(store: &dyn ObjectStore, prefix: &str) -> Vec<ObjectInfo> {
    let (mut objects, mut token) = (Vec::new(), None);
    loop {
        let page = store.list(prefix, token).await.unwrap();
        assert!(page.objects.len() <= 1000);
        objects.extend(page.objects);
        token = page.next_token;
        if token.is_none() {
            return objects;
        }
    }
}

async fn put_replaces_the_whole_object(Environment { store, .. }: Environment) {
    for length in [(3 << 20) + 1, 1 << 20, 5, 0] {
        let data: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
        store.put("put/key", data.clone()).await.unwrap();
        assert!(store.get("put/key", None).await.unwrap() == data, "length {length}");
    }
}

async fn create_has_one_winner_until_the_object_is_deleted(Environment { store, .. }: Environment) {
    let creates = (0..8).map(|writer| store.create("create/key", vec![writer].into()));
    let mut results = futures::future::join_all(creates).await;
    let winner = store.get("create/key", None).await.unwrap();
    assert_eq!(results.remove(winner[0].into()), Ok(()));
    assert_eq!(results, vec![Err(StoreError::AlreadyExists); 7]);
    assert_eq!(store.create("create/key", winner).await, Err(StoreError::AlreadyExists));
    store.delete(&["create/key".to_owned()]).await.unwrap();
    assert_eq!(store.create("create/key", "again".into()).await, Ok(()));
}

async fn range_is_cut_at_the_end_of_the_object(Environment { store, .. }: Environment) {
    store.put("range/key", "0123456789".into()).await.unwrap();
    for (range, expected) in [
        (2..5, Ok("234".into())),
        (9..10, Ok("9".into())),
        (8..1 << 40, Ok("89".into())),
        (8..u64::MAX, Ok("89".into())),
        (10..11, Err(StoreError::InvalidRange)),
        (u64::MAX - 1..u64::MAX, Err(StoreError::InvalidRange)),
    ] {
        assert_eq!(store.get("range/key", Some(range.clone())).await, expected, "{range:?}");
    }
    store.put("range/empty", Bytes::new()).await.unwrap();
    assert_eq!(store.get("range/empty", Some(0..1)).await, Err(StoreError::InvalidRange));
    assert_eq!(store.get("range/missing", Some(0..1)).await, Err(StoreError::NotFound));
}

async fn first_byte_precedes_the_body(Environment { store, .. }: Environment) {
    let data = Bytes::from(vec![7; 8 << 20]);
    store.put("body/key", data.clone()).await.unwrap();
    drop(store.start_get("body/key", None).await.unwrap());
    let mut body = store.start_get("body/key", None).await.unwrap();
    assert!((&mut body).now_or_never().is_none(), "the body arrived with its first byte");
    assert_eq!(store.start_get("body/missing", None).await.err(), Some(StoreError::NotFound));
    drop(store);
    assert!(body.await.unwrap() == data);
}

async fn keys_are_stored_unchanged(Environment { store, .. }: Environment) {
    let names = ["a b", "a+b", "a%2Fb", "a/b", "a?b#c", "<a>&'\"", "é世界", "..a", "A", "a=b;c~*"];
    let mut keys = names.map(|name| format!("key names/{name}"));
    keys.sort();
    for key in &keys {
        store.put(key, key.clone().into()).await.unwrap();
    }
    for key in &keys {
        assert_eq!(store.get(key, None).await.unwrap(), key.as_bytes());
    }
    let expected = keys.clone().map(|key| ObjectInfo { length: key.len() as u64, key });
    assert_eq!(list_all(&*store, "key names/").await, expected);
    store.delete(&keys).await.unwrap();
    assert_eq!(list_all(&*store, "key names/").await, []);
}

async fn listing_is_paged_and_ordered(Environment { store, .. }: Environment) {
    let mut keys: Vec<_> = (0..1010).map(|index| format!("list/{}/{index}", index % 3)).collect();
    let neighbours = ["list.".to_owned(), "list0/key".to_owned()];
    let puts = stream::iter(keys.iter().chain(&neighbours)).map(|key| store.put(key, "x".into()));
    puts.buffer_unordered(64).try_collect::<()>().await.unwrap();
    keys.sort();
    let expected =
        Vec::from_iter(keys.iter().map(|key| ObjectInfo { key: key.clone(), length: 1 }));
    assert_eq!(list_all(&*store, "list/").await, expected);
    store.delete(&keys[..1000]).await.unwrap();
    assert_eq!(list_all(&*store, "list/").await, expected[1000..]);
}

async fn delete_ignores_missing_objects(Environment { store, .. }: Environment) {
    store.put("delete/key", "data".into()).await.unwrap();
    store.delete(&[]).await.unwrap();
    store.delete(&["delete/missing".to_owned(), "delete/key".to_owned()]).await.unwrap();
    assert_eq!(store.get("delete/key", None).await, Err(StoreError::NotFound));
}
