# promises-20: a seed of the simulator gives another run in another process

- Class: other promise
- State: fixed
- Test: `tests/sim/CMakeLists.txt::sim_repeats_in_other_processes`
- Found by: an independent review of the documents, following a lead

**How it showed.** 29 of 420 seeds had two traces when each was run in two processes. All that we looked at had a job on wind files. Such a seed might fail once, and not again.

**Cause.** Each process writes its wind files anew. A job holds their names, times and editions, compressed, so its size differed by a few bytes. The size of a frame decides when it arrives.
The check that seeds repeat ran both times in one process, on the same files.

**Fix.** A drawn job's text is padded, so that its files take the same room in every process. The same 420 seeds then repeated. No shipped code has changed.

**Cost.** Seeds with wind files give other runs than before.
