# cloud-04: a body longer than its range is used

- Class: wrong answer
- State: open
- Test: `tests/bugs/cloud-04-body-longer-than-its-range.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** For a moment, a server answers 206 and repeats the range that was asked for, but sends the whole file, with the whole file's Content-Length.
The answer contradicts itself. Yet its first bytes are taken for the range, so the job is done with the wind of another time.

Promises: P128 (a server may answer with the wrong range or length), P99, P97; reading.md, "short or wrong answers: retries or waits".

**Cause.** src/platform/real/objects/web_store.cpp, Claim and vet() read only the first byte's number from Content-Range. Neither its last byte nor
Content-Length is compared with the body, and WebStore::read() keeps what it took before the excess showed.

**Fix.** None yet. The plan is to vet each answer whole, and pin more than size and time.
