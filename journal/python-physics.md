# Python physics is data that the engine interprets

**The problem.** Scientists write Python. In an independent review, a Parcels user could not switch because physics was C++, and
Parcels 4, which dropped its compiler, was ten times slower than Parcels 3. Whatever we offered had to keep the same bits on any cluster.

## The options

The review's prototype, in ns a step; the built-in RK4 took 19.

| | RK4 by hand | Argo float | Adaptive RK45 | Needs |
|---|---|---|---|---|
| numba, one particle at a time | 47 | 80 | 318 | g++, and 208 MB. It folded `exp(0.37)` with the client's libm |
| Generate batch C++ | 23 | 35 | 99 | g++ on the client, and a worker process |
| **Interpret a masked program, 32 lanes an instruction** | 30 | 42 | 150 | nothing |

The interpreter needs no compiler, so a wheel can be complete. And a node can check data, so it runs in the node like a built-in physics.

## What differs from the prototype

- **Structured control, as in WebAssembly, in place of masks as values.** With `block`, `loop` and `leave`, an early `return`, `break` and `continue` are
  one instruction, and a branch that no lane takes is skipped. Each value is made once and used only inside its block. That one rule, which the node
  checks, is why a particle cannot depend on its batch. The node also gives out the registers, so a program cannot name one wrongly.
- **Real 64-bit integers.** Holding them in doubles was simpler, but the commonest generator, `(1103515245 * n + 12345) % 2**31`, passes 2^53. Overflow fails the job.
- **Loops are bounded by work for each particle**, and not by time or for each batch, so that the same particle fails on every node.
- **What is the same for all particles is worked out once**, on the node. Python never folds `exp`: numpy's differs from musl's on 5% of inputs.
- **Plain Python is driven by the real engine**, through a pipe. A second sampler and stepping loop in Python would have been a second set of rules to keep true.
- **The source is checked against the function's bytecode.** `inspect.getsource` reads the file as it is now, so an edit after the import would have been traced in silence.

## Speed

`bench/python/run`: processor time against the C++ batch form, the least of five rounds on a busy machine, where a ratio moves by about 0.15 between runs.

| ns a step | C++ | Python | Ratio | Before the changes below |
|---|---|---|---|---|
| RK4 | 18.8 | 19.8 | 1.05 | |
| With decay | 23.2 | 24.0 | 1.03 | |
| RK4 by hand | 19.2 | 22.8 | 1.19 | |
| Random kicks and a scalar | 41.0 | 47.3 | 1.15 | |
| Argo float | 29.6 | 32.3 | 1.09 | about 1.3 |
| Adaptive RK45 | 107.7 | 128.1 | 1.19 | about 1.5 |
| 40 substeps of chemistry, which g++ vectorises | 41.1 | 64.3 | 1.56 | 2.0 |

An instruction costs about 15 cycles whatever it does, so the gains came from having fewer. An `elif` chain copied each variable once for each
level; inner blocks now assign to the outer variable. Sums of products, and pairs of neighbouring operations, keep their intermediate result in the processor.
Chemistry is near the limit of this design: the more of a step g++ can keep in vector registers, the further behind we are. Generating C++ from the same program remains possible.

A wrong guess: the first profile of the simplest kernel was 45% `sched_yield`. That was not the engine. It was numpy's BLAS, which set 32 threads spinning when the compiler imported it.

## What testing changed

Generated programs, run both ways, agreed from the start. The gaps were found by writing odd functions by hand:

- `math.log(-1)` and an integer divided by zero gave NaN and infinity in a job that was `done`, where Python raises. They now fail the job. Floats' `/` stays
  as in numpy and C++, since whether Python raises there depends on whether a value happened to pass through numpy.
- A variable that is set under one `if` and used under another was refused, though it is good Python. It now carries a flag, which is tested only where the compiler cannot tell.
- Left as they are, and documented: `float32` and `int8` tables are widened, and a value that is an integer on one path and a float on another is a float.
