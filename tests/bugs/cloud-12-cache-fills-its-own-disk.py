"""DATA/cache is a disk of its own, as a node's scratch SSD would be. The cache then fills that disk until it refuses a write of 4 MiB.

Promise: P332 (the cache leaves an eighth of the disk free, or 1 GiB if that is less).
Cause: src/platform/real/objects/cached_ranges.cpp, keep() and shrink() measure `folder_.parent_path()`, and src/node/serve.cpp, make_objects()
takes the margin from the data folder's disk."""

from cloud_lib import *

flat(u=np.random.default_rng(1).random((41, 256, 256)), hours=range(41), points=256).to_netcdf(
    WIND / "w.nc", format="NETCDF3_64BIT"
)
server = Server()
seeds = [(x, y, 0) for x in np.linspace(2e4, 8e5, 12) for y in np.linspace(2e4, 8e5, 40)]
nodes = FOLDER / "cluster/nodes"
cluster_up()
run("down", "--dir", "cluster")
whole, split = sorted(node for node in nodes.iterdir() if node.is_dir())
shutil.copytree(whole, FOLDER / "kept")
for disk in (disks := [whole, split / "data/cache"]):  # the first node is the control, with all its data on such a disk
    disk.mkdir(mode=0o700, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "scratch", disk], check=True)
    atexit.register(subprocess.run, ["umount", "-l", disk])
shutil.copytree(FOLDER / "kept", whole, dirs_exist_ok=True)
cluster_up("--cache-disk", "1GiB")
least = np.ones(2)
for number in range(18):
    (WIND / f"{number}.nc").symlink_to("w.nc")
    need(
        on_cluster(write_job(f"{server.url}/wind/{number}.nc", hours=40 if number < 4 else 8, seeds=seeds)).records,
        "a job was not done",
    )
    time.sleep(2)
    free = [shutil.disk_usage(disk).free / shutil.disk_usage(disk).total for disk in disks]
    print(f"2 s after job {number}: {free[0]:.1%} of the control's disk is free, and {free[1]:.1%} of the cache's own")
    least = np.minimum(least, free)
need(least[0] >= 0.115, f"the control left only {least[0]:.1%} free")
need(least[1] < 0.3, "the cache did not fill")
verdict(
    *(1, f"at rest, the cache left {least[1]:.1%} of its own disk free, not 12.5%")
    if least[1] < 0.115
    else (0, f"the cache left {least[1]:.1%} free")
)
