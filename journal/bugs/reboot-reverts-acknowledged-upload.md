# A guest's panic reverted an acknowledged upload

Known from the documents, and reproduced by a model that wrote none of the code.

## How it showed

After `files.write` and a kernel panic, a replaced file had its previous contents and a new one was missing.

## Cause

The agent synced the contents, but not the directory. `MakeDir`, `Move` and `Remove` synced nothing.

## Fix

Each of these calls syncs the directories that it changed before it answers. A batch syncs each directory once, at its end. Cost:
one more journal commit for each call, and one for each created directory.

## Tests

`file_call_fails_if_its_directory_cannot_be_synced`, which fails `fsync` with a seccomp filter, and the case
`e2b/reboot_reverts_acknowledged_upload`.
