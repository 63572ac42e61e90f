# A damaged or deleted `log-position` lets a restore confirm the former bucket

Found by a model that wrote none of the code, testing the core under disk faults.

**How it showed.** After a move, the only host's `log-position` was deleted while its agent ran, or one byte of it changed. A restore
with the former bucket was confirmed, and the rollback lacked a write that this host had saved. A second restore, with the right
bucket, did not end within 30 s: the host now named the store id of the former bucket.

**Cause.** `write_log_positions` keeps the file open, so after a deletion every later position goes to the unlinked file.
`read_log_position` returns `None` for a wrong checksum, so the agent answers that it knows no store id, and overwrites the file.

**Fix.** The agent opens the file for each write. The file has two copies of the record, in two sectors, and each is synced before the next is
written, so a power loss tears at most one. Two damaged copies count as a failed read (`deleted-cache-erases-trusted-store-id.md`): the agent
registers, answers `GetTrustedStoreId` with 503, and replaces the file once it has learned the id.

**Rejected.** One copy whose wrong checksum is a failed read: a power loss before a restore could then block its confirmation.

**Cost.** One more open, write and sync for each position, at most four times a second. Two damaged copies block a restore's confirmation until
the host is stopped or the file deleted.

**Not covered.** A file that is deleted or truncated after the agent's last write is like a lost disk: that host has not learned of the move
(`uninformed-hosts-confirm-former-bucket.md`).

**Tests.** The required case `operator/lost_log_position_confirms_former_bucket`, also with `--checksum`;
`one_damaged_log_position_copy_keeps_the_trusted_store_id`, `two_damaged_log_position_copies_do_not_confirm_the_former_bucket`, and
`agent_starts_with_a_damaged_log_position_and_replaces_it` for the opposite error.
