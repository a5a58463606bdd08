# files-57: sound files with bitshuffle, blosc2 or zfp are called damaged

- Class: other promise
- State: fixed
- Test: `tests/system/test_formats.py::test_hdf5_with_a_plugin`
- Found by: an independent tester of the clients and readers

**How it showed.** With the plugins in `HDF5_PLUGIN_PATH`, `ncdump` read the files, and we called them damaged.

**Cause.** To make the variable in memory, HDF5 let each plugin set up its parameters again, which no reader does. Bitshuffle shifts them, and the plugins of `hdf5plugin` cannot do it outside Python.

**Fix.** A plugin is registered again with nothing but its filter, so the stored parameters stay as they are.

**Cost.** None.
