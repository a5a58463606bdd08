# The scripts of earlier bugs, under 0.14.0

The scripts that showed the bugs of earlier versions were run again, without those that load a whole machine. Some use what 0.14.0 now
refuses, so they stop before their verdict. None of these gives a wrong result.

| Scripts | What they meet | What stands in for them |
|---|---|---|
| Those that run `init` and `node` | A new cluster takes no job until `begin` | They were run with `begin` added |
| durable-06, lead-02, lead-03, lead-08, promises-12, store-01, store-02 | They destroy etcd and a disk, so the cluster awaits that disk | They were run with `forget --absent` added |
| python-12, query-01, query-17, science-03 | They write one output twice from a job that Python made, which needs `--overwrite` | The tests that their pages in `bugs/` name |
| guest-01, step-02 | A `State` with a plain array of structs is [refused](what-a-state-may-hold.md) | The same |
| cloud-01 | Its control is a sea that flows at 20 m/s, over the default [`fastest`](judging-values.md) | The same |

With `forget --absent` added, lead-15 shows its bug again: the forgotten disks were the only ones that knew of the deletion. Without it, the
cluster waits for them, and the job stays deleted.
