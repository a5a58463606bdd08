# python-59: some missing values of joined files that are packed differently cannot be seen

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_an_invalid_value_of_another_packing_that_the_first_could_hold_is_not_wind`
- Found by: an independent tester of the fixes to Python and files

**Closed.** A join of packed files is refused if xarray does not mask all their marks. Files that were unpacked after their join equal a sound join, and are taken on trust ([why](../the-wind-and-datasets.md)). What follows describes 0.8.0.

**How it showed.** The second file had half the first's `scale_factor`, and only codes beyond its `valid_range`. Their Dataset was traced at 16 m/s.

**Cause.** xarray keeps nothing of the second file but its values. The Dataset is the same, in every respect, as that of sound files with a wind of 16 m/s.

**Fix.** None is possible without refusing sound Datasets. python-51 refuses those that show a sign. It does not see fewer than eight marks in a snapshot, invalid values that all differ, those of a scalar, or any if the first file has gone. Give the files' paths.

**Cost.** None.

**Review.** Two fixes leave wrong answers of the same cause. Each has cases that are expected to fail.

- clients-34: a later file's good value beyond the first's limits is still made missing if it lies at an end of the packed type, or far from all valid values. A mark is the same in every respect (`test_a_later_files_good_value_that_looks_like_a_mark_is_not_made_missing`).
- clients-46: files that were joined while packed still take the first one's packing if that file has gone, or if they were cut so that they would fit into it. One file whose times were changed gives the same Dataset. They also take it if they are unpacked after the join, as in `xr.decode_cf(xr.concat(parts))`. That looks like files that were each unpacked first (`test_files_that_were_joined_while_packed_do_not_all_take_the_first_ones_packing`).
