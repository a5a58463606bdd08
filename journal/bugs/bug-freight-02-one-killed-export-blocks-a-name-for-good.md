# freight-02: without the right to abort uploads, one interrupted export blocks a name for good

- Class: broken promise
- State: open
- Test: `tests/bugs/freight-02-one-killed-export-blocks-a-name-for-good.py`
- Found by: an independent test

**How it showed.** A key could list, read, write and delete, which is all that `docs/exports.md` asks for, but not `s3:AbortMultipartUpload`. Exports succeeded until one was interrupted by Ctrl-C.
Every later export to that name then failed with 403, and advised to check the four rights that the key had (P450, P451). 0.16.0 does not have it.
No cloud was tried. In S3's policies, aborting is an action of its own. Google has separate rights for all multipart uploads, and only a 501 leads to plain writes.

**Cause.** `BucketDraft::take_turn` (src/export/bucket_draft.cpp) must abort a lower draft's uploads. Nothing asks for that right, or tries it before the bytes are sent. Removing the draft by hand frees the name, but invites freight-01.

**What might mend it.** Try to begin and abort one upload first, and use plain objects if either is denied. Name the right in the message and the documents.
