# files-30: a note in ranges, or a redirect at the look-up, fails a job as "changed"

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_a_note_that_is_served_in_ranges_is_neither_a_change_nor_the_object`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** A busy server answered one read with a static note, in ranges and with an ETag of its own. Or it redirected the look-up to one, whose size was then pinned. The job failed.

**Cause.** One answer was proof of a change unless it looked like a known excuse, and a look-up believed any file that could be had in ranges.

**Fix.** A change needs three answers that say so, and a body that reads as a note is never one. A look-up that is redirected to another name, or answered with the type of a note, is made again by GET, and judged by its first bytes.

**Cost.** One more request to look up each such object, and two to find a change.

**Review.** An independent tester found that the fix took an uncompressed chunk that begins with letters for a note, for ever, behind a server that redirects to other names. 0.5.0 traced it. What is sent as `octet-stream` is now no note, redirected or not. Test: `test_a_chunk_of_letters_may_be_kept_under_another_name`.
