# lead-06: under `up`, emptied data folders lose the seeds of a job that etcd keeps

- Class: lost data
- State: fixed
- Test: `tests/system/test_seeds_beside_etcd.py`
- Found by: an independent test (lead)

**How it showed.** Both data folders were emptied. etcd still listed the job, which paused for good. 0.8.0 finished it.

**Cause.** Seeds had etcd's durability only by lying on nodes that run its members, and under `up` none does.

**Fix.** Each piece is also synced in `tidewright-seeds/` beside `etcd/` before its upload is answered. The coordinator stores it again from there if no living node has it. Putting seeds back into etcd would have bounded their size, and let them fill it.

**Cost.** Under `up`, seeds take the room of one more copy until their job is deleted, and each piece of 512 KiB costs two more syncs. The check of room before an upload does not count that copy, so seeds that only just fit fail during the upload.
