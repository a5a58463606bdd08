# left-03: `drain` gives up files that vanished before the upgrade

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfACancelledJobHoldUpADrainThoughTheyLeftNoSign`
- Found by: a test of what the fix of [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md) leaves

**How it showed.** The two holders of a cancelled job's prefixes ran 0.11.0. Their chunk files went out of sight during the stop, and they started as 0.13.0. `drain` of both exited 0, against P173, P226 and P44.
Without an older program the script empties the folders' lists of files, to the same effect.
With a done job it no longer repeats, since the fix of twelfth-01.

**Cause.** An older folder's list (src/store/manifest.cpp) begins with the files that are in sight when it is first opened.

**Fix.** That of [left-18](bug-left-18-drain-gives-up-a-cancelled-jobs-unmounted-disk.md): a node that has started since the job was taken needs no sign to be held back.
