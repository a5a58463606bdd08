# clients-20: a cut index with a length, or an excuse with no telling type, is believed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_an_index_that_is_cut_short_may_come_with_a_length`, `tests/system/test_absence.py::test_nor_is_one_excuse_pinned_that_has_no_telling_type`
- Found by: an independent tester of the fixes to the clients

**How it showed.** A proxy gave a length to an index that had broken off, and the last files were dropped. One excuse with no type, or as `application/octet-stream`, was pinned as a chunk, and the job failed with "has changed".

**Cause.** clients-11 took any page with a length for whole, and clients-10 knew an excuse only by its type.

**Fix.** A page with neither `</html>` nor `</body>` must come twice alike. So must the size of an object of up to 64 KiB that has neither ETag nor time.

**Cost.** A second request for each of those.

**Review.** An independent tester found that a whole page was refused if it ended with a token that changes. Only the counts of its links, and of the tags after them, must now come twice alike.
