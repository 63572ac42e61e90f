# Two of five replicas that caught up stopped all commands

- **Found by** a model that wrote none of the code, with `lifecycle/returning_replicas_block_commands`: with one dead host, the other three completed no resume for 62 s.
- **Cause:** a replica below its floor announced a joint recovery with each repeat of its query, and each announcement restarted the 10 s for which the comparison awaits a host.
- **Fix:** it announces once for its first floor, and again only before it lowers that.
- **Tests:** `replicas_below_their_floor_announce_their_joint_recovery_once`. The case's longest gap is now 0.7 s.
- **Cost:** none.
