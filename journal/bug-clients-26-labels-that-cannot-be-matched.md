# clients-26: members whose labels cannot be matched are paired by their place

- Class: wrong answer
- State: open
- Test: `tests/system/test_files_misread.py::test_members_whose_labels_cannot_be_matched_are_not_paired_by_their_places` (expected to fail)
- Found by: a developer, going through the limits of files-40

**How it showed.** Members were traced with another's `v`, where its file had them in another order and its labels were all different, or repeated, or lay in a sharded Zarr array. A `v` with one labelled member served all.

**Cause.** Such members count as having no labels.

**Fix.** None yet. 0.4.0's documents say that members with no numbers count by their place, and files in the same order are sound, so they cannot be refused. Sharded labels could be read. Give the members numbers.

**Cost.** None.
