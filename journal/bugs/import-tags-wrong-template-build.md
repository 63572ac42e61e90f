# An import tagged a build that never had the tag, and left another unregistered

Found by models that wrote none of the code, on real processes. **Wrong answers.**

| Script | How it showed | Cause |
|---|---|---|
| `operations/import_tags_wrong_template_build` | New sessions from `base` had the image of `base:experimental` | The first build that a manifest named was registered under the template's own name, which implies the tag `default`. |
| `operations/verify_skips_imported_template_build` | `fleet verify` passed although a used build had no packs | A build whose template's name was taken was not registered. |
| `operations/import_registers_collected_template` | A collected build of e5be025f returned, and `fleet verify` failed for good | Its `registrations/` object outlives it. |

**Fix.** From rules version 6 on, each build that a manifest or a VM names is registered under a name with its upload id, and so without a tag. The importer skips
the record of an upload that the backup knows as abandoned. The tag was not added to the manifests: it would show what a tag once selected, and not what it selects.

**Cost.** A template that was first built after the backup needs its tags again before new sessions can use it.

**Test.** `import_registers_each_used_build_without_a_tag`, with the planted bug `r14_import_names_build_by_template`. The third script needs the binary of e5be025f.
