# Requests that a host refused with 429 did not keep their session

Found by a model that compared each kind of use with each step of an expiry. Another model found it independently on real processes.

**How it showed.** Four other sessions held all of a host's open guest requests. A fifth, with `delete_on_timeout`, was deleted while its client repeated refused reads (R42).

**Cause.** The proxy took its permits before it admitted the request, and only an admission was activity. After the eviction had closed admission, the client still got 429 instead of the 409 that makes it resume.

**Fix.** For a timeout that deletes, a refused request with a valid token passes the admission check too. It is then activity, or gets that check's 409.

**Cost.** Such a session keeps its VM while its requests are refused.

**Tests.** `request_that_a_limit_refuses_keeps_its_session_or_tells_the_client_to_resume`; the case `lifecycle/host_overload_deletes_session`.
