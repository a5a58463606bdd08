"""A mistake gets one clear message and exit code 2, and harms nothing."""

import subprocess

import pytest
from harness import BINARY, Reference, tidewright, write_drifters, write_job

MISTAKES = {
    "time.stpe=0.1": "stpe",
    "time.step=0": "time.step",
    "time.step=nan": "time.step",
    "time.step=0.3": "step",
    "time.end=0.0": "time.end",
    "time.record_every=0.015": "time.record_every",
    "particles.count=0": "particles.count",
    "particles.count=-5": "particles.count",
    'particles.count="many"': "particles.count",
    "particles.region=[[0, 1], [0, 7], [0, 1]]": "particles.region",
    "particles.region=[[0, 1], [0, nan], [0, 1]]": "particles.region",
    'particles.file="absent.csv"': "absent.csv",
    'field.source="hurricane"': "field.source",
    "field.cells=[64, 0, 64]": "field.cells",
    "field.members=0": "field.members",
    'physics.name="rk5"': "physics.name",
    'physics.source="absent.cpp"': "absent.cpp",
}


def complaint(done):
    assert done.stdout == ""
    (line,) = done.stderr.splitlines()
    return line


@pytest.mark.parametrize(("setting", "named"), MISTAKES.items())
def test_a_mistake_in_the_job_file(cluster, tmp_path, setting, named):
    file = write_job(tmp_path, "jet")
    before = len(cluster.status()["jobs"])
    message = complaint(cluster("submit", file, "--set", setting, expect=2))
    assert named in message and (file.name in message or named.startswith("absent"))
    assert complaint(tidewright("reference", file, "--set", setting, expect=2)) == message
    assert len(cluster.status()["jobs"]) == before


@pytest.mark.parametrize("content", [b"", b"[time\n", b"\xff\xfe\x00binary", None])
def test_a_file_that_is_no_job(cluster, tmp_path, content):
    if content is not None:
        (tmp_path / "job.toml").write_bytes(content)
    assert "job.toml" in complaint(cluster("submit", tmp_path / "job.toml", expect=2))


def test_physics_that_does_not_compile(cluster, tmp_path):
    file = write_job(tmp_path, code="#include <tidewright/physics.hpp>\nint wrong = undeclared;\n")
    message = cluster("submit", file, expect=2).stderr
    assert "gyre.cpp:2" in message and "undeclared" in message and len(message.splitlines()) < 15


@pytest.mark.parametrize("command", ["status", "wait", "read", "verify", "cancel", "delete"])
@pytest.mark.parametrize("job_id", ["0123456789abcdef", "nonsense"])
def test_an_unknown_job(cluster, command, job_id):
    assert job_id in complaint(cluster(command, job_id, expect=2))


def test_mistakes_in_reading_harm_nothing(cluster, tmp_path):
    file = write_job(tmp_path)
    job_id = cluster.trace(file)
    for ids in ("1000", "9:3", "0:1001", "-1:4", "a:b"):
        assert "--ids" in complaint(cluster("read", job_id, f"--ids={ids}", expect=2))
        assert "--ids" in complaint(cluster("export", job_id, f"--ids={ids}", "-o", tmp_path / "a.nc", expect=2))
    for out in ("out.csv", "absent/out.nc"):
        assert out in complaint(cluster("export", job_id, "-o", tmp_path / out, expect=2))
        assert out in complaint(tidewright("run", file, "-o", tmp_path / out, expect=2))
    assert cluster.read(job_id) == Reference(file).csv


def test_no_cluster(tmp_path, monkeypatch):
    monkeypatch.delenv("TIDEWRIGHT_CLUSTER", raising=False)
    assert "TIDEWRIGHT_CLUSTER" in complaint(tidewright("status", expect=2))
    assert "absent.toml" in complaint(tidewright("status", "--cluster", tmp_path / "absent.toml", expect=2))
    assert "--nodes" in tidewright("up", "--dir", tmp_path / "one", "--nodes", 1, expect=2).stderr


def test_a_folder_or_a_size_that_cannot_be(tmp_path):
    assert "--dir: it is empty" in tidewright("up", "--dir", "", "--nodes", 2, expect=2).stderr
    assert "too long" in complaint(tidewright("init", "--cluster", "x" * 300, "--etcd", "a:1", expect=2))
    refused = tidewright("up", "--dir", tmp_path, "--nodes", 2, "--field-memory=-5", expect=2)
    assert "--field-memory" in refused.stderr


def test_a_cluster_that_cannot_be_reached(start_cluster, tmp_path):
    cluster = start_cluster(2)
    cluster.down()
    assert str(cluster.file) in complaint(cluster("submit", write_job(tmp_path), expect=1))


@pytest.mark.parametrize("name", ["seeds.csv", "drifters.toml", "drifters.cpp"])
def test_a_read_that_fails_is_not_the_end_of_a_file(tmp_path, name):
    (tmp_path / "seeds.csv").write_text("x,y,z\n0.5,0.5,0.5\n")
    job = write_drifters(tmp_path, particles={"file": "seeds.csv", "count": None, "region": None})
    Reference(job)
    fault = ["strace", "-o", "/dev/null", "-P", tmp_path / name, "-e", "inject=read:error=EIO:when=2+"]
    done = subprocess.run([*fault, BINARY, "reference", job], capture_output=True, text=True, check=False)
    assert done.returncode == 2 and "cannot read" in done.stderr and name in done.stderr


def test_output_that_cannot_be_written_is_a_failure(cluster, tmp_path):
    with open("/dev/full", "w") as full:
        for line in (["submit", write_job(tmp_path)], ["status"], ["status", "--json"], ["status", "--prometheus"]):
            assert subprocess.run([BINARY, *line, "--cluster", cluster.file], stdout=full, check=False).returncode == 1


@pytest.mark.parametrize("closing", ["2>&-", "<&- >&- 2>&-"])
def test_a_run_needs_no_standard_descriptors(tmp_path, closing):
    line = [BINARY, "run", write_job(tmp_path), "--nodes", "2", "--threads", "1", "-o", tmp_path / "out.nc"]
    assert subprocess.run(["sh", "-c", f'exec "$@" {closing}', "sh", *line], check=False).returncode == 0
    assert (tmp_path / "out.nc").exists()


@pytest.mark.parametrize("closing", [">&-", "<&- >&- 2>&-"])
def test_a_closed_standard_output_is_a_failure(cluster, tmp_path, closing):
    line = [BINARY, "read", cluster.trace(write_job(tmp_path)), "--cluster", cluster.file]
    assert subprocess.run(["sh", "-c", f'exec "$@" {closing}', "sh", *line], check=False).returncode == 1
