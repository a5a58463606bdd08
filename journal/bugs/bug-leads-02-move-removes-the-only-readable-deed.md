# leads-02: `move` removes the only deed that it can read

- Class: lost data
- State: fixed
- Test: `tests/system/test_odd_machines.py::test_move_keeps_the_only_deed_that_it_can_read`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** A job's deed gave `EIO` in both folders that stayed. `move --data` removed the sound one from the folder that it emptied (P186).

**Cause.** Since [keeper-06](bug-keeper-06-an-unreadable-deed-stops-a-move.md), a file that cannot be read is left alone if another folder has a sound one. Nothing asked whether that folder stays.

**Fix.** If a deed or note cannot be read in any of the first three folders that stay, `move` exits 1 before it empties any, and names the file. Once that is removed, it is written anew.

**Cost.** That refusal.
