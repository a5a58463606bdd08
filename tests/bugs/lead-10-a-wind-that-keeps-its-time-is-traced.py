"""Row known-11. A wind file is replaced after `submit` by another of the same size and time, and the job is done on the new wind.

Uncompressed forecasts all have one size, and archives or images that fix their files' times give them one time. The job waits in the queue
meanwhile. In the control the new file has its own time, and the job fails. A job that fails, pauses or has the first wind's records passes.

Promises: P97 (no byte is used unless it is from the object that `submit` pinned), P2.
Cause: FileStore::check (src/platform/real/objects/file_store.cpp) compares size and mtime only. object_of() notes the inode and ctime,
which both differ here, but nothing then asks whether the bytes do: `submit` keeps no checksum of them.
That is fixed. What is left is a wind of over 256 MiB, with an edit that misses the sample. Here zeros make the file that large.
"""

import sys

sys.dont_write_bytecode = True
from lead_lib import *
import netCDF4


def trial(folder, fault):
    for name, padding in (("small", 0), ("large", 257 * MIB)):
        (folder / name).mkdir()
        if wrong := replace(folder / name, fault, padding):
            return f"{name}: {wrong}"


def replace(folder, fault, padding):
    cluster = Up(folder).up(2)
    queue = fill_queue(cluster)
    path, wind, other = file_job(folder, "count = 200"), folder / "wind.nc", folder / "next.nc"
    shutil.copy(wind, other)
    with netCDF4.Dataset(other, "a") as data:
        data["u"][:] = -data["u"][:]
    for file in wind, other:
        os.truncate(file, file.stat().st_size + padding)
    for file in (wind, other) if fault else (wind,):
        os.utime(file, (1577836800, 1577836800))
    need(wind.stat().st_size == other.stat().st_size, "the sizes differ")
    right = reference(path)
    job = cluster.submit(path)
    other.rename(wind)
    cancel_all(cluster, queue)
    waited = cluster.call("wait", job, "--timeout", 40)
    say("wait:", brief(waited))
    if waited.returncode == 0 and must_do(cluster.call("read", job)).stdout != right:
        return "the job is done, with records from a file that `submit` never saw"
    cluster.down()


judge(trial)
