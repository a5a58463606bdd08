# On one machine, fresh memory cost more than the steps

**The problem.** On `bench/python/advection`, `tw.trace` was 2.5 times as fast as 0.8.0's, and the aim was four. Of 2.5 s on four cores, Python's imports took 0.6, the seeds 0.25, the bricks 0.55, stepping 0.65, and closing, loading and leaving 0.45.
Stepping was a fifth of the processor time, and the kernel a third. Most of that was in clearing pages: 263 MB of bricks, 240 of slabs, 240 of the export in the page cache, and 240 of arrays.
On this virtual machine a page that the host has taken back costs up to 3 ms a megabyte, so the same call took from 1.0 to 1.8 s.

| Change | What it gains |
|---|---|
| A snapshot's last brick frees each slab as it is pasted | The 240 MB of slabs |
| A thread that would wait for a brick makes a later one | While bricks are made, three cores work and not two |
| Seeds that are plainly inside the grid are not put to it one by one | About 0.03 s. With those two, the call went from 1.87, 1.66 s to 1.49, 1.32, 1.41 |
| Records go through a pipe into Python's arrays while others are traced. The file has only the rest | The page cache's 240 MB and as much disk. Loading went from 0.27 s to 0.05 |

Mapping the export would also have saved the copy. But the arrays would then hold a deleted file, on whatever disk `scratch` names.

**What is left.** In turn with 0.8.0, the call is now 3.7 times as fast, and the whole command 2.9. Importing numpy and xarray, and leaving Python, take 0.7 s of a command for which four times allows 1.3. Stepping and records take 0.6.
With fresh pages, Python's one reading thread holds the others up. `tw.rk4` still runs through the interpreter, which copies each position four times a step.
