//! One allocation for the parameters that many sessions have in common.

use std::sync::Arc;

use imbl::OrdMap;

use crate::{SessionSpec, Template, TemplateName};

/// The latest spec without metadata for each template. It is a cache, so any two are equal.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedSpecs(OrdMap<Option<TemplateName>, Arc<SessionSpec>>);

impl PartialEq for SharedSpecs {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for SharedSpecs {}

impl SharedSpecs {
    /// Returns a value equal to `spec` that shares its memory, or at least its template's.
    pub(crate) fn share_spec(
        &mut self,
        mut spec: Arc<SessionSpec>,
        templates: &OrdMap<TemplateName, Arc<Template>>,
    ) -> Arc<SessionSpec> {
        let name = spec.template.as_ref().map(|template| template.name.clone());
        if let Some(shared) = self.0.get(&name).filter(|shared| **shared == spec) {
            return shared.clone();
        }
        let registered = name.as_ref().and_then(|name| templates.get(name));
        if registered == spec.template.as_ref() {
            Arc::make_mut(&mut spec).template = registered.cloned();
        }
        if spec.metadata.is_empty() {
            self.0.insert(name, spec.clone());
        }
        spec
    }
}
