# `session shell` ignores the end of a piped input

**Found by:** A model that wrote none of the code.

**Symptom:** The shell ran its input, and then waited at its prompt.

**Cause:** The one Ctrl-D arrived in canonical mode, and was no end of input once readline had switched modes.

**Fix:** The client repeats it every second, as each read at the end of a file returns nothing.

**Test:** The case `agent/shell_ignores_end_of_input`.
