# A file's read error was reported as an unreachable sandbox

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent.

**Symptom:** `files.read` of `/proc/self/mem` raised `SandboxUnreachableException`.

**Cause:** The error followed the response's head, so it could only close the connection.

**Fix:** The agent reads the first 32 KiB before it sends the head.

**Test:** `file_that_cannot_be_read_fails_with_its_error` and the case `e2b/read_error_reports_unreachable`.
`download_declares_no_length_that_a_shrinking_file_could_miss` now expects that first chunk.
