# twelfth-02: three resets of a connection make `verify` fail a sound job

- Class: other promise
- State: fixed
- Test: `tests/unit/client/verifier_test.cpp`, `Verifier.OutlastsResetsOfAHolderThatItNeeds`
- Found by: an independent test (twelfth)

**How it showed.** A holder took 45 s to reread a job. The client's connection to it was reset three times in the first 11 s, and no node restarted. `verify` exited 1 at the third, against P16 and P18. It said that the node gave no answer, that 80 chunks were intact on only one disk, and what a repair needs.
Before b81d4940 it exited 0. Nothing is lost.

**Cause.** `Verifier::on_broken` (src/client/verifier.cpp) takes each broken connection for a restart. `Busy` does not say which life of the node sent it.

**Fix.** A holder whose connection keeps breaking is given up early only if the other copies suffice, as one with a hung disk is.

**Cost.** Beside a needed holder that keeps restarting, `verify` may take five minutes to fail.
