# A left `--restore` flag blocked a restart once its file was gone

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** A replica that held data exited with 1.

**Cause.** The file was read before the directory was examined.

**Fix.** A replica that holds data warns, and does not read the file.

**Tests.** `damaged_backup_is_refused_and_a_backup_never_replaces_data`; the case
`recovery/restore_flag_blocks_restart`.
