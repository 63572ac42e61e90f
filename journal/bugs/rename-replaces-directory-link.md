# `files.rename("tool", "/bin/")` replaced the link `/bin` with the file

Found by a model that wrote none of the code, testing the [fix of paths that end in `/`](directory-path-removes-file.md).

**How it showed.** The call succeeded, and the next command failed with `cannot start /bin/bash: Not a directory`. A move or
upload to `missing/` created a regular file, and the removal of `link/.` removed the link.

**Cause.** The check of such a path followed links, but the call changed the link itself. A missing entry passed the check too.

**Fix.** The check no longer follows the link. Only a directory can be moved to such a path, and an upload to one is refused
before it creates any parent directory.

**Rejected.** Following the link in the call: a removal of `link/` would delete the target's contents. Moving the file into the directory,
as `mv` does: the call has the semantics of rename(2), which refuses this. A first version also refused the removal of `link/`, which
`multipart_upload_is_listed_to_the_requested_depth_without_following_links` requires to remove the link. It still does.

**Cost.** A client that moves a link must name it without the final `/`.

**Tests.** `path_of_a_directory_selects_no_link_and_creates_no_file` and `e2b/rename_replaces_directory_link`.
