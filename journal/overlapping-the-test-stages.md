# The stages of `make test` overlap

**The problem.** It took 53 minutes from cold, and the aim is under 45, with no test dropped. No log of that run's stages was kept, so this was decided by reading the Makefile. **The gain has not been measured.**

Some stages use every core: the four builds, clang-tidy and the simulator. The others run real clusters, on a third or half as many workers as there are cores, and wait much of the time.

| Was | Is |
|---|---|
| The Python packages were installed after the build. | Beside it. |
| clang-tidy ran alone, before any test. | At the lowest priority, beside the system tests. Ruff, mypy, the layout and the layers still come first. |
| The sanitizers' three builds began only with the fault tests. | They begin with the system tests. |
| The open bugs' scripts, which may sleep for five minutes, ran after the fault tests. | Beside the sanitized unit tests. |

The thousand nodes still run alone. The price is that the other system tests now have compilers beside them, as the fault tests had, and that a finding of clang-tidy fails the run late. `make lint` and `make check` still give it first.

**Not chosen.** More workers for the system tests, or the fault tests beside them, would change the load under which their deadlines were set.
