# A batch upload filled the guest's memory

Found by a model that wrote none of the code, testing real guests.

## How it showed

An upload of 4,000 files of 50 kB raised the agent to 198 MiB. The kernel killed the user's process, and the call succeeded.

## Cause

On each poll, `multer` appends all available chunks to its buffer. Each small part takes several polls and consumes only its own
size.

## Fix

The parser receives one chunk after each poll in which it made no progress. The case's peak is now 7 MiB. A preamble or a part's
headers, which it also buffers, are limited to 1 MiB.

## Tests

`batch_is_read_no_faster_than_its_files_are_written`, and the case `e2b/batch_upload_kills_process`.
