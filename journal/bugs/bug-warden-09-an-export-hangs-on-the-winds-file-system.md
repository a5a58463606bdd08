# warden-09: an export hangs on the wind's file system

- Class: hang
- State: fixed
- Test: `tests/system/test_hung_inputs.py`, `test_an_export_replaces_an_earlier_one_while_the_winds_folder_hangs`
- Found by: an independent test (warden)

**How it showed.** The wind's file system hung after the job was done. An export over an earlier one, on a sound disk, never ended.

**Cause.** The fix of user-02 compares the output with each input, and had no limit on time. No release had this bug.

**Fix.** Each comparison runs on a thread that can be left behind. A folder that does not answer in 2 s is passed over, and after three such folders, so are the rest. An input with the output's name or size is never passed over: it gets 20 s, and then the export fails and says why.

**Cost.** Such an export waits up to 6 s. A seed file or script that the job names by a link in a hung folder is not recognised under another name.
