# An adopted VM was saved without the pages of its damaged template

Found by a model that wrote none of the code, following up the leads of earlier tests.

**How it showed.** The only intact copy of the template's pages was destroyed, and the resume gave 410.

**Cause.** The adoption reset the VM's status, and omitted the check that an activation makes.

**Fix.** The adoption makes that check too.

**Tests.** `adopted_vm_of_a_damaged_template_is_rewritten`; the case
`recovery/restore_forgets_template_damage`.
