# Nodes read the mesh whole, and PROJ runs only at submit

**The problem.** In 0.4.0 the mesh rode in the job, whose limit is 6 MiB, so a cluster refused NEMO's usual grids. Each worker built its own tables, at 70 bytes a point.
A map with no longitudes and latitudes was refused.

| Where the mesh is | |
|---|---|
| In the job | ORCA12 has 13 million points. Even a byte each is too much. |
| In bricks with no time | Within `--field-memory`. But a physics may leap anywhere, and finding a position's brick would then need bricks, on the event loop. |
| **Each node reads all of it** | 30 bytes a point, once for all jobs and workers. Every node must reach the file. |

The job holds a recipe: the pinned arrays, what was done to them, and a hash of the points that `submit` got. A node that gets others fails the job.
Until it has read them it takes particles in, serves wind to others and steps nothing, so no protocol has changed. The tables are one block with no pointers, which workers map.
A node remembers the definitions of jobs that have ended, so the job only refers to the tables; our first draft would have kept 400 MB for each.

| Tripolar mesh | Read and indexed | And a million seeds read and located | A node's peak |
|---|---|---|---|
| 1442 by 1021 | 0.5 s | 1.0 s more | |
| 4322 by 3059 | 4.1 s | 1.4 s more | 760 MB while it reads; 18 MB after the job |

Thousands of nodes would each read the same 100 to 200 MB. Passing it round as slabs are is not built.

**PROJ** calls the C library's maths, whose last bits depend on the processor. The options were to link it to our fixed maths, which means building it ourselves;
to put all its answers in the job, which is the first problem again; or to put in a few. A map's unit vectors are smooth, so we take a table of 17 by 17, or up to 129 by 129
until polynomials through six points are within 2 cm of PROJ between its entries. They are rounded to 6 mm, so two submitting machines will all but always make the same table.
A cone's point or a tear does not converge, and is refused. No database of PROJ's is needed: with its libraries, it adds about 6 MB to a bundle, and the wheel is 51 MB.

Eighteen systems that pyproj wrote out, as CF's parameters or as WKT, gave paths within 0.2 m in 100 km of those on pyproj's own longitudes and latitudes.
Three more lacked a parameter that CF requires, and were refused with the key to set.

**SGRID** gives only what the models' names gave already: which dimensions are nodes, and how many centres come before the first.
**A tripolar A-grid** that stops half a cell short of its fold gets one more row, which bricks fill backward from the last. Its error equals that of a file that has the row.
