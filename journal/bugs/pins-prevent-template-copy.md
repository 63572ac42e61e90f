# Pins kept a template from being copied

- **Found by** a model that wrote none of the code, with `migration/pins_prevent_template_copy`: reads of the only template blocked in a store outage.
- **Cause:** pins could fill 88% of the cache, so the copy evicted its own packs.
- **Fix:** the copy first has the scrub release enough pins, and waits while that makes progress.
- **Tests:** the script.
