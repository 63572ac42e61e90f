//! The switch between versions of the transitions.

use sandplane_lifecycle::*;

use crate::fixture::*;

fn create_labelled_session(fixture: &mut Fixture, id: &str) {
    let metadata = [("owner".to_owned(), format!("label of {id}"))].into();
    fixture.commit(SessionCommand::Create(NewSession { metadata, ..create_request(id) }, None));
}

fn is_label_stored(fixture: &Fixture, id: &str) -> bool {
    let bytes = postcard::to_vec(&fixture.state).expect("the state is encodable");
    String::from_utf8_lossy(&bytes).contains(&format!("label of {id}"))
}

#[test]
fn version_3_erases_the_metadata_of_earlier_and_later_deletes() {
    let mut fixture = Fixture::with_rules(RulesVersion::Version2);
    for id in ["earlier", "later", "kept"] {
        create_labelled_session(&mut fixture, id);
    }
    fixture.commit(SessionCommand::Delete(parse_name("earlier"), None));
    assert!(is_label_stored(&fixture, "earlier"));
    fixture.commit(Command::UpgradeRules(RulesVersion::Version3));
    fixture.assert_no_effect(Command::UpgradeRules(RulesVersion::Version2)).unwrap();
    fixture.commit(SessionCommand::Delete(parse_name("later"), None));
    let labels = ["earlier", "later", "kept"].map(|id| is_label_stored(&fixture, id));
    assert_eq!(labels, [false, false, true]);
}

#[test]
fn failed_create_keeps_no_metadata() {
    let mut fixture = Fixture::new();
    create_labelled_session(&mut fixture, "s");
    for host in ["a", "b"] {
        assert!(is_label_stored(&fixture, "s"));
        fixture.report(host, create_restore_failure(RestoreFailureKind::Other));
    }
    assert!(!is_label_stored(&fixture, "s"));
}

#[test]
fn switch_and_registration_are_refused_for_an_outdated_agent() {
    let (mut fixture, version) = (Fixture::new(), RulesVersion::Successor);
    let supported_rules = version.to_number();
    let create_refusal = |host| Err(Refusal::UnsupportedRules(parse_name(host), supported_rules));
    for host in ["a", "b"] {
        assert_eq!(fixture.assert_no_effect(Command::UpgradeRules(version)), create_refusal(host));
        let Command::Host(HostCommand::Register(registration)) = fixture.create_registration(host)
        else {
            unreachable!()
        };
        fixture.commit(HostCommand::Register(Registration { supported_rules, ..registration }));
    }
    fixture.commit(Command::UpgradeRules(version));
    assert_eq!(fixture.assert_no_effect(fixture.create_registration("a")), create_refusal("a"));
}
