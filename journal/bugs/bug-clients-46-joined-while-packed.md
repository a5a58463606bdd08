# clients-46: files that are joined while packed all take the first one's packing

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_files_that_were_joined_while_packed_do_not_all_take_the_first_ones_packing`
- Found by: an independent tester of the fixes to the clients and readers

**How it showed.** Files with different `scale_factor` were opened with `mask_and_scale=False`, and joined by `xr.concat`. The winds of the later ones were wrong, and nothing was said.

**Cause.** xarray joins the stored numbers, and keeps only the first file's attributes.

**Fix.** A variable that is still packed is refused if it is larger than its file's, in all or along a dimension. Nothing tells how the other files were packed. What this cannot see is in python-59.

**Cost.** Files that are all packed alike are refused too, and so is one that was padded while packed. Give the paths, or let xarray unpack each first.
