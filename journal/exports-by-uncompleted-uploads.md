# Exports to buckets by uncompleted uploads

**The problem.** In 0.16.0 a Zarr export looked at a bucket, cleared the earlier store, and wrote in place. Its only guard was `If-None-Match`.
A paused export gutted a later store (link-02), a refused or failed one left none (noted-10, bucket-overwrite), and nodes' late chunks reached the next export (link-08, no-condition).
Zarr fixes the names of chunks, so all exports to one place share them, and nothing can be renamed.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| Check a claim before each write | No. A pause between the check and the write leaves the same hole. |
| Write in place, each request with `If-Match` | No. An ETag is a hash of the bytes. If the later export writes the earlier store's bytes again, a late request's condition is true again. It also keeps no earlier store. |
| Make each chunk unique, by a skippable Zstandard frame | No. It mends that, but every reader would have to take such frames, and it still needs a server that heeds conditions. |
| Stage under a prefix, then `CopyObject` | No. It keeps the earlier store, but a late copy has the same flaw, and the bytes are stored twice. |
| **Send each object as a multipart upload, and complete them at the end** | The bytes are in the bucket, unseen. Completing moves no data. And an upload can be aborted by anyone, after which no request can complete it. That is a fence which needs no condition. |

## The protocol

`bucket_draft.hpp` states the invariant. A draft has a rank, one above all that it saw. Writers note their uploads in receipts beside the store, once before the bytes and once after.
`ListMultipartUploads` would spare the receipts, but does not say whose an upload is.

To publish, the client checks that every chunk has a receipt, and that the destination may be replaced. It marks its draft ready, and lists the drafts. It gives way to a higher one that is ready, and removes all lower ones.
Only the higher ever acts, so late aborts cannot stop the export that is swapping. My first plan let each abort all others, and both could then fail halfway.

The documents that open an earlier store are overwritten with a note, and not deleted, since a deletion cannot be fenced. Where there was no store, no such note is written: scripts wait for `.zmetadata` to appear.
Names that the new store lacks must be deleted. Each first gets the note, which is unique to the export, so its `If-Match` can never become true again.

I first took the fence for enough, and completed chunks with no condition. But a user may remove the receipts ([freight-01](bugs/bug-freight-01-a-woken-export-writes-over-a-later-store.md)), so every write has both.
A key that may not abort empties the upload's part instead ([freight-02](bugs/bug-freight-02-one-killed-export-blocks-a-name-for-good.md)).

A server that answers 501 to multipart uploads, or denies them, gets its chunks as plain objects in the draft, which the client then reads and writes with conditions.

## What the documents say

- S3: a completion may fail under status 200, and a listing with status 200 may be invalid XML. `If-Match` and `If-None-Match` hold for `PutObject` and `CompleteMultipartUpload`, and `If-Match` for `DeleteObject`.
- Google: "Preconditions are not supported" in multipart uploads. So a file goes there in one request, and a store's uploads rely on the fence alone.
- From memory, and not checked: S3 may prefer the upload that began last over the one that was completed last. So notes are uploaded before the documents that replace them, and the chunks are held against a listing before the store opens.

Neither cloud was tried.

## Checks and costs

On a mock, a first export was held at every third of its 239 or 262 requests while a second ran, with and without conditions. In all 166 runs the second's store stayed as it was, or the first had been held before it sent anything, and then replaced it whole, as its `--overwrite` asked.
On SeaweedFS 4.18, 47 exports were stopped at a random moment while another ran, and were then woken or killed. The store was right each time.
Two of them were refused as "changed since", because they had read the store while the other swapped it. A refusal now counts only if a second listing is the same.

| 6,000 trajectories of 201 records, to SeaweedFS, at a load of about 100 on 32 cores | 0.16.0 | Now |
|---|---|---|
| A new store, five runs | 0.25 to 0.78 s | 0.42 to 1.09 s |
| With `--overwrite`, six runs | 0.44 to 0.69 s | 0.49 to 1.30 s |

A chunk takes three requests instead of one, and the last is the client's even with `--parallel`, 32 at once. A name that is no longer needed takes six instead of one. No large store was timed.

## What remains

- A failure during the swap leaves a store that does not open. The next export clears it.
- A bucket rule that aborts old uploads must outlast the export, or the swap fails.
- A writer that is killed before its first receipt leaves up to 128 uploads without bytes. Eight kills left twelve uploads.
- [A late deletion on a server that ignores conditions](bugs/bug-no-condition-late-writes-to-a-lax-server.md).
