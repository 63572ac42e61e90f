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
