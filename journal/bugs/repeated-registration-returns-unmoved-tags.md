# A repeated registration returned tags that it had not moved

- **Found by** reading each route that changes something.
- **Cause:** the reply was the request, although a repeat moves no tag.
- **Fix:** a repeat returns the build's current tags. It still gets 200, since the first request's tags are not recorded and may have moved since.
- **Test:** `repeated_registration_returns_the_tags_that_select_its_build`.
