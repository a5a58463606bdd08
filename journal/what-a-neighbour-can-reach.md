# What a neighbour can reach

Two holes had been left open, with a sentence in the manual: [pages-07](bugs/bug-pages-07-a-worker-reads-its-nodes-cache.md) and [books-03](bugs/bug-books-03-a-folder-under-an-open-one-is-taken.md).

## Another job's wind

A node had one arena for all its bricks, and every worker mapped the whole of it. Now each job has its own.

| Option | Verdict |
|---|---|
| An arena for each set of pinned files | My first plan. But bricks were already private to a job. What jobs share, and what a later job finds warm, is slabs and the disk cache, which no worker maps. Two jobs on one file may also read different variables. |
| Copy each brick for the worker | A copy for every visit, on the main job's path. |
| An arena for each job | Chosen. Its bricks have one size, so a free list replaces the search for gaps. |

The price is that no job can reuse another's free room. The cache counts that room, and gives it back to the system once the total passes its capacity by a sixteenth. It discards small pages too, since scattered bricks would otherwise hold every huge page. A lone job never does so. Each arena reserves the whole cache's address space, so under `ulimit -v` some jobs use the heap.

`bench/member/run PROGRAM slice --hours 12 --nodes 2 --threads 2`, on three cores of a busy machine, four runs each. The difference is within the noise.

| | Seconds | Processor seconds | GB read |
|---|---|---|---|
| 0.13.0 | 8.1, 9.1, 10.4, 12.9 | 23.0, 26.2, 28.7, 34.5 | 0.36 |
| An arena for each job | 9.0, 9.6, 9.9, 10.0 | 25.9, 26.4, 27.9, 28.2 | 0.36 |

**`LD_LIBRARY_PATH`.** Wiping the variable is not enough, since the loader keeps a copy that `dlinfo` shows. Leaving it out stops workers wherever a library comes from a module. So a worker gets only the folders from which the node loaded a library, which its own list of libraries shows anyway, and wipes those before it loads the physics.

## A folder further up

The warning is now a refusal, before anything is created. It covers each folder in which a name is looked up, so also one that holds a link on the way: the warning saw only the resolved path.
`--trust-parents` sets `TIDEWRIGHT_TRUST_PARENTS=1`, so the nodes of `up`, Python and the Slurm script need no option of their own.

Root's private group is trusted as root is. In a user namespace `/tmp` seems to belong to nobody, so the owner of `/proc` counts as root. There all unmapped users look alike, and only the folder's mode protects it.

Source: 169 lines added, 71 removed.

## An independent test

About 20 minutes, shared with two other groups. It tried nine kinds of parent folder as three users, real Slurm, a library from `LD_LIBRARY_PATH`, and three C++ jobs in 16 MiB of cache, whose digests were right. The changed tests are stricter. Two finds are fixed:

- **Under `ulimit -v` a second job crashed every node,** where 0.13.0 finished both. The first job's arena took the whole cache's address space, and the second needed as much again on the heap. Arenas now get a quarter of the limit at most, so under a tight one all jobs share the heap.
- **`--trust-parents` served only Slurm's first allocation.** The script gave it to the nodes, but not to `move`.

Root in another user's checkout, a volume of mode 777, and a folder that a shared or nameless group can write need that option. That is the rule, and the message names it.

A second test, of about 10 shared minutes, tried six more ways through an open folder (chains of links, `..`, a relative path), also with `TIDEWRIGHT_TRUST_PARENTS` at 0 and empty. All were refused. It did not try the arenas.

A third test, of 20 minutes shared with four other groups, searched the memory of workers beside and after another job, and found none of its wind, nor the node's key or environment. An open `TMPDIR` and an ACL were refused, and 16 job files with odd quotes or line ends stored no comment.
