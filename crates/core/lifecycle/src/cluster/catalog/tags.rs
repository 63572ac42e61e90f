//! The movable tags of templates, and the removal of builds that nothing uses.
//!
//! A session keeps the build with which it was created. A build without a tag gains users only from its
//! present ones, through forks and snapshots, so one that has none stays unused until a tag changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sandplane_testpoint::is_bug_planted;

use crate::cluster::session::transitions::validate_size;
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Generation, NewSession, Refusal, ScopedName, Session, SessionSpec, Template,
    TemplateName, TemplateTag, TenantName,
};

const MAX_TAGS_PER_TEMPLATE: usize = 1000;

/// The name of the build that each tag of one template selects.
type Tags = BTreeMap<TemplateTag, TemplateName>;

impl ClusterState {
    /// Returns a number that rises with every change of any template's tags.
    pub fn get_tag_generation(&self) -> Generation {
        self.catalog.tag_generation
    }

    /// Returns the registered build of template `name` with `upload_id`.
    pub fn find_build(&self, name: &TemplateName, upload_id: u64) -> Option<&Template> {
        self.templates().find(|build| build.get_upload() == (name, upload_id))
    }

    /// Returns the name of the build that each tag of template `name` selects.
    pub fn get_tags(&self, name: &TemplateName) -> Tags {
        self.catalog.tags.get(name).cloned().unwrap_or_else(|| {
            let build = self.templates.get(name).filter(|build| build.get_upload().0 == name);
            build.map(|_| (TemplateTag::default(), name.clone())).into_iter().collect()
        })
    }

    /// Returns the tags that select `build`.
    pub fn list_build_tags(&self, build: &Template) -> BTreeSet<TemplateTag> {
        let tags = self.get_tags(build.get_upload().0).into_iter();
        tags.filter(|(_, name)| *name == build.name).map(|(tag, _)| tag).collect()
    }

    /// Returns the builds that no tag, session or named snapshot uses. It can scan all sessions.
    pub fn list_unused_builds(&self) -> Vec<&Template> {
        let builds = self.templates().filter(|build| self.list_build_tags(build).is_empty());
        self.exclude_used_builds(builds.collect())
    }

    /// Returns those of `builds` that no session or named snapshot uses.
    fn exclude_used_builds<'a>(&self, mut builds: Vec<&'a Template>) -> Vec<&'a Template> {
        if builds.is_empty() {
            return builds;
        }
        let mut exclude_build = |spec: &SessionSpec| {
            builds.retain(|build| {
                spec.template.as_ref().is_none_or(|used| used.snapshot != build.snapshot)
            });
            builds.is_empty()
        };
        let mut snapshots =
            self.list_snapshots(None).filter(|_| !is_bug_planted("r35_snapshot_loses_template"));
        let mut sessions = self
            .list_sessions(None, None, None)
            .filter(|session| session.deleted_at_epoch.is_none());
        _ = snapshots.any(|named| exclude_build(named.get_spec()))
            || sessions.any(|session| exclude_build(&session.spec));
        builds
    }

    /// Returns the build that `request` names. The repeat of a create keeps the build of its session, whose
    /// tag may have moved since.
    pub(crate) fn resolve_template(
        &self,
        request: &NewSession,
    ) -> Result<Option<Arc<Template>>, Refusal> {
        let Some(name) = &request.template else {
            return match &request.tag {
                Some(tag) => Err(Refusal::OutOfRange(format!("tag {tag} needs a template"))),
                None => Ok(None),
            };
        };
        let tag = request.tag.clone().unwrap_or_default();
        let tenant = request.id.get_tenant();
        if ![TenantName::default(), tenant.clone()].contains(&name.get_tenant()) {
            return Err(Refusal::UnknownTemplate(name.clone()));
        }
        let own_name = name.qualify(&tenant).ok();
        if let Some(existing) = self.get_session(&request.id).filter(|_| self.has_version5_rules())
            && let Some(build) = &existing.spec.template
            && [Some(name), own_name.as_ref()].contains(&Some(build.get_upload().0))
            && existing.get_template_tag() == tag
        {
            return Ok(Some(build.clone()));
        }
        // A tenant's template hides the public one of its name.
        let own_tags = own_name.map(|name| self.get_tags(&name)).filter(|tags| !tags.is_empty());
        let tags = own_tags.unwrap_or_else(|| self.get_tags(name));
        match tags.get(&tag).and_then(|build| self.templates.get(build)) {
            Some(build) => Ok(Some(build.clone())),
            None if tags.is_empty() => Err(Refusal::UnknownTemplate(name.clone())),
            None => Err(Refusal::UnknownTag(name.clone(), tag)),
        }
    }

    /// Returns the earliest tag generation since which template `name` is known to be unchanged.
    fn get_template_generation(&self, name: &TemplateName) -> Generation {
        let catalog = &self.catalog;
        if catalog.template_generations.is_empty() {
            return catalog.tag_generation;
        }
        catalog.template_generations.get(name).copied().unwrap_or(catalog.base_generation)
    }

    /// Refuses `expected` unless it is from `oldest` to the current tag generation.
    fn check_tag_generation(
        &self,
        expected: Generation,
        oldest: Generation,
    ) -> Result<(), Refusal> {
        let current = self.get_tag_generation();
        if (oldest..=current).contains(&expected) {
            Ok(())
        } else {
            Err(Refusal::StaleGeneration { expected, current })
        }
    }
}

