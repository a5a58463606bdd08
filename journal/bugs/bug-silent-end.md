# silent-end: a coordinator ended without a word as it woke from a pause

- Class: hang or crash
- State: open: not repeated
- Test: `tests/system/test_last_words.py` shows the new line in the log. Nothing shows the end itself
- Found by: one run of `test_a_coordinator_sleeps_among_readers_and_wakes_behind_a_cut_after_done`

**How it showed.** The process was gone, and its log said nothing. It has not come again.

**Cause.** Unknown. Every exit that the code makes is logged, and so is a crash during a job's work. That leaves a signal from outside, or a crash elsewhere. Reading the waiting requests, the calls to etcd and the connections found no fault.

**Fix.** None. A node now logs every fatal signal that it catches, with the address or the sender.

**Cost.** None.
