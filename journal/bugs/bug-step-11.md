# step-11: an endless Python loop holds the cluster

- Class: hang or crash
- State: open
- Test: `tests/bugs/step-11-an-endless-python-loop-holds-the-cluster.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** An endless loop in Python physics round a costly call neither fails its job nor yields to `cancel`, and stops all jobs.

The loop mixes a particle until it is under the ground, which reflects it. The job stays `running`. After `cancel`, the
nodes' threads go on with it, and a tiny sound job cannot take a step. The limit of 50 million operations is
not reached within minutes. Broken: P76, P89, P25. The control's loop, round tw.rk4, fails within seconds.

**Cause.** src/physics/program/program.cpp, Assembler::encode(): every call costs ten operations, though `diffuse` takes up to
256 hops, and all 64 lanes must spend their allowance. machine.cpp, Machine::interpret(), looks at neither a clock nor the
job's stop token, and runs on the node's own thread.

**Fix.** None yet. The plan is to give places only to jobs that can step, and end tasks by the clock.
