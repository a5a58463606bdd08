# cloud-13: a file's second restoration fails a job at once

- Class: other promise
- State: fixed
- Test: `tests/unit/platform/file_store_test.cpp`, `FileStore.EachRestorationHasItsOwnTime`
- Found by: an independent test (cloud)

**How it showed.** A file was short for seven seconds, twice, half a minute apart. The second time counted as a change.

**Cause.** The first sighting was never forgotten.

**Fix.** Any good read forgets it. So do 20 seconds without a sighting, since another node may have made that read.

**Cost.** None.
