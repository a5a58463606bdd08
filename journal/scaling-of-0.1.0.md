# Scaling of 0.1.0 on real machines

**No longer holds:** this design was replaced in 0.4.0. [Performance](../docs/performance.md) has today's figures.

Every figure here was **measured with 0.1.0**, on up to 122 cloud machines; those of wind files with 0.2.0, and their later runs with 0.3.0. None has been taken again.
Those versions split a large cluster into *crews*, each with its own copy of a synthetic field. 0.4.0 has no crews: it [cuts blocks by work](blocks-follow-the-work.md).
So these figures do not say how fast later versions are. [performance.md](figures-of-0.4.0.md) has those of 0.4.0, and [target.md](the-target-as-simulated.md) the **simulated** ones for 4,096 machines.

At about 1,000 nodes and 12 million particles the jet took **1.6 times the ideal**, and the vortices **1.4 to 1.5**. The target was 2.5.

## What fell short

- No run had quite 1,000 nodes. Three of 125 machines came up with broken links, which left 976; the last commit ran on 928, once for each flow.
- The 976 had slow hosts, and their yardstick was half as slow again as the others'. Against the others' ideal, those runs would be 2.2 to 2.5 times.
- The speed was bought with loading. The [crews](crews.md) loaded the field 72 to 89 times over at the largest sizes, which winds in files cannot afford.
  Forced to be one crew, 256 nodes took 18.4 s for half the jet, against 12.8.
