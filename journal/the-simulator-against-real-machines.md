# The simulator did not predict 1,000 real nodes within 25%

**The aim.** Fit the simulator's costs to small real clusters, and predict the time on 1,000 nodes within 25%.
It met that for the jet, by luck, and missed it for the vortices. It is better used for the load on control and etcd, and for connections,
which follow from the protocols, though we did not compare those with real ones. Do not trust it to tune the balancing of load.

The real nodes were eight to a machine, with one thread and 12,288 particles each. Every time below is one run, or the mean of two. One simulated particle stood for 128, and one step for 8.

## Before any fitting

With the costs in the design (200 µs a frame) and 35 ns a step, run before we had seen the real times:

| Seconds | 16 nodes | 64 | 256 |
|---|---|---|---|
| Vortices, simulated | 18.0 | 15.4 | 19.0 |
| Vortices, measured | 16.9 | 14.5 | 17.7 |
| Jet, simulated | 21.8 | 36.4 | 64.3 |
| Jet, measured | 16.7 | 23.8 | about 75: it was 80% done at 60 |

It showed the jet's collapse at 256 nodes. But it sent a quarter as many frames a second as the real jet on 64 nodes, so some of the agreement is errors that cancel.

## Fitted, and then predicting

We fitted by hand to where the real nodes' time went at 16 and 64 nodes: 38 ns a step for the vortices and 30 for the jet, 60 µs a frame and 3 ns a byte.
By then crowds were kept in their homes' groups, so this is other code: c7a7241, before it was rebased. The real runs used working copies close to it.

```
tidewright-sim scale bench/workloads/vortices.toml --nodes 1000 --set particles.count=12288000 --nodes-per-machine 8 --speed-spread 1.3 \
  --particle-weight 128 --step-weight 8 --step-ns 38 --particle-ns 0 --field-byte-ns 0.3 --frame-us 60 --byte-ns 3
```

A whole run of 1,000 nodes was too slow to wait for. So we simulated its first fifth (5.34 s and 9.19 s), and multiplied by the ratio of the whole to the first fifth at 256 nodes.
We chose that method before we saw the real times at 1,000.

| Seconds | 16 nodes | 64 | 256 | 1,000 |
|---|---|---|---|---|
| Vortices, simulated | 13.4 | 14.0 | 18.1 | 21.7 |
| Vortices, measured | 16.9 | 15.8 | 17.7 | 35.4 |
| Error | −21% | −11% | +2% | **−39%** |
| Jet, simulated | 17.2 | 30.4 | 50.5 | 75.9 |
| Jet, measured | 16.7 | 22.4 | 28.2 | 66.0 |
| Error | +3% | +36% | +79% | **+15%** |

The measured times at 16 nodes, and that of the vortices at 256, are from before the change to crowds. The jet at 256 had a shorter limit on batching.

## Why it is wrong

- **Steps get dearer in smaller bricks.** A real node stepped the vortices for 10.9 s at 64 nodes and 14.9 s at 1,000. We had set the cost of a visit to nothing, which the small runs allowed.
- **A miniature sends too few frames.** For the vortices at 1,000 nodes it sent about 740 a second from each node, and the real ones sent 2,150. With 96 particles a node, a link often has nothing to carry.
- **Shipped rules that count particles see the miniature.** At 256 nodes the real jet loaded the field 15.6 times over, as crowds were spread. The simulated one loaded it 2.4 times, so it hardly spread them. That is likely most of the +79%.
- **The real jet on 1,000 nodes made no visible progress for its first 10 s.** The simulated one had no such stall. Its +15% is that, set against the error above.

**What would mend it.** A lower weight, which costs hours on one core at 1,000 nodes; and a cost for each visit, fitted on runs with different bricks. We did neither.

**What this means for [the target](the-target.md).** That estimate is ruled by the time to read the files, and stepping is 7% of it. An error of this size in everything else would not bring it near the hour.
