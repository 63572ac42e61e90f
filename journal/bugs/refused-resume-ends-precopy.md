# A resume that was refused with 404 had ended a drain's pre-copy

- **Found by** a model that wrote none of the code, testing the API with a recorded history.
- **Symptom.** `resume {"host": "no-such-host"}` froze the VM of a draining host, and gave 404 when the upload had ended.
- **Cause.** The coordinator made the eviction urgent before any check of `host`, and did not count that as an effect.
- **Fix.** It checks `host` first. A refusal after it has made the eviction urgent is a 503; the client's repeat gets the cause.
- **Wrong guess.** Counting the effect alone would have turned the usual refusal for the eviction count into a 503 after every
  drain, because the urgent eviction has a new number. The request now accepts the eviction that it began itself.
- **Tests.** `a_resume_that_names_an_unknown_host_does_not_hasten_a_drain`, and the case `core/refused_resume_ends_precopy`.
