# reader-13: going on from some variables resets the mass

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-13-going-on-from-some-variables-resets-the-mass.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** An "atmosphere" job releases 1,000 t. It is exported with `--variables lon,lat,z,source`, and the next day goes on from that export with the same
physics. Each particle silently has 1 kg, so any concentration is a million times too small. The export's own attributes name the physics, which
always records `mass`, and the release. A mass that was reshaped, or lost with a chunk, is refused.

Promises: P87, P312. docs/atmosphere.md says only that unrecorded state is lost. A refusal or a warning would do.

**Cause.** src/job/continuation.cpp, read_continuation(), checks the variables that the export has, and never those that its job recorded.

**Fix.** None yet. The plan is to mend the function that the cause names.
