# store-06: `verify` skips deeds

- Class: wrong answer
- State: open
- Test: `tests/bugs/store-06-verify-skips-deeds.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** `verify` exits 0 and reports no damage, though every deed of the job is ruined. `move` then loses the done job.

Two of etcd's three members are lost, so the operator runs `verify` and then `move`, as the manual says. With etcd gone the deeds are the only record
of the job. `verify` has each holder reread its deed, but never hears the outcome. Until the nodes stop, the results could still have been
exported.

Promises: P37 (exit 0 only if every piece is intact twice), P200, P186, P237.

**Cause.** Store::Parts::handle(Verify) (src/store/store.cpp) calls papers.check() and does not wait for it. `Verified` has no place for
the deed, and RollCall::has_its_copies (src/client/roll_call.cpp) counts none either, so `status` too goes on saying `done`.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
