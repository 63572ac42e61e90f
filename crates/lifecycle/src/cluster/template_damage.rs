//! Templates whose objects are reported as damaged.
//!
//! A VM can hold the only intact copy of its template's pages, so it must store them before it is
//! destroyed. A report causes only such rewrites, and kills no session.

use std::collections::BTreeSet;

use super::transaction::Transaction;
use super::{ClusterState, Refusal, Session, Template};
use crate::{LogIndex, TemplateName};

impl ClusterState {
    /// Returns each template that is reported as damaged, with the log index of its latest report.
    pub fn list_damaged_templates(&self) -> impl Iterator<Item = (&Template, LogIndex)> {
        let reports = self.damaged_templates.iter();
        reports.filter_map(|(name, index)| Some((self.templates.get(name)?.as_ref(), *index)))
    }

    /// Returns whether the template of `session` is reported as damaged.
    pub(super) fn has_damaged_template(&self, session: &Session) -> bool {
        session.get_template_name().is_some_and(|name| self.damaged_templates.contains_key(name))
    }
}

impl Session {
    fn get_template_name(&self) -> Option<&TemplateName> {
        self.spec.template.as_ref().map(|template| &template.name)
    }

    /// Sets whether the activated VM's next snapshot must not rely on the template.
    pub(super) fn set_template_suspect(&mut self, is_suspect: bool) {
        if self.extension().last_vm.is_template_suspect != is_suspect {
            self.extension_mut().last_vm.is_template_suspect = is_suspect;
        }
    }
}

impl Transaction<'_> {
    pub(super) fn report_template_damage(&mut self, name: TemplateName) -> Result<(), Refusal> {
        if !self.state.templates.contains_key(&name) {
            return Err(Refusal::UnknownTemplate(name));
        }
        self.update_template_vms(&name, true);
        self.state.damaged_templates.insert(name, self.index());
        Ok(())
    }

    pub(super) fn clear_template_damage(
        &mut self,
        name: &TemplateName,
        report_index: LogIndex,
    ) -> Result<(), Refusal> {
        if self.state.damaged_templates.get(name) != Some(&report_index) {
            return Err(Refusal::StaleObservation);
        }
        self.state.damaged_templates.remove(name);
        self.update_template_vms(name, false);
        Ok(())
    }

    fn update_template_vms(&mut self, name: &TemplateName, is_suspect: bool) {
        let ids: BTreeSet<_> =
            self.state.hosts().flat_map(|host| host.list_session_ids(None)).collect();
        for id in ids {
            let session = &self.state.sessions[&id];
            if session.activated.is_some() && session.get_template_name() == Some(name) {
                let mut session = Session::clone(session);
                session.set_template_suspect(is_suspect);
                self.store_session(session);
            }
        }
    }
}
