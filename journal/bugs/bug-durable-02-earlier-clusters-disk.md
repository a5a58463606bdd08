# durable-02: one disk from an earlier cluster makes both sound members delete their data

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_another_clusters_folder_is_refused`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** After a power cut one node started on its folder from an earlier cluster. Its term was the highest,
so the others copied it.

**Cause.** Nothing said which cluster a folder belonged to.

**Fix.** etcd's data has a file `label`, with a hash of the cluster's certificate. A folder of 0.4.0 is known by the
certificate that lies beside it. The node, or `up`, refuses another cluster's folder with exit code 2, before anything
is changed.

**Cost.** The new file `label`.
