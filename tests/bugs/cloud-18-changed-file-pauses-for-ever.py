"""After `submit`, a file is replaced for good by one of another size and ETag. The job should fail, and say so. It stays `paused` for ever instead,
so that `wait` and `run` never end, if the server keeps its files under other names and redirects to them, or if it ignores ranges and the file is now empty.

Promises: P97 (a changed object fails the job), P153; reading.md, "A file has changed: fails" and "It fails if the file stays short for 30 seconds".
Cause: src/platform/real/objects/web_store.cpp, WebStore::read() takes any other size behind such a redirect for an excuse, with no limit in time.
And it vets an answer only when a byte of its body comes."""

from cloud_lib import *

ways, changed = ("control", "redirected", "emptied"), set()
for way in ways:
    for hour in range(3):
        flat(hours=[hour]).to_netcdf(WIND / f"{way}{hour}.nc")
flat(hours=[2, 3], points=32).to_netcdf(FOLDER / "other.nc")
server = Server()


def rule(request):
    if request.name.startswith("/blobs/"):
        request.file = WIND / bytes.fromhex(request.file.name).decode()
    elif "redirected" in request.name:
        return 302, b"", {"Location": "/blobs/" + request.file.name.encode().hex()}
    if request.file.name.endswith("2.nc") and is_a_nodes(request) and request.file not in changed:
        changed.add(request.file)
        request.file.write_bytes(b"" if "emptied" in request.name else (FOLDER / "other.nc").read_bytes())
    if "emptied" in request.name:
        request.range = ()


cluster_up()
server.rule = rule
jobs = {way: submit(write_job(f"{server.url}/wind/{way}{{0,1,2}}.nc"), **as_client()) for way in ways}
need(await_state(jobs["control"], 40, "failed")["state"] == "failed", "the control, on a plain server, does not fail")
deadline, stuck = time.monotonic() + 100, []
for way in ways[1:]:
    status = await_state(jobs[way], deadline - time.monotonic(), "failed", "done")
    print(f"{way}: {status['state']}: {status.get('reason')}")
    stuck += [way] * (status["state"] != "failed")
verdict(
    *(1, f"100 s after its file changed for good, the job has not failed: {', '.join(stuck)}")
    if stuck
    else (0, "each job failed")
)
