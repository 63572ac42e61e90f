# A malformed file put its secret in the log

- **Found by** a model that wrote none of the code, testing the CLI and the settings.
- **Symptom.** A key without line breaks was logged as a list of bytes. A TOML syntax error quoted its line, with any
  token on it.
- **Cause.** The libraries' errors quote their input.
- **Fix.** PEM errors have fixed texts, and a syntax error gives only its line number and cause.
- **Tests.** `error_of_a_malformed_key_omits_its_bytes`, `syntax_error_does_not_quote_the_file`, and the case
  `operator/malformed_key_file_is_logged`.
