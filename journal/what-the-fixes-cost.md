# What the fixes since 0.11.0 cost

A fix is kept even if it costs speed or availability. This records how much.

## Time

f18a6377 (0.11.0) and 83973168 (0.13.0, before its last dozen or so fixes) ran three times in turn. [performance.md](../docs/performance.md#0130-is-slower) has the commands and every run.
The runs with faults used the original from which `bench/member` was copied.

**The main job's medians are uncertain.** The machine's cores waited for their host for 90, 13 and 6 s in the three rounds of 0.11.0, and for 359, 71 and 4 s in those of 0.13.0, whose times fall in the same order.
The quiet third pair agrees with [0.12.0's ratio](passes-that-miscompile.md), which suggests that the later fixes added little. One pair does not prove it, and 0.12.0 did not run beside these.
In that pair a kill added 1.4 s to 0.11.0 and 1.9 s to 0.13.0, and a pause 1.8 and 2.2 s. Both versions read 3.5 to 3.8 GB in every run. They sent 5.2 to 5.3 GB without a fault, and 5.6 to 5.8 with one.

Dispersion first gave no figures for either version, as our set-up lacked netCDF4. It then ran by itself, on a quiet host.

## Answers

Every timed run of the main job matched `reference` on 16 sampled trajectories. Dispersion's small check job had one digest in all six runs.
The whole digest was compared on a smaller job, `slice --hours 24 --threads 1 --field-gib 4 --set particles.count=200000`, at 83973168. It was the reference's, once with a kill and once with a pause.
These winds are made by the benchmark's server, and are not real files.

## Availability

These are the chief costs of the fixes for lost data and hangs, from the bugs' entries. They were not measured here.

| When | Cost | Entry |
|---|---|---|
| Only two disks take a seed file, with five members | The job is refused. | [lead-01](bugs/bug-lead-01-half-full-disks-keep-seeds-twice.md) |
| Only two disks take a deed, with `copies = 3` | `submit` exits 1. | [store-01](bugs/bug-store-01-three-copies-but-two-deeds.md) |
| The disk hangs on every node outside etcd | `submit` and done wait up to 30 s. | [lead-02](bugs/bug-lead-02-a-job-dies-with-etcds-disks.md) |
| A disk cannot be listed | It is passed over. With two nodes, jobs pause. | [store-10](bugs/bug-store-10-an-unreadable-disk-takes-copies.md) |
| Every disk is full or failing | `cancel` exits 1, though the job stops. | [store-15](bugs/bug-store-15-cancel-is-confirmed-on-no-disk.md) |
| etcd is out of reach | `read` of an unfinished job prints its prefixes and exits 1. | [lead-09](bugs/bug-lead-09-stale-nodes-vouch-that-a-job-is-not-done.md) |
| Nodes do not come after a move | The cluster is unhealthy until they do, or until `forget --absent`. | [ops-05](bugs/bug-ops-05-healthy-while-a-move-gathers.md) |
| A drain must reread jobs | A `--timeout` shorter than that never succeeds. | [lead-05](bugs/bug-lead-05-drain-gives-up-the-only-sound-copy.md) |
| A piece of seeds is lost | `verify` exits 1 for good. | [store-03](bugs/bug-store-03-verify-skips-seeds.md) |
| A coordinator comes back with a new disk | It is replaced about a second later. | [lead-07](bugs/bug-lead-07-two-nodes-of-one-name-stall-a-job.md) |
| A node keeps restarting | For two minutes after, a brief pause of any other is repaired too. | [stall-03](bugs/bug-stall-03-an-only-copy-on-a-restarting-node-is-never-copied.md) |
| A node lacks the wind | The job is `paused` for two or three seconds first. | [stall-06](bugs/bug-stall-06-one-node-without-the-mesh-pauses-the-job.md) |
| Dear steps hold a node's threads | Other jobs share one thread until those batches end. | [stall-02](bugs/bug-stall-02-dear-steps-hold-every-other-job.md) |
| A user may not look into `HOME` | The paths of the cloud's configuration must be set to `/dev/null`. | [cloud-10](bugs/bug-cloud-10-an-unreadable-aws-config-changes-the-server.md) |
