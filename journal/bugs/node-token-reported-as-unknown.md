# Node and host tokens were reported as unknown

Found by a model that wrote none of the code, testing the API.

**How it showed.** They got 401 on an API route, where the documentation promises 403.

**Cause.** The check knew only the three API roles.

**Fix.** It also recognizes node tokens and the host tokens that they yield.

**Tests.** `node_and_host_tokens_are_forbidden_and_not_unknown`, and the case
`operator/node_token_reported_as_unknown`.
