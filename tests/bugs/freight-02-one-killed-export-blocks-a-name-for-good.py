#!/usr/bin/env python3
"""A key may list, read, write and delete, which is all that docs/exports.md asks for. An export with it is interrupted by Ctrl-C.
Every later export to that name then uploads all its bytes, and fails, since it may not abort the first one's uploads.

Promises: P450, P451 ("the next export clears what an interrupted one left").
Cause: BucketDraft::take_turn (src/export/bucket_draft.cpp) needs s3:AbortMultipartUpload, which nothing asks for or checks."""

import signal

from freight_lib import *


def story(folder):
    cluster_up(folder)
    bucket = Bucket()
    job = done(GRID)

    def after_ctrl_c(name):
        line = ["export", job, "--grid", "a", "-o", f"s3://lab/{name}"]
        first = begin(*line)
        need(until(lambda: len(bucket.keys(name)) > 2, 30, 0.005), "nothing was written")
        first.send_signal(signal.SIGINT)
        need(first.wait(30) != 0, "the signal came too late")
        return [tw(*line, "--overwrite") for _ in range(2)][-1]

    control = after_ctrl_c("a.zarr")
    need(control.returncode == 0, f"the control: with all rights, {brief(control)}")
    # SeaweedFS counts aborting as writing, unless it is told otherwise. In S3's policies it is an action of its own.
    rule = {"Effect": "Deny", "Principal": "*", "Action": "s3:AbortMultipartUpload", "Resource": "arn:aws:s3:::lab/*"}
    policy = json.dumps({"Version": "2012-10-17", "Statement": [rule]})
    need(bucket.ask("PUT", "?policy", policy.encode()) is not None, f"no policy: {bucket.error}")
    must("export", job, "--grid", "a", "-o", "s3://lab/c.zarr")
    last = after_ctrl_c("b.zarr")
    return last.returncode and brief(last)


run(story)
