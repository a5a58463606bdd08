"""Two `backup`s to one place overlap and both exit 0, but the list lacks one's job, so `restore` calls the back-up damaged.

The first `backup` is paused for a moment after it has listed the place, while it looks through the jobs that were there. Meanwhile a second
one copies another job. The first then warns that this job's folder "is gone", and takes it off the list. `restore` brings all the jobs, but
exits 1, and would no longer miss that folder if it were lost. In the control the first ends before the second begins. It needs strace.

Promises: P381 (`backup` removes nothing), P370 (`restore` gives back what `backup` took, and names only damage).

Cause: renew_manifest (src/backup/backup.cpp) holds the latest list against a listing of folders that was made before check_whole read
every other job's files, which takes long in a bucket. Nothing guards the list between its reading and its writing, either.
"""

import contextlib
import signal
import subprocess

from ops_lib import BINARY, Cluster, brief, family, gyre_job, need, run, say, send, until


def story(folder):
    cluster = Cluster(folder, etcd=(0,)).start(range(2)).settle()
    earlier, one, other = (cluster.finish(gyre_job(folder, count=count)) for count in (100, 200, 300))

    def attempt(place, overlaps):
        cluster.must("backup", place, earlier)
        entry, trace = next(place.glob(f"{earlier}-*/job")), folder / f"{place.name}.trace"
        pause = [
            "strace",
            "-f",
            "-o",
            trace,
            "-P",
            entry,
            "-e",
            "trace=openat",
            "-e",
            "inject=openat:signal=STOP:when=1",
        ]
        first = subprocess.Popen(
            [*pause, BINARY, "backup", place, one, "--cluster", cluster.file],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        need(until(lambda: trace.exists() and "stopped by SIGSTOP" in trace.read_text(), 30), "no pause")
        if overlaps:
            cluster.must("backup", place, other)
        send(family(first.pid), signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            say("the first said:", first.communicate(timeout=40)[1].strip())
        need(first.returncode is not None, "the first `backup` did not end")
        if not overlaps:
            cluster.must("backup", place, other)
        restored = cluster.call("restore", place)
        say("overlapping," if overlaps else "control,", "restore:", brief(restored))
        return first.returncode, restored

    code, restored = attempt(folder / "control", False)
    need(code == restored.returncode == 0, "the control failed")
    code, restored = attempt(folder / "saved", True)
    if code == 0 and restored.returncode != 0:
        return f"both back-ups exited 0, but `restore` gave {brief(restored)}"


run(story)
