# A form field replaces an uploaded file

**Found by:** A model that wrote none of the code, with `curl -F note=draft -F file=@report.txt`.

**Symptom:** The upload got 400, and the file then contained `draft`.

**Cause:** The guest agent took the first part for the file, and committed it before it refused the second.

**Fix:** It skips a part that has neither a file name nor the name `file`. With `path` in the query, it commits after the last part.

**Test:** `form_field_is_not_a_file_and_a_refused_form_changes_nothing`, and the case `agent/form_field_replaces_uploaded_file`.
