# `fleet backup` replaced a symbolic link and left its target stale

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Symptom:** The command exited with 0, and the file behind the link kept the previous backup.

**Cause:** The temporary file was renamed onto the given path. That would also have replaced a socket or a device.

**Fix:** The command follows links, also to a file that does not exist yet, and refuses anything but a regular file.

**Test:** `backup_follows_symbolic_links_and_replaces_only_a_regular_file`.
