# science-01: a job that goes on gives a new release an old one's `source`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_sources_keep_their_names_along_a_chain`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** A release added in the second job got the number 0, and the export listed only its name, so the first job's air was booked as the new release's.

**Cause.** Each job numbered its own releases from 0, and never read the earlier names.

**Fix.** The earlier names come from the job, or from the export's `tidewright_releases`, and are kept in `Seeding::earlier_sources`. A known name keeps its number, and a new one gets the next that no old particle has. A name that is blank, or has a line break, is refused, since it would shift the list.

**Cost.** One more field in a job's definition; older ones read as before. A job that goes on with other releases, or in another order, has other numbers.

**Review.** An independent review tried 12,000 names that are not ASCII, through NetCDF and Zarr, and read what else is indexed by `source`; it held.
