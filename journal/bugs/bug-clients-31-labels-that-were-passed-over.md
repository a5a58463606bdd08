# clients-31: members' labels are passed over if they are sharded, repeat or stand alone

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_labels_are_read_from_shards`, `tests/system/test_files_misread.py::test_members_whose_labels_cannot_be_matched_are_not_paired_by_their_places`, `tests/system/test_files_misread.py::test_labels_that_repeat_or_stand_alone_may_agree`
- Found by: a developer, going through the limits of files-40

**How it showed.** Members were traced with another's `v`, where its file had them in another order and its labels repeated, or lay in a sharded Zarr array. A `v` with one labelled member served all. This was a part of clients-26.

**Cause.** Such members counted as having no labels.

**Fix.** Sharded labels are read. Labels that repeat are refused if another variable or file has the same in another order. A wind with one labelled member is refused if that is one of several that others have.

**Cost.** Bits change where sharded labels are in another order. A wind that is meant to serve all must have no dimension of members, as with numbers. A scalar with one labelled member still serves all.
