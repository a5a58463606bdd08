# clients-10: an excuse in JSON or plain text is pinned as a Zarr chunk

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_an_excuse_is_not_pinned_as_a_chunk`
- Found by: an independent tester of the clients

**How it showed.** One HEAD was answered with status 200 and a message. `submit` succeeded, and the job later failed with "has changed".

**Cause.** A look-up knew only excuses in HTML. files-14 had taught the others to reads alone.

**Fix.** If the answer is of a type that a message may have, and does not offer ranges, the first byte is asked for. If the server then
sends a whole body of words, for anything but a Zarr document, it is asked again.

**Cost.** A second request for each object on a server that calls it text and sends no `Accept-Ranges`.
