# eighteenth-01: a move from FILE.before takes a folder of the original

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_nor_does_one_by_a_move_from_the_file_before_the_opening`
- Found by: an independent test (eighteenth)

**How it showed.** A back-up was opened, and kept a job that its original had deleted. A folder of the original was put with its folders. `move --data` from `FILE` exited 2, as docs/moving.md says. From `FILE.before` it exited 0, and the job was then erased from every disk (P186, P253). Before the fix of [audit-04](bug-audit-04-a-folder-of-the-original-erases-a-job-from-its-opened-back-up.md), both files did that.

**Cause.** `check_same_opening` (src/deploy/opening.cpp) takes an unmarked folder if it has the file's `generation_folder`. `deal_folders` (src/deploy/move.cpp) gives it the later file's opening, but the generation of `FILE.before`, which just after an opening is the original's file. Every folder of the original has that generation's folder, and in generation 0 it is the data folder itself.

**Fix.** If a later file has another opening, the folders are checked against that file, with its generation.
