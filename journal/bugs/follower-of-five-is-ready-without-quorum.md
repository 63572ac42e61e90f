# Among five replicas, a follower stayed ready without a quorum

- **Found by** a model that wrote none of the code, with `operations/follower_of_five_is_ready_without_quorum`: `/readyz` gave 200 in 15 of 15 samples with three replicas down.
- **Cause:** a follower counted any contact with its leader, which keeps sending heartbeats without a quorum.
- **Fix:** among more than three members it also needs a read barrier within the same 2.8 s, and runs one every 350 ms. That needs no new message, so it works beside the previous release. Among three, a follower and its leader are a quorum.
- **Tests:** `neither_of_two_remaining_replicas_of_five_is_ready`.
- **Cost:** up to 15 quorum rounds a second in an idle cluster of five.
