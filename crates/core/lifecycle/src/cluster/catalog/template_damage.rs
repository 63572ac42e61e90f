//! Templates whose objects are reported as damaged.
//!
//! A VM can hold the only intact copy of its template's pages, so it must store them before it is
//! destroyed. A report causes only such rewrites, and kills no session.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, LogIndex, Refusal, RestoreFailureKind, Session, Template, TemplateName, VmEvent,
};

/// A report that a template is damaged, until a coordinator finds it intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemplateDamage {
    /// The log index of the report.
    pub report_index: LogIndex,
    /// `false`: only a host has reported it. One faulty host must not make all VMs rewrite.
    pub is_confirmed: bool,
}

impl ClusterState {
    /// Returns each template that is reported as damaged.
    pub fn list_damaged_templates(&self) -> impl Iterator<Item = (&Template, TemplateDamage)> {
        let reports = self.damaged_templates.iter();
        reports.filter_map(|(name, damage)| Some((self.templates.get(name)?.as_ref(), *damage)))
    }

    /// Returns whether a coordinator or an operator has found the template `name` damaged.
    pub fn is_template_damaged(&self, name: &TemplateName) -> bool {
        self.damaged_templates.get(name).is_some_and(|damage| damage.is_confirmed)
    }

    /// Returns whether the saved snapshot of `session` may rely on a damaged template, and has not been
    /// verified since that report.
    pub(crate) fn is_template_damage_unexamined(&self, session: &Session) -> bool {
        let damage = session.get_template_name().and_then(|name| self.damaged_templates.get(name));
        session.extension().last_vm.is_template_suspect
            && damage
                .is_some_and(|it| it.report_index > session.extension().integrity.verified_index)
    }

    pub(crate) fn has_damaged_template(&self, session: &Session) -> bool {
        session.get_template_name().is_some_and(|name| self.is_template_damaged(name))
    }
}

impl Session {
    fn get_template_name(&self) -> Option<&TemplateName> {
        self.spec.template.as_ref().map(|template| &template.name)
    }

    /// Sets whether the activated VM's next snapshot must not rely on the template.
    pub(crate) fn set_template_suspect(&mut self, is_suspect: bool) {
        if self.extension().last_vm.is_template_suspect != is_suspect {
            self.extension_mut().last_vm.is_template_suspect = is_suspect;
        }
    }
}

impl Transaction<'_> {
    /// Makes the leader read the template if `event` is a damaged read of a session without a saved
    /// snapshot. The verification of a snapshot includes its template.
    pub(crate) fn record_template_suspicion(&mut self, session: &Session, event: &VmEvent) {
        let is_damaged_read = match event {
            VmEvent::RestoreFailed(failure) => failure.kind == RestoreFailureKind::DamagedRead,
            event => *event == VmEvent::DamageFound,
        };
        if is_damaged_read
            && session.saved.is_none()
            && let Some(name) = session.get_template_name()
        {
            let damage = TemplateDamage { report_index: self.index(), is_confirmed: false };
            self.state.damaged_templates.entry(name.clone()).or_insert(damage);
        }
    }

    pub(crate) fn report_template_damage(&mut self, name: TemplateName) -> Result<(), Refusal> {
        if !self.state.templates.contains_key(&name) {
            return Err(Refusal::UnknownTemplate(name));
        }
        self.update_template_vms(&name, true);
        let damage = TemplateDamage { report_index: self.index(), is_confirmed: true };
        self.state.damaged_templates.insert(name, damage);
        Ok(())
    }

    pub(crate) fn clear_template_damage(
        &mut self,
        name: &TemplateName,
        report_index: LogIndex,
    ) -> Result<(), Refusal> {
        if self
            .state
            .damaged_templates
            .get(name)
            .is_none_or(|damage| damage.report_index != report_index)
        {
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
            let Some(session) = self.state.get_record(&id) else { continue };
            if session.activated.is_some() && session.get_template_name() == Some(name) {
                let mut session = Session::clone(&session);
                session.set_template_suspect(is_suspect);
                self.store_session(session);
            }
        }
    }
}
