# The interpreter is written in vectors, and records by the batch

**The problem.** Python's interpreter relied on g++'s vectoriser, and [went scalar with it](passes-that-miscompile.md). A `record` function also ran for one particle at a time.

**Options.** A prototype tried vector types, asmjit and LLVM. The two compilers gained almost nothing over vector types, so there is no JIT.
That prototype had a second `switch` for the vector cases. `machine_loops.hpp` has one, over a type that is either one lane or all of them. A unit test holds each operation's forms against each other on awkward words.

**Records.** Six or more lanes now run the record routine together, with the others idle, and their columns are then written a column at a time. The first lane also goes through the Packer, which checks the columns.
If the batch fails, or its columns do not come in order for all lanes, each lane goes alone, so an error still names its particle.

**A waste on the way.** `p.stop()` counted as a draw, so a physics that never drew began Philox at every step. That was 7% of the product's samples in `co2.py`.

## Figures

They are processor ns a step, of 0.13.0 and this version in turn, on one core of a Zen 5 with a load of about 100 on its 32 cores. Each figure is a run. They include the other changes since 0.13.0; these were not timed alone.

| `bench/python/run`, Python, AVX-512 | 0.13.0 | Now | Ratio of medians |
|---|---|---|---|
| `adaptive` | 713, 692, 737 | 192, 161, 161 | 4.4 |
| `chemistry` | 228, 239, 238 | 64, 70, 67 | 3.5 |
| `kicked` | 66, 70, 73 | 36, 37, 36 | 1.9 |
| `argo` | 51, 69, 68 | 40, 40, 36 | 1.7 |
| `co2` | 36, 37, 37 | 26, 24, 24 | **1.5** |
| `co2` again, later, with `stop` mended | 32, 21, 24 | 23, 20, 20 | **1.2** |

`co2` misses its aim of 2. RK4 is 70% of the product's samples there, and the interpreter 7%.

| Cases of `bench/kernel/steps` | 0.13.0 | Now | Ratio of medians |
|---|---|---|---|
| `python-sonde`, AVX-512 | 270, 279, 327 | 72, 78, 69 | 3.9 |
| With AVX2 | 264, 285, 288 | 80, 87, 86 | 3.3 |
| `python-rows`, AVX-512 | 72, 85, 102 | 52, 39, 60 | **1.6** |
| With AVX2 | 113, 113, 113 | 80, 76, 80 | **1.4** |

`python-rows` records one keyword at every step, which was never interpreted. What is left is spread over RK4, copies and the delivery of records.
