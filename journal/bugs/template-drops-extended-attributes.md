# A template from an archive lacks extended attributes

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Symptom:** `template build` exited with 0, and files in the guest had neither their capabilities nor their other
attributes.

**Cause:** `tar --extract` ignores attributes and ACLs unless it is told otherwise.

**Fix:** The build lists the archive, and unpacks attributes and ACLs if it has any. A warning that one cannot be set
fails the build. Under `fakeroot` such an archive is refused.

**Test:** `attributes_of_an_archive_are_copied_or_refused` and the case
`operator/template_build_drops_extended_attributes`.

**Rejected:** Unpacking them under `fakeroot` 1.31. `tar` creates such a file with `mknod`, after which it has no file
type and `mke2fs` fails; `chmod` did not repair that. A second pass with `--overwrite` kept the capability and lost
`user.origin`.
