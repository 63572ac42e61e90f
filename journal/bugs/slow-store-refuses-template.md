# A slow store registered no template

Found by a model that wrote none of the code, testing the fixes of moves between buckets.

**How it showed.** With a GET latency of 4 s, `template build` had not ended after 200 s. Release 9804ebf took 12 s.

**Cause.** A regression of 88db3ab. The lookup of the manifest sends three sequential requests under one timeout of 10 s,
and each retry started again. The write of the template's record, with two reads of the marker, had the same timeout and
so failed from 5 s on. So had the check of abandoned uploads after a restore.

**Fix.** Each of the three steps has 150 s. The client's timeout doubles with each attempt, and it hedges to other replicas.

**Cost.** While the store does not answer, a registration can take 150 s instead of 10 s to return 503. A step that needs
more than 150 s still fails.

**Test.** `template_is_registered_on_a_slow_store` in the simulator, with 4, 6 and 20 s, and
`tests/cases/operator/slow_store_refuses_template.py`.
