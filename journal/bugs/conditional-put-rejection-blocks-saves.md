# A store that rejected conditional PUTs blocked all saves

- **Found by** a model that wrote none of the code, with `store/conditional_put_rejection_blocks_saves`. The replicas stayed ready, while checkpoints and creates timed out.
- **Cause:** the archive supported stores that enforce `If-None-Match` and stores that ignore it. A 501 was a transient error, so no segment was ever written.
- **Fix:** the S3 client repeats such a PUT without the condition. The archive's probe then finds that the store ignores it, and uses its lookups and copies.
  Once the store has accepted a condition, the archive may rely on it, so a 501 stays an error until the replica restarts.
- **Tests:** the case, and `unimplemented_condition_is_omitted_only_until_the_store_accepts_one`.
- **Cost:** one refused request for each create on such a store. Like any store that ignores the header, it cannot fence a former cluster.
