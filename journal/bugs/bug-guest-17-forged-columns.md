# guest-17: a forged column makes `export` abort

- Class: hang or crash
- State: fixed
- Test: `tests/unit/physics/bad_physics_test.cpp::Submission.RefusesColumnsThatNoRecordCouldHave`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** A physics changed its column's type to 7. The job was done, and `export` aborted.

**Cause.** What a worker found at submission was stored unchecked.

**Fix.** The client checks the columns' number, types and names, and the State's size.

**Cost.** None.