- Three runs of the earlier commit were stopped unfinished, at 99%, because of links that stayed cut. [That is fixed](going-round-a-cut.md).
- Wind files and ensembles were run on [only 8 machines](#wind-files-on-8-machines).

No answer was wrong. After each finished run in the tables below, four random ranges of 8 trajectories matched `reference` byte for byte, and `verify` passed.

## The machines

Each has 8 AMD EPYC cores, and runs 8 nodes of one thread, with `--field-memory 64MiB`. There are 12,288 particles for each node, and each takes
24,000 steps. Time runs from before `submit` to the end of `wait`, on a separate machine. The network is a tunnel that uses the same cores, at about
70 µs a frame, so it is slower than a real one.

The **ideal** is the job's steps at the yardstick's mean one-core speed on the job's machines, divided among the cores. The yardstick was timed briefly
on each machine, between the jobs.

| ns a step on one core: mean (range) | vortices | jet |
|---|---|---|
| The machines of 16 to 256 nodes | 47.8 (42-86) | 43.1 (38-55) |
| Those of 928 | 46.4 (40-81) | 43.6 (38-69) |
| Those of 976 | 75.4 (47-135) | 65.2 (46-106) |

## Times

![Time over the ideal, by the number of nodes](scaling-of-0.1.0.png)

Commit be5aa15, but 2937090 for 976 nodes. The clusters of 16 and 64 ran side by side, on different machines. The last column is 90e6de9, before crews, on other machines.

| | Nodes | Seconds, each run | Over the ideal | Messages, millions | Hops a particle | Field loaded | Before, over the ideal |
|---|---|---|---|---|---|---|---|
| vortices | 16 | 14.0, 14.3, 14.5 | 0.99-1.14 | 0.3 | 300 | 1.6 | 1.5 |
| | 64 | 15.4, 16.8, 17.0 | 1.12-1.19 | 1.6 | 390 | 4.0 | 1.4-1.5 |
| | 256 | 18.6 | 1.32 | 7.4 | 420 | 21 | 1.5-1.7 |
| | 928 | 20.2 | 1.48 | 29 | 420 | 80 | |
| | 976 | 30.3, 32.5, 34.1 | 1.36-1.53 | 43 | 430 | 89 | 2.3-2.5, at 1,000 |
| jet | 16 | 11.5, 12.4, 12.4 | 0.89-1.01 | 0.3 | 460 | 1.6 | 1.6 |
| | 64 | 14.4, 15.1, 15.6 | 1.14-1.22 | 1.7 | 470 | 4.6 | 2.5-2.6 |
| | 256 | 16.2 | 1.27 | 7.1 | 500 | 20 | 2.5-2.9 |
| | 928 | 20.8 | 1.62 | 31 | 490 | 72 | |
| | 976 | 31.4, 31.6, 31.7 | 1.64-1.65 | 46 | 480 | 81 | 5.8, at 1,000 |

No step was repeated in any of these. Seconds of the average node, from `status --json`:

| | Nodes | Stepping | Loading | Messaging | Storing | Idle |
|---|---|---|---|---|---|---|
| vortices | 256 | 13.1 | 0.3 | 2.7 | 0.04 | 3.1 |
| | 928 | 13.5 | 0.3 | 2.7 | 0.04 | 4.3 |
| jet | 256 | 9.7 | 0.3 | 2.2 | 0.04 | 4.8 |
| | 928 | 10.3 | 0.4 | 2.5 | 0.05 | 7.8 |

What grew with size was idleness. It included the tunnel's work, and the wait for the slowest crew.
928 nodes were ready 5 s after they were started. None peaked above 106 MiB, and after the jobs none had more than 118 sockets.

## Faults at 928 nodes

One run of the jet, at be5aa15.

| Seconds after `submit` | Fault | Its nodes were absent within |
|---|---|---|
| 8 to 18 | A machine with a member of etcd loses power, and restarts | 1 s |
| 12 to 42 | One is paused | 3 s |
| 16 to 31 | Twelve are cut off | 5 s |
| 26 | One loses power, and stays down | 1 s |

The job took **30.9 s**, against 20.8, and repeated 4.4% of its steps. No other node was called absent or slow. It was done while fourteen machines were still away.

We then read the data folders with [census.py](../tests/faults/census.py), while a tiny job kept spare copies from being made. Each of the 37,120 chunks was on
**two or more different machines** with the same bytes, not counting those fourteen.

The same faults on 976 nodes, at 2937090, had left the job two chunks short after 110 s: the cloud did not restore the links between one machine and the twelve.
That did not recur by itself, so we made such a cut on 256 nodes, for good, from 6 s on. The jet took 21.9 s against 16.2, and repeated 0.9% of its steps.

## Delay and loss

Every machine delayed what it sent by 5 ms, and lost 1% of its packets. Three clusters of each size ran once without and once with, at be5aa15.

| Seconds | Nodes | Without | With | Cost |
|---|---|---|---|---|
| vortices | 16 | 14.0-14.5 | 14.1-15.0 | -3 to 7% |
| | 64 | 15.4-17.0 | 16.9-17.9 | 5 to 10% |
| jet | 16 | 11.5-12.4 | 12.4-14.5 | 8 to 17% |
| | 64 | 14.4-15.6 | 16.9-18.5 | 17 to 22% |

No step was repeated.

## Wind files on 8 machines

`marrowfield` with four members of 600,000 particles, on 64 nodes. Each machine had its own copy of the files. Blocks were balanced by an early form of
[moving borders](moving-borders.md), which 0.4.0 no longer has.

| | Seconds | Field loaded, times | Steps repeated |
|---|---|---|---|
| No fault, seven runs, of which three began with a cold cache | 12.2 (11.1-14.2) | 2.2-2.6 | almost none |
| A machine loses power after about 8 s, one run | 18.7 | 3.4 | 3% |

A run with the fault, one without, and one of the code before gave one digest, and were checked as above. The others were only timed. The machine was half of one member's nodes, and that member finished last.
[Later runs](sharing-nodes.md) on 8 other machines took 9.1-9.8 s, and 13.1-16.2 s when the nodes of one were killed.

## To repeat it

Copy `make bundle`'s folder and the cluster file to each machine, as in [cluster.md](../docs/cluster.md).

```sh
tidewright init --cluster cluster.toml --etcd a:7000,b:7000,c:7000      # once
export TIDEWRIGHT_CLUSTER=$PWD/cluster.toml

# On each machine:
OMP_NUM_THREADS=1 bench/yardstick/run jet 98304 --end 0.5
for k in 0 1 2 3 4 5 6 7; do
  tidewright node --data /scratch/tw$k --listen $(hostname):700$k --threads 1 --field-memory 64MiB &
done

# On the client:
job="bench/workloads/jet.toml --set particles.count=$((12288 * 1000)) --set particles.seed=$RANDOM"
time { id=$(tidewright submit $job) && tidewright wait $id --timeout 300; }
tidewright status $id --json; tidewright status --json
cmp <(tidewright read $id --ids 5000:5008) <(tidewright reference $job --ids 5000:5008)
tidewright verify $id
```

The cloud gave us the delay and the loss; elsewhere, use `tc qdisc add dev eth0 root netem delay 5ms loss 1%`. `bench/plot_scaling.py` draws the picture.
