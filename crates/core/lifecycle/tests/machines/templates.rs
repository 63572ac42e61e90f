//! Builds of templates, and their tags.

use sandplane_lifecycle::*;

use crate::fixture::*;

fn create_build(upload_id: u64) -> Template {
    let name: TemplateName = parse_name("base");
    let origin = SnapshotOrigin::Template { name: name.clone(), upload_id, platform: None };
    let snapshot = SnapshotRef { origin, manifest: ManifestDigest::new(1, [0; 32]) };
    Template { name, size: VmSize::DEFAULT, snapshot }
}

fn add_build(upload_id: u64, tag: &str) -> CatalogCommand {
    CatalogCommand::AddBuild(create_build(upload_id), [parse_name(tag)].into())
}

fn update_tag(fixture: &Fixture, tag: &str, upload_id: Option<u64>) -> CatalogCommand {
    let changes = [(parse_name(tag), upload_id)].into();
    CatalogCommand::UpdateTags(parse_name("base"), fixture.state.get_tag_generation(), changes)
}

/// Creates session `id`, or repeats its create, and returns the upload id of its build.
fn create_session(
    fixture: &mut Fixture,
    id: &str,
    tag: Option<&str>,
) -> Result<Option<u64>, Refusal> {
    let (template, tag) = (Some(parse_name("base")), tag.map(parse_name));
    fixture
        .apply(SessionCommand::Create(NewSession { template, tag, ..create_request(id) }, None))?;
    let session = fixture.state.require_session(&parse_name(id))?;
    Ok(session.spec().template.as_ref().map(|build| build.get_upload().1))
}

fn list_unused_uploads(fixture: &Fixture) -> Vec<u64> {
    fixture.state.list_unused_builds().iter().map(|build| build.get_upload().1).collect()
}

#[test]
fn rebuild_changes_only_new_sessions_and_no_duplicate_undoes_it() {
    let mut fixture = Fixture::new();
    // As an earlier release has registered it.
    fixture.commit(CatalogCommand::AddTemplate(create_build(1)));
    assert_eq!(create_session(&mut fixture, "old", None), Ok(Some(1)));
    let late_update = update_tag(&fixture, "default", Some(1));
    fixture.commit(add_build(2, "default"));
    fixture.commit(add_build(3, "next"));
    assert!(!fixture.assert_no_effect(add_build(1, "default")).unwrap().is_new);
    assert!(matches!(fixture.assert_no_effect(late_update), Err(Refusal::StaleGeneration { .. })));

    assert_eq!(create_session(&mut fixture, "new", None), Ok(Some(2)));
    assert_eq!(create_session(&mut fixture, "tagged", Some("next")), Ok(Some(3)));
    assert_eq!(create_session(&mut fixture, "old", None), Ok(Some(1)));
    assert_eq!(
        create_session(&mut fixture, "old", Some("next")),
        Err(Refusal::SessionExists(parse_name("old")))
    );
    fixture.commit(update_tag(&fixture, "next", None));
    assert_eq!(create_session(&mut fixture, "tagged", Some("next")), Ok(Some(3)));
    let refusal = Refusal::UnknownTag(parse_name("base"), parse_name("next"));
    assert_eq!(create_session(&mut fixture, "other", Some("next")), Err(refusal));
    fixture.commit(update_tag(&fixture, "default", None));
    assert_eq!(
        create_session(&mut fixture, "other", None),
        Err(Refusal::UnknownTemplate(parse_name("base")))
    );
}

#[test]
fn build_is_removed_only_while_it_has_neither_a_tag_nor_a_session() {
    let mut fixture = Fixture::new();
    fixture.commit(add_build(1, "default"));
    create_session(&mut fixture, "s", None).unwrap();
    fixture.commit(add_build(2, "default"));
    assert_eq!(list_unused_uploads(&fixture), [0; 0]);
    fixture.commit(SessionCommand::Delete(get_session_id(), None));
    assert_eq!(list_unused_uploads(&fixture), [1]);

    let remove_build = |fixture: &Fixture| CatalogCommand::RemoveBuild {
        name: fixture.state.list_unused_builds()[0].name.clone(),
        generation: fixture.state.get_tag_generation(),
        counter_floor: 0,
    };
    let late_removal = remove_build(&fixture);
    fixture.commit(update_tag(&fixture, "default", Some(1)));
    assert!(fixture.assert_no_effect(late_removal).is_err());
    assert!(
        fixture.assert_no_effect(CatalogCommand::AbandonUpload(parse_name("base"), 2)).is_err()
    );
    fixture.commit(remove_build(&fixture));
    assert_eq!(
        fixture.assert_no_effect(add_build(2, "default")),
        Err(Refusal::UploadAbandoned(parse_name("base")))
    );
    let refusal = fixture.assert_no_effect(update_tag(&fixture, "default", Some(2)));
    assert_eq!(refusal, Err(Refusal::UnknownBuild(parse_name("base"), 2)));
}

#[test]
fn change_of_another_template_voids_an_update_only_before_version_6() {
    for (version, is_accepted) in [(RulesVersion::Version5, false), (RulesVersion::Version6, true)]
    {
        let mut fixture = Fixture::with_rules(RulesVersion::Version5);
        fixture.commit(add_build(1, "default"));
        let outdated_update = update_tag(&fixture, "default", None);
        fixture.commit(add_build(2, "next"));
        fixture.commit(Command::UpgradeRules(version));
        let update = update_tag(&fixture, "next", Some(1));
        let (generation, mut build) = (fixture.state.get_tag_generation(), create_build(3));
        build.name = parse_name("other");
        build.snapshot.origin =
            SnapshotOrigin::Template { name: build.name.clone(), upload_id: 3, platform: None };
        fixture.commit(CatalogCommand::AddBuild(build, [parse_name("default")].into()));
        assert!(fixture.state.get_tag_generation() > generation);
        assert!(fixture.assert_no_effect(outdated_update).is_err());
        assert_eq!(fixture.apply(update.clone()).is_ok(), is_accepted);
        assert!(fixture.assert_no_effect(update).is_err());
    }
}

#[test]
fn name_of_a_deleted_tenant_is_refused_for_good_or_while_its_build_remains() {
    for version in [RulesVersion::Version5, RulesVersion::Version6] {
        let mut fixture = Fixture::with_rules(version);
        let (tenant, name): (TenantName, TemplateName) =
            (parse_name("acme"), parse_name("acme~app"));
        let create = TenantCommand::Set(tenant.clone(), LogIndex(0), Quotas::default());
        let generation = fixture.commit(create.clone()).index;
        let mut build = Template { name: name.clone(), ..create_build(1) };
        build.snapshot.origin =
            SnapshotOrigin::Template { name: name.clone(), upload_id: 1, platform: None };
        fixture.commit(CatalogCommand::AddBuild(build, [parse_name("default")].into()));
        let changes = [(parse_name("default"), None)].into();
        fixture.commit(CatalogCommand::UpdateTags(
            name,
            fixture.state.get_tag_generation(),
            changes,
        ));
        fixture.commit(TenantCommand::Delete(tenant.clone(), generation));
        let refusal = Refusal::TenantDeleted(tenant.clone());
        assert_eq!(fixture.state.check_tenant_remains(&tenant), Err(refusal.clone()));
        assert_eq!(
            fixture.apply(create).err(),
            (version == RulesVersion::Version6).then_some(refusal)
        );
    }
}
