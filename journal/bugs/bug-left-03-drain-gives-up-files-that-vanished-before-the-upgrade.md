# left-03: `drain` gives up files that vanished before the upgrade

- Class: lost data
- State: open
- Test: `tests/bugs/left-03-drain-gives-up-files-that-vanished-before-the-upgrade.py`
- Found by: a test of what the fix of [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md) leaves

**How it showed.** A done job's wind was gone. Its two holders ran 0.12.0, their chunk files went out of sight during the stop, and they started as 0.13.0. `status` counted missing chunks, and `drain` of both exited 0, against P173 and P226.
Without an older program the script empties the folders' lists of files, to the same effect.

**Cause.** An older folder's list (src/store/manifest.cpp) begins with the files that are in sight when it is first opened.
