# files-40: members that strings label are paired by their place

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_members_are_paired_by_their_labels`
- Found by: a developer, following a lead of an independent tester of the clients

**How it showed.** One file had `u` of the members "warm", "control" and "cold", and another had `v` of the same in reverse. Two members were traced with another's `v`, and the job was done.

**Cause.** No reader read strings, so such members counted as having no numbers.

**Fix.** The labels are read, from NetCDF and Zarr. Each keeps the number of the place where the pattern first has it. A file that shares some labels with those before it, and lacks others, is refused for the member that it lacks.

**Cost.** Bits change where the orders differ. A file that shares no label with the others still counts by place, since labels may name the variable or the date too. So do labels that repeat, and those in a sharded Zarr array or behind a codec that we lack. A variable with a single labelled member still serves all.

**Review.** An independent tester found that the fix refused sound Zarr stores that 0.5.0 traced. A label beyond ASCII differed between UTF-32 and UTF-8, and is now converted. A chunk of padded labels that unpacks to over 16 MiB was called damaged, and now counts by place. One of labels with lengths is still refused at that size, since its metadata does not tell it from damage. Test: `test_labels_may_be_beyond_ascii_or_in_a_huge_chunk`.
