//! Token files, and the scope of host and binding tokens.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use sandplane_lifecycle::Epoch;
use sandplane_protocol::{
    BindingClaims, ErrorCode, Token, TokenSet, issue_binding_token, verify_binding_token,
};

fn derive_host_token(node_token: &str, host: &str) -> Token {
    node_token.parse::<Token>().unwrap().derive_host_token(&host.parse().unwrap())
}

#[test]
fn a_token_file_holds_one_token_for_each_line() {
    let tokens: TokenSet = "# new\r\n0123456789abcdef\r\n\n  fedcba9876543210 ".parse().unwrap();
    assert_eq!(tokens.get_primary().unwrap().expose_secret(), "0123456789abcdef");
    assert!(tokens.contains("fedcba9876543210") && !tokens.contains("# new"));
    for text in ["", "# only a comment", "0123456789abcdef\nshort"] {
        assert!(text.parse::<TokenSet>().is_err(), "{text:?}");
    }
}

#[test]
fn a_host_token_names_a_host_whose_id_contains_dots() {
    let token = derive_host_token("0123456789abcdef", "rack-1.host.example");
    assert_eq!(token.parse_host_id().unwrap().as_str(), "rack-1.host.example");
}

#[test]
fn a_binding_token_opens_one_session_on_one_host() {
    let (old_key, new_key) = ("old-node-token-0123", "new-node-token-0123");
    let own_tokens = [new_key, old_key].map(|key| derive_host_token(key, "own"));
    let own_tokens = TokenSet::from_iter(own_tokens);
    let claims = BindingClaims { epoch: Epoch(7), api_key_ids: [None; 2] };
    let issue = |key, host, cluster: &str, session: &str| {
        let (cluster, session) = (cluster.parse().unwrap(), session.parse().unwrap());
        let token = issue_binding_token(&derive_host_token(key, host), &cluster, &session, claims);
        token.expose_secret().to_owned()
    };
    let verify = |token: &str| {
        verify_binding_token(&own_tokens, &"c".parse().unwrap(), &"s".parse().unwrap(), token)
            .map_err(|error| error.code)
    };
    let valid = issue(new_key, "own", "c", "s");
    assert_eq!(verify(&valid), Ok(claims));
    assert_eq!(verify(&issue(old_key, "own", "c", "s")), Ok(claims));
    for outdated in
        [issue(new_key, "other", "c", "s"), issue("retired-node-token", "own", "c", "s")]
    {
        assert_eq!(verify(&outdated), Err(ErrorCode::StaleEpoch));
    }
    let neighbor = issue(new_key, "own", "c", "neighbor");
    let neighbor_code = neighbor.rsplit_once('.').unwrap().1;
    let key_claims = BindingClaims { api_key_ids: [Some(1), None], ..claims };
    let (cluster, session) = ("c".parse().unwrap(), "s".parse().unwrap());
    let key_token =
        issue_binding_token(&derive_host_token(new_key, "own"), &cluster, &session, key_claims);
    assert_eq!(verify(key_token.expose_secret()), Ok(key_claims));
    let without_key_id = key_token.expose_secret().strip_suffix(".1").unwrap();
    let pair_claims = BindingClaims { api_key_ids: [Some(1), Some(2)], ..claims };
    let pair_token =
        issue_binding_token(&derive_host_token(new_key, "own"), &cluster, &session, pair_claims);
    assert_eq!(verify(pair_token.expose_secret()), Ok(pair_claims));
    let invalid_tokens = [
        pair_token.expose_secret().strip_suffix(".2").unwrap().to_owned(),
        without_key_id.to_owned(),
        format!("{without_key_id}.2"),
        format!("{}.{neighbor_code}", valid.rsplit_once('.').unwrap().0),
        neighbor,
        issue(new_key, "own", "other-cluster", "s"),
        valid.replacen('7', "8", 1),
        format!("{valid}.0"),
        String::new(),
    ];
    for invalid in invalid_tokens {
        assert_eq!(verify(&invalid), Err(ErrorCode::Unauthenticated), "{invalid}");
    }
}
