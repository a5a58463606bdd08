"""The file system under one `export --parallel` hangs. Another parallel export, to a sound folder, then waits for as long as that lasts,
though a plain export of the same job works. This needs root, and freezes only a small file system of its own.

Promises: P62 (it outlasts nodes that fail or hang).
Cause: src/export/scribe.cpp answers NotYet while its earlier write hangs, and src/export/dealer.cpp waits for that without limit.
"""

from cloud_lib import *

cluster_up()
write_home(
    "job.toml",
    '[field]\nsource = "double-gyre"\ncells = [16, 8]\ninterval = 1.0\n[time]\nstart = 0.0\nend = 1.0\nstep = 0.01\n'
    'record_every = 0.01\n[particles]\ncount = 100000\n[physics]\nname = "rk4"\n',
)
job = submit("job.toml")
need(await_state(job, 60, "done")["state"] == "done", "the job is not done")
(image := FOLDER / "image").touch()
os.truncate(image, 400 << 20)
(disk := FOLDER / "disk").mkdir()
for command in (["mkfs.ext4", "-q", image], ["mount", "-o", "loop", image, disk]):
    need(subprocess.run(command).returncode == 0, "no file system can be made here")


def small(name, *options):
    return run("export", job, "--ids", "0:100", "-o", name, *options, timeout=75).returncode


need(small("control.zarr", "--parallel") == 0, "the control failed")
first = subprocess.Popen(
    [PROGRAM, "export", job, "-o", disk / "first.zarr", "--parallel"], env=ENV, stderr=subprocess.DEVNULL
)
while first.poll() is None and not any(disk.glob("*/content/x/[0-9]*")):
    time.sleep(0.002)
try:
    subprocess.run(["fsfreeze", "-f", disk], check=True)
    time.sleep(3)
    need(first.poll() is None, "the first export ended too soon")
    first.kill()
    need(small("plain.zarr") == 0, "a plain export fails too")
    code = small("second.zarr", "--parallel")
finally:
    subprocess.run(["fsfreeze", "-u", disk])
verdict(
    *(1, "an export of 100 trajectories to a sound folder had not ended after 75 s")
    if code == 124
    else (0, f"it ended, with exit {code}")
)
