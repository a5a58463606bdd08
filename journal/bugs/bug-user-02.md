# user-02: an output overwrites the job's own wind or seeds

- Class: lost data
- State: open
- Test: `tests/bugs/user-02-an-output-destroys-the-jobs-own-input.py`, expected to fail
- Found by: an independent test (user)

**How it showed.** An output that names one of the job's own inputs silently destroys it, and the command exits 0.
`run -o wind.nc`, `reference -o wind.nc` and `tw.trace(..., "wind.nc", out="wind.nc")` replace the wind with trajectories.
`dropped = "seeds.csv"` empties the seed file. One slip of a shell's completion, or a reused variable, is enough.
docs/exports.md lets an export replace "a file", but here the program has just read that file as the job's input.

Promises: P63, P52, and the rule never to lose data that cannot be replaced.

**Cause.** src/export/draft.cpp guards only folders; src/job/seeds.cpp opens `dropped` for writing. Neither is compared with the job's inputs.

**Fix.** None yet. The plan is to compare each written path with the job's inputs, and an old store with its digest.
