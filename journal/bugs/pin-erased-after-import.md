# An import made hosts erase a deleted parent's pins

- **Found by** a model that wrote none of the code, with `store/import_erases_pins_of_deleted_parent`: a fork that the backup lacked was `dead`.
- **Cause:** the answers to hosts ignored the store's lender mark, which the collector honors.
- **Fix:** both read it. The cached files of such a parent now stay until they are evicted, as its objects stay in the store.
- **Tests:** `import_keeps_the_cached_packs_of_a_deleted_parent_whose_fork_it_does_not_know`.
