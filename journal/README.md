# The journal

One file for each key decision: the problem, the options and their numbers, what failed, and our wrong guesses.
Bugs have [an index of their own](bugs/README.md).

**The design**
- [The job and the target](the-job-and-the-target.md)
- [Count results, not messages](count-results-not-messages.md)
- [Blocks follow the work](blocks-follow-the-work.md)
- [When wind is the work](when-wind-is-the-work.md)
- [Tiles have owners, and crowds are shed](owners-and-shedding.md)
- [What a hundred machines wait for](a-hundred-machines.md)
- [Who holds the others back?](who-holds-the-others-back.md)
- [Costly physics is put down to its bricks, and not to their nodes](costly-zones.md)
- [Members share pools of nodes](members-share-pools.md)
- [A machine's trouble stays in its pool, and seats are permanent](closed-pools.md)
- [Closed pools on 240 machines](pools-on-240-machines.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [A pool does without its starved machines, and steals from the late](starved-machines.md)
- [No node waits for one late node](nobody-waits-for-one.md)
- [0.16.0 on small machines, and seeds on shared hosts](small-machines-on-0.16.0.md)
- [Compressed archives: the usual GRIB is unpacked in place, and levels go round](compressed-archives.md)
- [What a byte of wind costs, and slabs that follow the bricks](a-byte-of-wind.md)
- [Wind in vectors, and bricks that are woven when a step needs them](woven-bricks.md)
- [Deputies for a crowd's wind: built, and not merged](deputies.md)
- [Wind earns its room, crowds get short bricks, and stand-ins lost](wind-earns-its-room.md)
- [Thirty nodes to a core](thirty-nodes-to-a-core.md), and [a thousand local nodes again](a-thousand-local-nodes.md)
- [Shards take turns at telling that they have grown](inventories-in-turns.md)
- [A new coordinator hears of stored jobs last](the-backlog-of-inventories.md)
- [Starvation, churn, backlogs and passed wind: an independent review](the-protocols-of-0.16.0-reviewed.md)
- [The scale model, after network threads](the-simulator-after-network-threads.md)
- [Particles carry on, and lost work is redone by one rule](one-rule-for-lost-work.md)
- [Members share the nodes by the work that they have left](members-share-the-nodes.md)
- [Sums that no order can change](sums-in-any-order.md)
- [Each step is in a grid once, by marks that cancel](each-step-once.md)
- [A loss is found by one roll call, and spoils only the sums that were lost](a-loss-in-one-wave.md)
- [The cliff under churn was lost chunks, and too many open legs](the-cliff-under-churn.md)
- [Tiles, crowds and the roll call: three contracts for the next data path](tiles-crowds-and-the-roll-call.md)
- [The target job takes about 21 minutes, which is the time to read its files](the-target.md), and [its figures](the-target-as-simulated.md)

**Speed**
- [Hot bricks are replicated by backlog, with no plan](replicas-by-backlog.md)
- [A steady excess moves the borders of blocks](moving-borders.md)
- [Teams share nodes, but their borders stay put](sharing-nodes.md)
- [An ensemble that does not fit is taken in waves](members-in-waves.md)
- [Scouts gain nothing over reaction](scouts.md)
- [What the two tiers buy](two-tiers.md)
- [Stepping threads run the event loop](no-thread-for-the-loop.md)
- [One loop serves 32 cores, and not 128](a-lighter-loop.md)
- [Network threads move the bytes, and the loop passes frames](network-threads.md)
- [What a node spends beside the steps](beside-the-steps.md)
- [The stepping kernel: batches of 32 that keep their cells](stepping-kernel.md)
- [Stepping in a cluster: a sixth off, from four small things](stepping-in-a-cluster.md)
- [A step in vectors: 64 lanes, float stages, and a user's own loop](a-step-in-vectors.md)
- [A step is bound by its instructions, and not by its chains](fewer-instructions-a-step.md), and [has little left to give](what-is-left-in-a-step.md)
- [On busy cores RK4 is near its limit, and the rest is a long tail](a-step-on-busy-cores.md)
- [Heights are integrated once for each brick, and mixing is a few vector passes](heights-and-mixing.md)
- [Turbulence, settling and deposition are one step, in vectors](turbulence.md)
- [Well-mixed air stays so on slopes](well-mixed-on-slopes.md)
- [An independent review of turbulence, deposition and footprints](dispersion-reviewed.md)
- [Particles far above a ceiling are passed over, and go in batches of their own](particles-far-above-a-ceiling.md)
- [One-particle steps take turns at their reads](steps-in-turns.md)
- [A job's start and end do things at once, and once](start-and-end-of-a-job.md)
- [On one machine, fresh memory cost more than the steps](fresh-memory.md)
- [One-particle physics is answered from a batch](one-particle-steps.md)
- [What a user's physics pays beyond the built-in](what-users-physics-pays.md)
- [With slow physics, the oldest particles go first](slow-physics-goes-oldest-first.md)
- [Raw OpenSSL with a pre-shared key, and the kernel as the judge of dead links](the-transport.md)
- [Overload: whatever is repeated gets cheaper or rarer](overload.md)
- [A small job runs on a sector of the cluster](sectors.md)
- [Reading each wind file once](reading-files-once.md)
- [One supply for all jobs](one-supply-for-all-jobs.md)
- [Stores block, and the disk cache keeps ranges](stores-and-the-disk-cache.md)
- [Requests are sized by what a store charges](what-a-store-charges.md)
- [Wind is read once, though its reader changes](former-readers.md)
- [`submit` asks once for each file, and remembers only what it can prove](what-submit-asks.md)
- [`submit` presumes what nodes will check, and seeds go up together](what-submit-presumes.md)
- [A generous bucket's strips are read whole, and the figures for distant stores](whole-strips-and-the-stores-figures.md)
- [Cloud archives: libcurl and the clouds' own programs, and no address of our own](cloud-archives.md)
- [One path for every format, and the size of a slab](one-path-for-every-format.md)
- [The main job's time goes in a thousand small costs](the-cost-of-a-record.md)
- [The main job again: a tenth faster, and its floor fell too](the-main-job-again.md)
- [Eight threads on files waited for stragglers, and for the ends of legs](eight-threads-on-files.md)
- [Results are sorted by tasks, which borrow their homes](results-off-the-loop.md)
- [Short lives and frequent records are bound by cold memory](short-lives-and-many-records.md)
- [Brief trajectories](brief-trajectories.md)
- [Results travel packed and gathered, and pass the page cache by](fewer-bytes-and-letters.md)
- [Results and hops are packed by the bit, and second copies avoid a slow partner](packing-by-the-bit.md)
- [Results cross links as distances from a base](results-on-the-wire.md)
- [Slices are stored packed](packed-slices.md)
- [Small gains in grids and Python, which were not taken](small-gains-in-grids-and-python.md)
- [A node's `new` is jemalloc's, and nothing else is](the-heap.md)
- [A small job does not wait for a large one](small-jobs.md)
- [A grid's cells are found in vectors, and its weight is picked from the record](the-cost-of-a-grid.md)
- [Hunting for cliffs](hunting-for-cliffs.md)
- [Awkward jobs, and one bound for particles](awkward-jobs.md)
- [Chunks leave out what repeats, and are not compressed](chunk-format.md)
- [Tiny chunks cost a walk and a cache flush each](tiny-chunks.md)
- [Clients read straight from the holders](reading.md)
- [A read is made cheap, and the nodes leave room for it](a-cheap-read.md)
- [A large team splits into crews, where the field is cheap to load again](crews.md)
- [A crowd stays in its homes' groups for a leg](crowds-stay-in-groups.md)

**Faults**
- [Deciding who is alive](who-is-alive.md)
- [After a failure, short legs roll back and long ones are resent](recovering-from-a-failure.md)
- [A node that turns slow hands on its particles](a-slow-node.md)
- [Slowness that wanders must not leave a trail](wandering-slowness.md)
- [A detour must be far from both ends](going-round-a-cut.md)
- [A node remembers the way that worked, and a reader borrows one](living-with-a-cut.md)
- [One opinion of who answers, and one way round](one-opinion-and-one-way-round.md)
- [When a job is done](when-a-job-is-done.md)
- [How little to ask of etcd](the-coordinator-and-etcd.md)
- [No member of etcd is trusted to have kept its disk](starting-etcd-safely.md)
- [Outliving an allocation](outliving-an-allocation.md)
- [Second copies go half way round the ring, and slow is not the same as silent](second-copies.md)
- [Zones, three copies and drains are one rule for counting](zones-and-drains.md)
- [No job waits for a useless disk that it can do without](useless-disks.md)
- [Seeds at `submit`, priorities, room on the disks, and seats](steering-a-cluster.md)
- [A restarted node serves from an index, and counts only what it has reread](serving-before-checking.md)
- [A chunk counts after a restart only if a mark says that it was synced](sync-marks.md)
- [Physics is a guest: workers, and no tricks](physics-is-a-guest.md)
- [Bad physics was once caught inside the node](guarding-physics.md)
- [Stored jobs have numbered fields, and a folder's format is in a file's name](stored-formats.md)
- [A job that crashes nodes is reported by the dying node](crashing-jobs.md)
- [Other users' folders, and a key that only reads](folders-and-readers.md)
- [Input is accepted on evidence, and never by a guess](evidence-not-guesses.md): [what got past that rule](review-of-the-rule.md), and [real files on 0.8.0 and 0.9.0](real-files-of-0.9.0.md)
- [How far to trust wind files](trusting-wind-files.md)
- [HDF5 and ecCodes run in helper processes](libraries-in-helpers.md)
- [What to pin of a Zarr store](pinning-zarr.md)
- [Doubt spreads to file and disk](doubt-spreads.md)
- [One count for chunks, seeds and deeds](one-count.md)
- [Why a job cannot advance](why-a-job-cannot-advance.md)
- [A failed sync, and then a restart](a-failed-sync-and-a-restart.md)
- [Restless nodes](restless-nodes.md)
- [A job's end, a retry and a disk, without guesses](ends-without-guesses.md)
- [A high-water mark of what was stored](the-high-water-mark.md)
- [Damage is not absence](damage-is-not-absence.md)

**How we know**
- [The simulator runs the shipped client too, and judges by the disks](the-simulator.md)
- [Predicting 1,000 real nodes from the smaller runs](the-simulator-against-real-machines.md)
- [Bugs that the simulator found](bugs-the-simulator-found.md)
- [What the simulator destroys](what-the-simulator-destroys.md)
- [Fresh seeds of 0.13.0](fresh-seeds-of-0.13.0.md)
- [A judge that shares nothing with the engine](the-differential-test.md)
- [The promise check](the-promise-check.md)
- [The promise checks of 0.5.0](promise-checks-of-0.5.0.md)
- [The promise checks of 0.6.0](promise-checks-of-0.6.0.md)
- [The promise checks of 0.7.0](promise-checks-of-0.7.0.md)
- [The promise checks of 0.8.0](promise-checks-of-0.8.0.md)
- [The promise checks of 0.9.0](promise-checks-of-0.9.0.md)
- [The promise checks of 0.10.0](promise-checks-of-0.10.0.md)
- [The promise checks of 0.11.0](promise-checks-of-0.11.0.md)
- [The promise checks of 0.15.0](promise-checks-of-0.15.0.md)
- [The promise checks of 0.16.0](promise-checks-of-0.16.0.md)
- [The promise checks of 0.17.0](promise-checks-of-0.17.0.md)
- [The scripts of old bugs, on 0.11.0](old-bugs-on-0.11.0.md)
- [Leads, and what became of them](leads.md)
- [Fault tests that raced](tests-that-raced.md)
- [A newcomer on a fresh machine: the set-up, the tutorial and a toy format](a-newcomer-on-a-fresh-machine.md)
- [Bounds that the fault tests could not find](missing-bounds.md)
- [A node's defaults come from its machine](defaults-by-the-machine.md)
- [The leads of 0.11.0, and what became of them](leads-of-0.11.0.md)
- [Where the documents of 0.11.0 contradicted each other](contradictions-of-0.11.0.md)

**Older figures, and what we read and tried first**
- [A shorter manual, and the timers of 0.16.0](a-shorter-manual.md)
- [The timers and recovery rules of 0.8.0](fine-print-of-0.8.0.md)
- [How the figures of 0.16.0 were taken](figures-of-0.16.0.md)
- [The figures of 0.11.0 to 0.15.0](figures-of-0.11.0-to-0.15.0.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [Scaling of 0.1.0 on real machines](scaling-of-0.1.0.md)
- [The literature](research/literature.md), [users and their tools](research/users.md), and [trials of dependencies](research/dependencies.md)

**What users see**
- [Near a pole, only the step changes coordinates](the-poles.md)
- [Hybrid levels are sampled as they are, in whole columns](hybrid-levels.md)
- [Heights for each point: nothing is regridded, and each variable stays on its own points](heights-for-each-point.md)
- [Levels are taken on evidence, and a field has those that its winds share](levels-on-evidence.md)
- [A series is whole, and members pair, only on evidence](whole-series.md)
- [A study of the atmosphere is a job file](a-study-without-code.md)
- [A weight is declared, and a carried value is tried](weights-and-carried-values.md)
- [Exports: one padded layout, two formats, and nodes as writers](exports.md)
- [An output replaces nothing on a guess](outputs-and-inputs.md)
- [Questions go to the nodes, and their state travels with them](questions-on-the-nodes.md)
- [Positions stay in longitude and latitude, and a C-grid's step is taken in index space](meshes.md)
- [Nodes read the mesh whole, and PROJ runs only at submit](where-a-mesh-comes-from.md)
- [Rings are spread over columns as a brick is filled](ring-grids.md)
- [Python physics is data that the engine interprets](python-physics.md)
- [The step, the modules and the seeds are chosen on evidence](steps-modules-and-seeds.md)
- [The program chooses the wind, and Python asks it](the-wind-and-datasets.md)
- [One call and one install](one-call-and-one-install.md)
- [The bundle is edited to run on an older glibc](an-older-glibc.md)
- [Python and plots go through the program](python-and-plots.md)
- [Pinning the bytes of a wind](pinning-the-bytes.md)
- [Checking copies of a wind](checking-copies.md)
- [`submit` opens every file](no-short-cut-by-names.md)
- [Unknown is never absent](unknown-is-not-absent.md)
- [Which columns of a seed table may be ignored](which-columns-may-be-ignored.md)
- [A map's zero is clean air, and a release has its mean time](maps-and-releases.md)
- [Particles are drawn from a flux map at submission](flux-maps.md)
- [A flux map's meaning is declared, or asked for](what-a-flux-map-means.md)
- [One account of lost particles, for maps, samples, products and chains](what-is-unknown-stays-unknown.md)
- [Footprints times fluxes, the air of WRF and ICON, and maps so far](footprints-times-fluxes.md)
- [A sample is a grid whose cells are its rows](samples.md), and [both under an independent test](fluxes-samples-and-notes-tested.md)
- [Auditing the finished field](auditing-the-field.md)
- [A snapshot without wind is a gap, and one bound replaces the shapes of jets](judging-values.md)
- [Python's types in compiled physics](python-types.md), and [a keyword has its declared type between steps](keywords-have-their-declared-type.md)
- [Units are compared by their declarations](units-by-declaration.md)
- [What a C++ State may hold](what-a-state-may-hold.md)
- [Nothing is compiled with g++'s vectorisers](passes-that-miscompile.md)
- [Mixing, grids, heights and meshes in explicit vectors](air-and-meshes-in-vectors.md)
- [Clang compiles the step, where it must give g++'s bits](a-second-compiler.md)
- [Clang gets a closed set of steps](a-closed-set-for-clang.md)
- [The interpreter is written in vectors, and records by the batch](the-interpreter-in-vectors.md)
- [What the fixes since 0.11.0 cost](what-the-fixes-cost.md)
- [A back-up and its cluster are independent](independent-back-ups.md)
- [Results outlive the cluster: buckets, `backup` and `restore`](results-outlive-the-cluster.md)
- [Exports to buckets by uncompleted uploads](exports-by-uncompleted-uploads.md)
- [Back-ups, presumptions and packing: an independent review](back-ups-and-presumptions-reviewed.md)
- [Both studies from the manual, and a second look at 0.16.0](whole-studies-reviewed.md)
- [The last changes of 0.16.0: an independent review](speed-rain-and-restores-reviewed.md)
- [One id for each life of a job](one-id-for-each-life.md)
- [A restore outranks older notes](a-restore-outranks-older-notes.md)
- [Reading a stopped job](reading-a-stopped-job.md)
- [The disk list](the-disk-list.md)
- [A wind's times, directions, axes and levels come from declarations](declared-meanings.md)
- [What a neighbour can reach](what-a-neighbour-can-reach.md)
- [The scripts of earlier bugs, under 0.14.0](earlier-scripts-under-0.14.0.md)
- [The release checks of 0.16.0](release-checks-of-0.16.0.md)
- [The stages of `make test` overlap](overlapping-the-test-stages.md)
