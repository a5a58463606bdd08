# rare-refusals: five kinds of sound input are refused

- Class: other promise
- State: open
- Test: none; they have not been reproduced since they were recorded
- Found by: a reading of the journal of 0.16.0

**How it showed.** Each is refused, and nothing wrong is traced:

- `HHL` or `HSURF` in copies [at several times but not at all](../declared-meanings.md).
- Text parameters of [over 1 MiB in all](../outputs-and-inputs.md).
- `EPSG:3857` in a bundle, and host names that [resolve only to `::1`](../leads.md).
- Going on with an int keyword that [only its seeds made fractional](../keywords-have-their-declared-type.md).

**Cause.** Each has its own. The linked pages say what is known.

**Why it is open.** No fix has been tried.
