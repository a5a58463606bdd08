# science-17: a NetCDF export onto a full disk ends in SIGSEGV

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_export_safety.py::test_a_netcdf_export_without_room_fails_cleanly`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** The message was printed, and then the client died of the signal.

**Cause.** At exit, HDF5 closed again the file whose closing had failed.

**Fix.** HDF5's exit handler is turned off when the library is loaded. Every file is closed before that anyway.

**Cost.** None.
