# exports-01: an export replaces the result behind a few seeds that are 32-bit floats

- Class: lost data
- State: open
- Test: `tests/bugs/exports-01-an-export-replaces-the-result-behind-a-few-floats.py`
- Found by: an independent test (seventeenth)

**How it showed.** Five particles went on from an earlier result's ends, as bare 32-bit floats among a thousand new seeds. The job's export replaced that result, against P63. With exact ends it is refused.

**Cause.** `Lot` (src/export/starts_among_records.cpp) trusts a single match only if it has every digit of a double.

**Why it is open.** A float matches by chance. A square of 0.1 degrees at 100 east and 40 north has about 3e8 places in floats, so 100,000 new seeds among as many records there give some 30 matches. Telling five true ones from those needs a new guess at the density. None was tried.
