# durable-06: after etcd goes back in time, nodes ignore every coordinator

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.NodesThatStayUpGiveANewOrOlderRegistryAllThatItLacks` and `Deeds.EveryJobThatWasDoneOutlastsRandomLosses`

**How it showed.** etcd started from an older log. Nodes that had stayed up took the lead in turn, and each ignored its own election (also promises-12).

**Cause.** Epochs are etcd's revisions, and a node drops anything from a lower epoch than it has heard of.

**Fix.** Raising the epoch would not do, since a new registry also gives out new ids, and a node's id never changes. So a node begins again within its process, and keeps its
data and its member of etcd. It does so when etcd shows a lower epoch than it knew before asking, when its own write as coordinator gets a lower revision than its last, and when
etcd's list of ids does not begin with its own. It reads that list after 3 s without an answer, or when news contradicts it. The test with random losses found that last case:
a relay with void ids had sent another node's pulses astray for good. Clients forget their epoch whenever they get no confirmed answer.

**Cost.** A node that hears no coordinator reads one more key every 3 s, or more seldom in a large cluster. Beginning again loses its open legs.