impl Session {
    fn get_template_tag(&self) -> TemplateTag {
        self.extension().catalog.tag.clone().unwrap_or_default()
    }

    pub(crate) fn set_template_tag(&mut self, tag: TemplateTag) {
        if self.get_template_tag() != tag {
            self.extension_mut().catalog.tag = (tag != TemplateTag::default()).then_some(tag);
        }
    }
}

impl Transaction<'_> {
    /// Registers `build`, and moves `new_tags` to it. A repeat moves none, so it undoes no later change.
    pub(super) fn add_build(
        &mut self,
        mut build: Template,
        new_tags: BTreeSet<TemplateTag>,
    ) -> Result<(), Refusal> {
        validate_size(build.size)?;
        self.state.check_not_abandoned(&build)?;
        let (name, upload_id) = (build.get_upload().0.clone(), build.get_upload().1);
        self.state.require_tenant(&name.get_tenant())?;
        if let Some(existing) = self.state.find_build(&name, upload_id) {
            if (existing.size, &existing.snapshot) != (build.size, &build.snapshot) {
                return Err(Refusal::TemplateExists(name));
            }
            self.accepted.is_new = false;
            return Ok(());
        }
        // A later cell keeps a build without a tag while the first cell has it.
        let is_copy = self.state.get_catalog_source().is_some() && self.state.has_version6_rules();
        if new_tags.is_empty() && !is_copy {
            return Err(Refusal::OutOfRange(
                "tags is empty; a build needs at least one".to_owned(),
            ));
        }
        if self.state.templates.contains_key(&build.name)
            || self.state.catalog.tags.contains_key(&name)
        {
            let suffixed_name = format!("{name:.100}.{}", self.index()).parse().ok();
            let is_free = |name: &TemplateName| !self.state.templates.contains_key(name);
            build.name =
                suffixed_name.filter(is_free).ok_or(Refusal::TemplateExists(name.clone()))?;
        }
        let mut tags = self.state.get_tags(&name);
        tags.extend(new_tags.into_iter().map(|tag| (tag, build.name.clone())));
        self.store_tags(name, tags)?;
        self.state.templates.insert(build.name.clone(), Arc::new(build));
        Ok(())
    }

    pub(super) fn update_tags(
        &mut self,
        name: TemplateName,
        generation: Generation,
        changes: BTreeMap<TemplateTag, Option<u64>>,
    ) -> Result<(), Refusal> {
        self.state.check_tag_generation(generation, self.state.get_template_generation(&name))?;
        self.state.require_tenant(&name.get_tenant())?;
        let mut tags = self.state.get_tags(&name);
        for (tag, upload_id) in changes {
            match upload_id {
                Some(id) => {
                    let build = self.state.find_build(&name, id);
                    tags.insert(
                        tag,
                        build.ok_or(Refusal::UnknownBuild(name.clone(), id))?.name.clone(),
                    );
                }
                None => drop(tags.remove(&tag)),
            }
        }
        if tags == self.state.get_tags(&name) { Ok(()) } else { self.store_tags(name, tags) }
    }

    fn store_tags(&mut self, name: TemplateName, tags: Tags) -> Result<(), Refusal> {
        if tags.len() > MAX_TAGS_PER_TEMPLATE {
            return Err(Refusal::OutOfRange(format!(
                "template {name} would have {} tags, and the limit is {MAX_TAGS_PER_TEMPLATE}",
                tags.len()
            )));
        }
        self.state.catalog.tags.insert(name.clone(), tags);
        self.advance_tag_generation(name);
        Ok(())
    }

    pub(super) fn fence_tags(&mut self, name: TemplateName) {
        // Without a build no tag can be set, and a name that has none must not take space.
        if self.state.templates().any(|build| *build.get_upload().0 == name)
            && !is_bug_planted("r41_late_tag_copy_applies")
        {
            self.advance_tag_generation(name);
        }
    }

    pub(crate) fn remove_all_tags(&mut self, name: TemplateName) {
        self.state.catalog.tags.insert(name.clone(), Tags::new());
        self.advance_tag_generation(name);
    }

    fn advance_tag_generation(&mut self, name: TemplateName) {
        let has_version6_rules = self.state.has_version6_rules();
        let catalog = &mut self.state.catalog;
        let previous = catalog.tag_generation;
        catalog.tag_generation = previous.next();
        if has_version6_rules {
            if catalog.template_generations.is_empty() {
                catalog.base_generation = previous;
            }
            catalog.template_generations.insert(name, catalog.tag_generation);
        }
    }

    /// Removes the builds `names` and their tags, except those that a session or named snapshot uses. It abandons no
    /// upload, so one whose objects are put back or copied again can be registered.
    pub(crate) fn unregister_missing_builds(&mut self, names: &[TemplateName]) {
        let builds = self.state.templates().filter(|build| names.contains(&build.name)).collect();
        for build in Vec::from_iter(self.state.exclude_used_builds(builds).into_iter().cloned()) {
            let template = build.get_upload().0.clone();
            let mut tags = self.state.get_tags(&template);
            tags.retain(|_, name| *name != build.name);
            // Without a tag, a tenant's template would stop hiding the public one of its name.
            let public_name = template.to_unqualified();
            if tags.is_empty()
                && public_name != template
                && !self.state.get_tags(&public_name).is_empty()
            {
                continue;
            }
            self.state.catalog.tags.insert(template.clone(), tags);
            self.advance_tag_generation(template);
            self.state.templates.remove(&build.name);
            self.state.damaged_templates.remove(&build.name);
        }
    }

    /// Removes the build `name`, which was unused at `generation` and `counter_floor`.
    pub(super) fn remove_build(
        &mut self,
        name: &TemplateName,
        generation: Generation,
        counter_floor: u64,
    ) -> Result<(), Refusal> {
        self.state.check_tag_generation(generation, self.state.get_tag_generation())?;
        // A recovery can bring back a session whose delete was not archived.
        if counter_floor != self.state.counter_floor {
            return Err(Refusal::StaleObservation);
        }
        if let Some(build) = self.state.templates.remove(name) {
            let (template, upload_id) = build.get_upload();
            self.state.catalog.abandoned_uploads.insert((template.clone(), upload_id));
            self.state.damaged_templates.remove(name);
        }
        Ok(())
    }
}
