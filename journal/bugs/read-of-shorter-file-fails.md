# A read failed if the file was shorter than its size

Found by a model that wrote none of the code, testing recent changes to the E2B adapter and the guest agent.

## How it showed

`files.read` of a CPU list in `/sys` always failed, and about 1% of the reads of a file that a command rewrote did.

## Cause

`Content-Length` was the size at `open`, if that exceeded one page. A shorter body aborted the connection.

## Fix

The agent declares no length. The reset of a cut HTTP/1.0 response already shows a client that a download is incomplete.

A first fix read 1 MiB before the head, to declare the real length of a small file. Another model that wrote none of it showed that larger
files still failed, and that 100 concurrent downloads made the guest's kernel kill a command for that memory.

## Tests

`download_declares_no_length_that_a_shrinking_file_could_miss`, and the cases `e2b/read_of_shorter_file_fails`,
`e2b/read_of_large_shrinking_file_fails` and `e2b/concurrent_downloads_kill_process`.
