# Regression: an allowed domain is refused if its answer exceeds 512 bytes and the DNS server has no TCP

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case is `guests/udp_only_dns_server_blocks_allowed_domain`.

**Harm:** under `allow_out`, each connection to the domain is reset, although the guest resolves it, and reaches it under the default policy.

**Promise:** sandboxes.md, "A session's policy".

**Trigger:** 40 addresses; the host's DNS server is reachable only over UDP, and its truncated reply has the records that fit.

**Runs:** 2 of 2, and 1 exploratory; the control (20 addresses) passes, as does the same answer with TCP available.

**Former release:** passes; it used the truncated reply's addresses.

**Cause:** `crates/vm/network/src/dns.rs:74-77` sends the gateway's own query without EDNS, and `:171-175` (74597855) discards the truncated reply. The failed TCP attempts end in SERVFAIL.

**Fix:** the gateway's own query has EDNS with 1,232 bytes, and is repeated without it after FORMERR. If every attempt over TCP fails, a truncated reply with addresses is used.

**Test:** `policy_uses_edns_and_the_truncated_reply_if_tcp_fails` and `policy_repeats_its_query_without_edns_after_a_format_error`.

**Cost:** an answer above 1,232 bytes delays a connection by 4.5 s if a firewall drops TCP to the server.
