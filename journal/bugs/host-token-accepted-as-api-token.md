# A host's token was accepted as an API token

- **Found by** a model that wrote none of the code, reading the operator's tools.
- **Symptom.** A host token in the client token file gave that host access to all sessions.
- **Cause.** The API tokens were compared with the node tokens, but not with those derived from them.
- **Fix.** A start and a reload refuse a valid host token in any API role.
- **Tests.** `client_tokens_reload_and_an_invalid_file_changes_nothing`.
