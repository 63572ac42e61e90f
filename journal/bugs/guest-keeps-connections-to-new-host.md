# A guest kept its connections to a new host's public address (fixed)

A model found it by comparing R37 with the manual's caveat. The gateway applied a new list of the cluster's addresses only to later connections.

**Fix.** It resets the TCP connections and ends the UDP flows that the list refuses, as after a change of the session's policy.
The address stays reachable until the host's next poll, for up to about 15 s; `--guest-deny` closes that interval.

**Test.** `new_address_of_the_cluster_ends_its_open_connections`.
