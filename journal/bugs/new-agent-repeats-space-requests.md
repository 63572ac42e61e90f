# A new agent evicted half of its cache for each VM that had ever had a write refused

Found by a model that wrote none of the code, reading the requests for disk space.

**Cause.** A VM counts its requests, and a new agent compared that count with zero. No data was at risk.

**Fix.** The VM also reports how many requests an agent has handled.

**Test.** `new_agent_learns_which_space_requests_are_handled`.
