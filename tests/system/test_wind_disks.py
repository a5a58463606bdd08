"""A clone of a wind's disk, or a copy behind FUSE, does not pass for the original; and sound files need no key."""

import os
import subprocess

import pytest
from harness import BINARY, Cluster, Reference
from plain_winds import flat, job_for
from test_pins import HUGE, assert_noticed, copy, edit, job_on, outcome, queued, write_wind

# What `rclone mount` shows: the type of FUSE, and the mtime as the ctime.
FUSE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
static int dated(int result, struct stat* status) {
  if (result == 0 && status->st_size > 1 << 30) status->st_ctim = status->st_mtim;
  return result;
}
int stat(const char* path, struct stat* status) { return dated(NEXT(stat)(path, status), status); }
int fstat(int file, struct stat* status) { return dated(NEXT(fstat)(file, status), status); }
int statfs(const char* path, struct statfs* status) {
  const int result = NEXT(statfs)(path, status);
  if (__builtin_strstr(path, "/shared")) status->f_type = 0x65735546;
  return result;
}
"""


@pytest.fixture
def machines(tmp_path):
    """Starts a cluster after a shell command, in a mount namespace of its own."""
    if os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        pytest.skip("it needs root, for its mounts")
    cluster = Cluster(tmp_path / "cluster")

    def start(command):
        if cluster.file.exists():
            cluster.down()
        script = f'{command} && exec "$0" up --dir cluster --nodes 2 --threads 1 --cache-disk 64MiB'
        subprocess.run(["unshare", "--mount", "sh", "-c", script, BINARY], cwd=tmp_path, check=True)
        return cluster

    yield start
    if cluster.file.exists():
        cluster.down()


def within(cluster, *command):
    """Runs a command with the mounts of the cluster's nodes."""
    pid = cluster.pids()[0]
    entered = ["nsenter", "--mount", f"--target={pid}", *map(str, command)]
    return subprocess.run(entered, check=True, capture_output=True, text=True).stdout.strip()


def test_a_copy_whose_ctime_is_its_mtime_is_checked(machines, tmp_path):
    file = write_wind(tmp_path / "shared", "netcdf", is_large=True, size=HUGE)
    edit(copy(tmp_path / "shared", tmp_path / "copy") / file.name)
    library = tmp_path / "fuse.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=FUSE, text=True, check=True)
    cluster = machines(f"mount --bind copy shared && export LD_PRELOAD={library}")
    job = job_on(tmp_path, "shared", "netcdf")
    assert_noticed(cluster, cluster("submit", job, env={"LD_PRELOAD": str(library)}).stdout.strip())


def test_a_clone_that_comes_after_submit_is_not_read(machines, tmp_path):
    if not os.path.exists("/dev/loop-control"):
        pytest.skip("it needs loop devices")
    write_wind(tmp_path / "files", "netcdf", is_large=True, size=HUGE)
    (shared := tmp_path / "shared").mkdir()
    cluster = machines(
        "truncate -s 16M disk && mkfs.ext4 -q -b 4096 -d files disk && cp disk clone && mount -o loop,ro disk shared"
    )
    job = job_on(tmp_path, "files", "netcdf")
    reference = Reference(job)
    with queued(cluster, job):
        job_id = within(cluster, BINARY, "submit", "--cluster", cluster.file, job_on(tmp_path, "shared", "netcdf"))
        within(cluster, "mount", "-o", "loop,ro", tmp_path / "clone", shared)
    status = outcome(cluster, job_id)
    assert status["state"] == "paused" and 'pin = "bytes"' in status["reason"]
    within(cluster, "umount", shared)
    assert cluster.wait(job_id)["digest"] == reference.digest


def test_a_disk_that_comes_back_as_another_device_is_read(machines, tmp_path):
    if not os.path.exists("/dev/loop-control"):
        pytest.skip("it needs loop devices")
    write_wind(tmp_path / "files", "netcdf", is_large=True, size=HUGE)
    (shared := tmp_path / "shared").mkdir()
    cluster = machines("truncate -s 16M disk && mkfs.ext4 -q -b 4096 -d files disk && mount -o loop,ro disk shared")
    job = job_on(tmp_path, "files", "netcdf")
    reference = Reference(job)
    with queued(cluster, job):
        job_id = within(cluster, BINARY, "submit", "--cluster", cluster.file, job_on(tmp_path, "shared", "netcdf"))
        # `mount -o loop` would take the device that the image already has.
        device = within(cluster, "losetup", "--find", "--show", "--read-only", tmp_path / "disk")
        try:
            within(cluster, "mount", "-o", "ro", device, shared)
        finally:
            within(cluster, "losetup", "--detach", device)  # once it is unmounted
    assert outcome(cluster, job_id)["digest"] == reference.digest


def test_links_to_several_disks_are_no_clones(machines, tmp_path):
    for name in "wind", "other":
        (tmp_path / name).mkdir()
    for name in "uv":
        flat()[[name]].to_netcdf(tmp_path / f"{name}.nc", format="NETCDF3_64BIT")
    reference = Reference(job_for(tmp_path, "?.nc"))
    os.truncate(tmp_path / "u.nc", HUGE)
    (tmp_path / "wind/u.nc").symlink_to("../u.nc")
    (tmp_path / "wind/v.nc").symlink_to("../other/v.nc")
    cluster = machines("mount -t tmpfs none other && cp v.nc other")
    job = job_for(tmp_path, "wind/?.nc")
    job_id = within(cluster, BINARY, "submit", "--cluster", cluster.file, job)
    assert outcome(cluster, job_id)["digest"] == reference.digest


@pytest.mark.parametrize(
    "at_submit",
    ["empty", pytest.param("shared", marks=pytest.mark.xfail(strict=True, reason="mirror-02: no checksums later"))],
)
def test_sound_copies_that_come_after_submit_serve(machines, tmp_path, at_submit):
    write_wind(tmp_path / "shared", "netcdf", is_large=True, size=HUGE)
    copy(tmp_path / "shared", tmp_path / "copy")
    (tmp_path / "empty").mkdir()
    cluster = machines(f"mount --bind {at_submit} shared")
    reference = Reference(job := job_on(tmp_path, "shared", "netcdf"))
    with queued(cluster, job) as job_id:
        within(cluster, "mount", "--bind", tmp_path / "copy", tmp_path / "shared")
    assert outcome(cluster, job_id)["digest"] == reference.digest


def test_a_wind_behind_an_overlay_is_not_read_whole(machines, tmp_path):
    """To read a tebibyte would outlast the test."""
    write_wind(tmp_path / "shared", "netcdf", is_large=True, size=1 << 40)
    (tmp_path / "empty").mkdir()
    cluster = machines("mount -t overlay -o lowerdir=shared:empty none shared")
    reference = Reference(job := job_on(tmp_path, "shared", "netcdf"))
    assert cluster.wait(cluster.submit(job))["digest"] == reference.digest
