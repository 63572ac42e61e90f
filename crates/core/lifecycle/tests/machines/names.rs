//! Name validation.

use sandplane_lifecycle::SessionId;

#[test]
fn name_that_is_not_one_safe_path_segment_is_rejected() {
    for name in ["", ".", "..", "../x", "a/b", "a b", "-a", "a%2Fb", "a\n", "é", &"a".repeat(129)]
    {
        let error = name.parse::<SessionId>().unwrap_err();
        assert!(error.to_string().starts_with("invalid session id"), "{name:?}: {error}");
    }
    for name in ["a", "0", "User_1.dev-box", &"a".repeat(128)] {
        assert_eq!(name.parse::<SessionId>().unwrap().as_str(), name);
    }
}

#[test]
fn names_order_like_their_text() {
    let names = ["a", "a-", "a0", "abcdefg", "abcdefgh", "abcdefgh-", "abcdefgh0", "abcdefgi", "B"];
    for (first, second) in names.iter().flat_map(|first| names.map(|second| (*first, second))) {
        let [first_id, second_id] = [first, second].map(|name| name.parse::<SessionId>().unwrap());
        assert_eq!(first_id.cmp(&second_id), first.cmp(second), "{first} and {second}");
        assert_eq!(first_id == second_id, first == second, "{first} and {second}");
    }
}
