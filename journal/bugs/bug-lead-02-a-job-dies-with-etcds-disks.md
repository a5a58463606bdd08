# lead-02: confirmed jobs are lost with etcd's three disks

- Class: lost data
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.JobsOutliveAllOfEtcdsDisksTheMomentTheyAreTaken` and `Safety.ADeedLeavesEtcdsMachinesAsSoonAsThereIsAnother`
- Found by: an independent test (lead)

**How it showed.** The three disks of etcd were emptied, among five. 7 to 11 of 48 jobs were forgotten, and the cluster was healthy.

**Cause.** A deed went to any two disks, though its purpose is to outlive etcd's.

**Fix.** One copy of each deed, and of each piece of seeds, lies as far from etcd's disks as any node that can take it: on another host, or else on another node. See [the one count](../one-count.md).

**Cost.** If every node outside etcd has a disk that hangs, `submit` and done wait up to 30 s, until that is noticed.
