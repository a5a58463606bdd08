# A newcomer on a fresh machine

Packages and formats had been added, and the manual cut, since anyone last began from nothing. An independent review of 0.11.0 did.

## A toy format, from the architecture page alone

The format is a 20-byte header, four axes, and raw `u`, `v` and `w` for each time. The review read only the files that
[the page](../docs/architecture.md#a-format) names, and `classic.hpp`.

Nothing stopped it, so the page was not changed. Steps 1 to 5 took 69 new lines, and 11 in three old files, and compiled the first time.
Two toy files gave the digest of the same winds in NetCDF: in `reference`, with `--fast`, on three nodes, and by `tw.trace` with no `source`.
A truncated file and a wrong `source` were refused by name. The slow part is the enum in `field/files.hpp`, which recompiles most of the program, as the page warns.
Step 7, the fuzzer, and compressed pieces were not tried. The toy is not part of the product.

## The tutorial, from the wheel

A plain user ran it, and the README's example, on a minimal Debian 12 with only `python3-venv` added. Every command worked. Three things would have stopped a newcomer:

- `pip install build/wheel/*.whl` finds no `pip` there. The manual now says to enter a virtual environment first.
- Examples import each other by names that stood only in a code fence's `title=`, which plain Markdown does not show. The text must name the file.
- `ash.debug` with the tutorial's 2,000 particles had not ended after 40 seconds. The tutorial no longer suggests it.

## `make` on a minimal Debian 12

The root came from `debootstrap --variant=minbase`, with `make`, `git` and certificates. `make demo` took 4.5 minutes with 12 jobs, and 33 minutes of processor time.
It, `make wheel`, lint, and the unit and system tests lacked no package.

**One fault test depends on the load.** With ten test clusters on six shared cores, `test_connections_are_reset_with_data_in_them[synthetic]` gave up after two minutes.
The first guess was the disk, which filled a minute later. But the history shows otherwise. A "reset" cuts off three of nine nodes while the rig runs `nft` 27 times in turn,
and one second of peace follows. So load lengthens the fault, and not the peace:

| | Resets | Each took | In all |
|---|---|---|---|
| Another run, on more cores | 18 | 0.6 to 2.1 s | 19 s |
| The run that failed | 25 | 1.1 to 13.3 s | 95 s |

Cuts that long cost etcd its quorum and shards their homes. The job still advanced, but too slowly. The test was not changed.

It was later repeated on three cores, beside two more test clusters and twelve busy loops. Resets took 5 to 12 s, and the test gave up. But a leg took 8 to 10 s there before any fault, and the test allows 120 s for ten.
So it also failed with the kernel ending each cut after 2 s. In both, the job kept advancing. The limit measures the machine's speed as well as a stall. The test is unchanged.
