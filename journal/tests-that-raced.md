# Fault tests that raced

Two fault tests that had always passed here failed on another machine. No promise was broken in either history.
Both failed on a check that the test had done what it set out to do, and both set-ups were races.

## "A member has begun" was logged once, and not twice

We first suspected a lost log line, or a cut folded into a new coordinator's. The logs of passing runs showed something else:
the second such cut came 0.2 s after the first, **before any fault**. A home holds particles back until their release is near, so members that
are released late appear a beat after the others. If the first cut is a beat late it has them all, which is right. Further such cuts came only
if a fault happened to bring an ended member back. So the check had measured how fast the job started.

| Option | Why not |
|---|---|
| Drop the check | Weaker |
| Let one of the six members wait its turn | It may begin while the coordinator changes, and that cut has another reason |
| Many waves of small members | A cut would move few particles, which is what the test is about |
| **A seventh member that ends after a step, and that the last one waits behind** | Chosen. No step is taken without a cut, so the last member needs a second one. The six are as they were. |

## Nothing was read while the job ran

The job was hurried after two seconds. Readers pick trajectories at random, and two thirds belonged to members that were waiting.
Five reads all miss about one time in eight. Most tests already made one read of their own; now all do.

## Others of the kind

We read the other tests for such checks, and took the margins from the histories of a run.

| The test needed | Margin | Now |
|---|---|---|
| Four cuts that come of themselves | Waits of up to 10 s, and 68% of the job gone by the last. A better balancer would have failed it. | After 8 s the lead is deleted from etcd, and the next coordinator cuts. |
| Particles lost to a pause that lasts for 3% of the job | 2 to 4 s of pause | The last pause lasts until they are |
| A job with a grid still running at 40%, though it ran flat out | The engine's speed | It lasts by the clock |
| A job still running on 1,000 nodes, with 1,000 particles | 0.6 s, if each had a thread | Its last leg takes 25 s |
| An export killed as it wrote, by delays that grow by 30% | The share of its time that it spends writing | Failing that, it is killed when its draft appears |
| A blocked packet within 0.3 s, three workers hit, a connection reset | Wide | The fault goes on until then |
| Ports that stay free between the look and the use | Chance | They are claimed, and lie below the kernel's own |

At first we forced that cut by pausing the coordinator. But the pause loses particles, so it alone satisfied the check that some were released again.

## Checks that had become weaker

- The count of copies now demands every sum shard that the job file implies, and not only those that some disk has.
- The view must settle at 132 nodes too, since 72 no longer use gateways.
- Reading once with room for 2.5 snapshots a node is demanded again, for pieces of one time. Pieces of three times are read 1.04 times with that room:
  each is a whole variable, and hashing may give a node four. We tried a hash that deals one variable's pieces evenly. It cannot help where a variable is one piece, and
  dealing across variables would make the reader depend on the job. So that case still needs 4, and the docs now say why.

## A fresh machine, and the time

In a bare Debian 12 root, the lint, the sanitizers, the fuzzers, and the unit and system tests found one package missing: `xz-utils`.

| With no compiler cache, 8 jobs, on a busy machine | Processor seconds | Longest piece |
|---|---|---|
| The release build | 1,590 | |
| `lint` | 1,140 | |
| `test-sanitize` | 3,510, and then 3,220 | One kernel compiled for 279 s at `-O3`, and now for 159 s at `-O1`. The stories ran for 118 s as one test, and are now eight. |
| `test-fuzz` | 1,650 | |

The parts before those took 671 s on 32 cores, and installing packages takes 130 s. So we estimate 19 minutes for `make test` on a fresh machine; we have not timed the whole.

**One race was the product's.** A test of meshes failed once while its job was healthy: the thread that kills workers had broken off. We did not keep the traceback,
but its only unguarded call reads pid files, and `up` emptied one before writing it. A tight loop found it empty 36 times in four restarts. It is now renamed into place, and the loop finds none.

That thread had a second way to break. It listed `/proc/*/stat` with `Path.glob`, which asks whether each file exists, and raises `ProcessLookupError` if any process of the machine
ends at that moment. A tight loop met that error in 662 of 7,258 deaths. The tests now list only the folders, and read each file under a guard. We cannot say which of the two it was.
