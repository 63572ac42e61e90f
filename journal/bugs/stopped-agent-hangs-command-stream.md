# The adapter keeps the stream of a replaced VM open

**Found by:** A model that wrote none of the code.

**Symptom:** With a stopped host agent, a command without a timeout still waited after its sandbox had been rolled back.

**Cause:** The adapter watched the session only until the response's head, and the host's kernel kept the connection open.

**Fix:** A command's stream that misses a keepalive reads the session every 40 s, and fails once that has no binding or has
been rolled back. Other response bodies are not watched.

**Test:** The case `agent/stopped_agent_hangs_command_stream`.
