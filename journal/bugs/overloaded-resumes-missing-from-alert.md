# Resumes that admission refused were not counted

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** 3,268 resumes got 429, and `sandplane_resume_failures_total` stayed 0.

**Cause.** Only the handler counted, and admission refuses before it.

**Fix.** Admission counts its refusals on the resume routes, including the 503 of a replica that has not caught up.

**Tests.** `resumes_that_are_refused_at_their_limit_count_as_failures`, and the case
`operator/overloaded_resumes_missing_from_alert`.
