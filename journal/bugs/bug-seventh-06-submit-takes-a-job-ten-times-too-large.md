# seventh-06: `submit` may take a job that is ten times too large, with only a warning

- Class: other promise
- State: open
- Test: `tests/bugs/seventh-06-submit-takes-a-job-ten-times-too-large.py`, expected to fail
- Found by: an independent test (seventh)

**How it showed.** `submit` takes a job whose results are many times the disks' room, and says that it fits if its records pack well.

Three disks have room for about 2.5 GiB. A plain job of 500 particles has 45 GiB of records, or 28 once they are packed. It is taken,
with a warning that names just over the room. 0.11.0 refuses it. In the control 100,000 particles make as many records.

Promise: P181 (`submit` refuses a job that surely cannot fit on the disks).

**Cause.** check_room (src/client/room.cpp) has sample_result_bytes stop once the unpacked size passes the room, and then shrinks
that figure by packing. So no job is refused whose sample takes over a second to get there.

**Fix.** None yet. The plan is to mend the function that the cause names.
