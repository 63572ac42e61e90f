# A read failed if the file was shorter than its size

Found by a model that wrote none of the code, testing recent changes to the E2B adapter and the guest agent.

## How it showed

`files.read` of a CPU list in `/sys` always failed, and about 1% of the reads of a file that a command rewrote did.

## Cause

`Content-Length` was the size at `open`, if that exceeded one page. A shorter body aborted the connection.

## Fix

The agent reads the first 1 MiB before it sends the head. If the file ends there, the length is that of the contents. Otherwise it is
the size after that read. A larger file that shrinks later still fails, because a client could not tell it from a cut download.
Cost: up to 1 MiB of memory for each download.

## Tests

`download_of_a_truncated_file_has_its_declared_length`,
`download_above_the_buffered_size_is_complete_and_declares_its_length`, and the case `e2b/read_of_shorter_file_fails`.
