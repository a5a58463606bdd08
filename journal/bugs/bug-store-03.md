# store-03: `verify` skips seeds

- Class: wrong answer
- State: open
- Test: `tests/bugs/store-03-verify-skips-seeds.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** `verify` exits 0 and reports no damage, though every stored copy of the job's seeds is ruined.

Seeds are the one part of a job that cannot be computed again, and a done job needs them to make a lost chunk again. Here `verify`
passes, the chunks are then lost, and the job can never be repaired, though its wind is there.

Promises: P37 (exit 0 only if every piece is intact twice), P200 (it rereads the whole job), P238.

**Cause.** Results::verify (src/client/results.cpp) and Verifier ask only for keys of the job's own id. Seeds lie under seeds_id(id), which
Server::serve(Verify) in src/store/server.cpp never reaches.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
