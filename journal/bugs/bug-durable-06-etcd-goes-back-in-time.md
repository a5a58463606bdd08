# durable-06: after etcd goes back in time, nodes ignore every coordinator

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.NodesThatStayUpGiveANewOrOlderRegistryAllThatItLacks` and `Deeds.EveryJobThatWasDoneOutlastsRandomLosses`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** etcd started from an older log. Nodes that had stayed up took the lead in turn, and each ignored its own election (also promises-12).

**Cause.** Epochs are etcd's revisions, and a node drops anything from a lower epoch than it has heard of.

**Fix.** Raising the epoch would not do, since a new registry also gives out new ids, and a node's id never changes. So a node begins again within its process, and keeps its
data and its member of etcd. It does so when etcd shows a lower epoch than it knew before asking, when its own write as coordinator gets a lower revision than its last, and when
etcd's list of ids does not begin with its own. It reads that list after 3 s without an answer, or when news contradicts it. The test with random losses found that last case:
a relay with void ids had sent another node's pulses astray for good. Clients forget their epoch whenever they get no confirmed answer.

**Cost.** A node that hears no coordinator reads one more key every 3 s, or more seldom in a large cluster. Beginning again loses its open legs.

**Review.** An independent review tried founding etcd anew four times under a running job and two `wait`s, and in simulation while the coordinator could not reach it; the latter found three holes, which are mended and tested in `tests/unit/control/second_faults_test.cpp`.
That coordinator went on calling, and nodes began again every second for as long as it did. A new coordinator that heard it ignored its own pulses for good. And two coordinators with the same epoch, from two foundings, both stayed.
A pulse now names its coordinator's incarnation, and a node that begins again ignores the one that it followed. A coordinator that hears of a later one looks in etcd, and every coordinator reads the lead each 3 s. That costs 8 bytes a pulse, and that read.
