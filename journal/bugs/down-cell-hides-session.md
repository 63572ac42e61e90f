# A down cell hid a session of another cell

- **Found by** a model that wrote none of the code, with `region/down_cell_hides_session_of_other_cell`: 503 for `cell2-a`, which cell 1 had created before cell 2 existed.
- **Cause:** an id that names a cell skipped the lookup.
- **Fix:** it skips the lookup only while that cell is healthy.
- **Tests:** `session_whose_id_names_a_later_cell_outlasts_that_cell`.
