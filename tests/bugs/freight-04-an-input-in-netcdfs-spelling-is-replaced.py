#!/usr/bin/env python3
"""A job names a table in a bucket under `inputs`, as netCDF's library needs it spelt, with `#mode=bytes`, or by a pattern of web URLs.
`export --overwrite` to that object replaces it.

Promises: P452, P63.
Cause: input_at and may_lead_to (src/job/inputs.cpp) take a fragment or a wildcard for part of the object's name."""

from freight_lib import *


def story(folder):
    cluster_up(folder)
    bucket = Bucket()

    def is_replaced(url):
        bucket.each("PUT", {"table.nc": b"the table"})
        taken = tw("submit", gyre_job(".", count=5), "--set", f'inputs=["{url}"]')
        if taken.returncode == 2:
            return False
        must("wait", job := taken.stdout.strip())
        tw("export", job, "-o", "s3://lab/table.nc", "--overwrite")
        return bucket.ask("GET", "table.nc") != b"the table"

    web = f"{ENDPOINT}/lab"
    need(not any(map(is_replaced, ["s3://lab/table.nc", f"{web}/table.nc"])), "the control: plain URLs should be kept")
    urls = ["s3://lab/table.nc#mode=bytes", f"{web}/table.nc#mode=bytes", f"{web}/{{table,ready}}.nc"]
    return "; ".join(f"{url} is replaced" for url in urls if is_replaced(url))


run(story)
