"""A server ignores ranges. A Zarr store's first shard has less than 64 MiB, and a later one more. `submit` knows every size, and accepts the job.
It then stays `paused` for ever, since no node will read that shard.

Promises: P329 (from such a server, larger files are refused), P12, P153.
Cause: src/platform/real/objects/web_store.cpp, vet() gives this lasting refusal as `unavailable`, and only once the object is read.
Pin::make() does not ask."""

from cloud_lib import *

flat().to_zarr(WIND / "w.zarr", zarr_format=3, encoding={n: {"chunks": (1, 4, 4), "shards": (1, 8, 8)} for n in "uv"})
server = Server()
truth = control(job := write_job(f"{server.url}/wind/w.zarr"))
shard, index_bytes = WIND / "w.zarr/u/c/2/0/0", 4 * 16 + 4
whole = shard.read_bytes()
server.rule = lambda request: setattr(request, "range", ())
cluster_up()


def with_unused_bytes(mebibytes):  # which a shard may have
    shard.write_bytes(whole[:-index_bytes] + bytes(mebibytes << 20) + whole[-index_bytes:])
    return on_cluster(job, 45)


need(with_unused_bytes(63).records == truth.records, "the control, with 63 MiB, is not right")
found = with_unused_bytes(65)
verdict(
    *(1, f"the job was accepted, and after 45 s it has {found}")
    if found.problem.startswith(("paused", "running")) or found.contradicts(truth)
    else (0, f"the job has {found}")
)
