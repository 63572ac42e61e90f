# `files.remove` of a listed name succeeded and removed nothing

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

A Latin-1 name was listed with U+FFFD. Removing that path succeeded, and the file stayed.

## Cause

The listing is lossy, and a missing path is no error.

## Fix

A missing path with U+FFFD is refused, with the cause. Guessing the entry was rejected, because several names can have one lossy
form.

## Tests

`removal_of_a_listed_name_that_is_not_utf8_is_refused`, and the case `e2b/remove_of_listed_name_does_nothing`.
