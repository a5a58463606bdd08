"""A redirect to a cache that answers 403 with a web page for all that it lacks. The wind has levels, and is refused.

An ordinary store must be read. As field-25, whose fix did not reach this server.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from cloud_lib import *

box().to_zarr(WIND / "w.zarr", zarr_format=2, consolidated=True)
front, cache = Server(), Server(host="127.0.0.2")
front.rule = lambda request: (302, b"", {"Location": cache.url + request.path})
job = write_job(front.url + "/wind/w.zarr", field='wind = ["u", "v", "w"]', seeds=((1e5, 1e5, 500),))
cache.rule = lambda request: None if request.file.is_file() else error(404, "NoSuchKey")
truth = control(job)
cache.rule = lambda request: (
    None if request.file.is_file() else (403, b"<html><body>Forbidden</body></html>", {"Content-Type": "text/html"})
)
got = reference(job)
verdict(int(got.records != truth.records), got)
