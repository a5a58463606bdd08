# scale-01: with many nodes to a core, coordinators depose each other and the job all but stops

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/crowd_test.cpp::SlowsAJobDownButMovesNeitherTheLeadNorHomes`
- Found by: the independent review of many nodes on one machine in 0.4.0

**How it showed.** 400 nodes on 4 cores had stored 0.15% of the jet after 143 s, with four changes of coordinator and 1,205 living nodes called absent.

**Cause.** Every process gets the same share of a crowded core, so etcd and the coordinator stalled for seconds. The allowance for lateness had no memory and a bound of 10 s, and each coordinator began with none.
Each false verdict moved homes and gatherers, which cost handshakes and legs, and made the next more likely.

**Fix.** Every node keeps a [strain](../../docs/control.md#full-links-and-crowded-machines), from its own lateness, which grows with each verdict and fades slowly. It lengthens timeouts and the beat, and a new coordinator inherits it.
Late nodes also rest between tasks and send fewer frames. The median node's strain was tried first, and faded while the crowd lasted: the system wakes idle processes first. So the cluster takes that of its latest sixteenth.
A lower priority for stepping was not tried: the same threads run the event loop.
In one run, 1,000 nodes on 12 cores then traced the jet in 568 s, with one change of coordinator and no living node called absent. Twelve nodes take 31 s.

**Cost.** Nothing changes while alarms ring under 120 ms late. Under strain, and for a minute or two after it, a silent node or coordinator is noticed later, by up to minutes. Pulses and reports have a new field.

**Review.** An independent review tried real faults in a crowd and just after one, and found that strain hid them. `crowd_test.cpp` and `headway_test.cpp` have a test for each of these, which failed before:

- A coordinator that was killed was replaced only after four times the strain, which is up to twenty minutes. Now strain does not count once it is silent and refuses connections.
- Nodes that fell silent kept the strain that they had last reported, and with it the cluster's. It now fades from when they were last heard.
- A small cluster on a machine that other programs kept busy took minutes to replace a paused coordinator. Strain is now at most 2 s for each node beyond sixteen.
- `status` said `paused`, and that no coordinator could be reached, of a job that moved. A node's reply now says whether it still hears its coordinator in a crowd, and the client then shows what that node last heard.
- A node went on resting for good if its neighbours came back with too few threads to make a crowd.

`tests/faults/large_clusters.py` passed, 23 of 23, on the code before these five fixes. With them, 240 nodes on 2 cores traced the jet in 359 s. Their coordinator was killed after 74 s, and had a successor about 20 s later. For its last 20 s or so the job was `paused` since etcd did not answer.

What a fault costs on a small cluster, as the seconds until 40 more legs are stored twice. One run each, on a shared machine:

| | 0.4.0 | Now |
|---|---|---|
| 6 nodes: one is killed | 3.7 | 3.7 |
| One is paused | 4.5 | 4.6 |
| The coordinator is killed | 4.2 | 4.3 |
| The coordinator is paused | 5.0 | 5.1 |
| 9 nodes share a core with 100 busy programs, and the coordinator is paused; 5 legs | 92 | 85 |
