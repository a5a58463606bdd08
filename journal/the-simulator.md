# The simulator runs the shipped client too, and judges by the disks

**The problem.** Faults that matter need two or three things to go wrong within milliseconds. Real processes take seconds for each try, and do not repeat.
[docs/simulator.md](../docs/simulator.md) says what was built. These are the choices behind it. Except where a figure is given, they rest on reasoning.

**Real steps, or a model of them?** A model would be quicker, but could not check bits. We trace tiny jobs for real, and charge a made-up time for each task.
The first version took 8 ms of processor time a seed, a tenth of what we had allowed. So jobs and storms were made larger, with wind files and a compiled physics.
A seed now takes about 25 ms. The machine was shared.

**Which client?** The client's calls block. We could have written a second, event-driven one for the simulator, but then the code that puts prefixes together
would have gone untested. So `client::Connection` became an interface, and each simulated user runs the shipped client on a stack of its own. Two of the bugs found were in the client.

**When to strike?** Faults at random times mostly miss a job of a second or two. Ours are timed by the steps taken, by the last fault, and by the cluster's own commits.
In 20,000 seeds, 16,874 hit a running job.

**What does "done" promise when a disk is wiped at that moment?** We weighed three rules.

- Two copies at the instant of the commit. No protocol can keep that. It was broken 558 times in those 20,000 seeds.
- Excuse damage in the last second or so. A paused coordinator breaks any such limit, and a stale disk could hide within it.
- There was one instant in the coordinator's own tenure at which every chunk was durable twice. This needs no limit, and is what the coordinator's last round of reports sets out to show. We chose it.

**How to plant defects?** Switches in shipped code would be a hazard, and mutated builds take minutes. A drive that lies covers the dropped fsync.
For the rest, the linker wraps two shipped functions in the test program alone. The price is two mangled names in a CMake file.

**Seeds or stories as regression tests?** Any change to a protocol changes what a seed does. A seed that once failed soon passes for no good reason.
So each bug is told as a short script. [The list](bugs-the-simulator-found.md) is in its own entry.

**What we missed at first.** Clusters were drawn with at most 30 nodes, and gateways were used only above 48. One seed in 70 now has 49 to 72 nodes.
Gateways have since moved to above 64 (6500d8b), and the draw has not, so only one seed in 200 uses them.
