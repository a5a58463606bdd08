"""`export` writes to buckets what it writes to folders, and an interrupted one never looks complete."""

import base64
import contextlib
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs

import pytest
import stores
import test_flux_maps
import tidewright as tw
import writable_bucket
from harness import BINARY, Cluster, until, write_job
from writable_bucket import Gate, Lab, refuse

# Three bands, and a NetCDF file of three parts.
LARGE = {"particles": {"count": 6000}, "time": {"record_every": 0.01}}


@pytest.fixture
def lab() -> Iterator[Lab]:
    with writable_bucket.serving() as bucket:
        yield bucket


@pytest.fixture(scope="module")
def job(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> str:
    return str(cluster.trace(write_job(tmp_path_factory.mktemp("job"), **LARGE)))


def contents(path: Path) -> dict[str, bytes]:
    return {str(file.relative_to(path)): file.read_bytes() for file in [path, *path.rglob("*")] if file.is_file()}


@contextlib.contextmanager
def running(cluster: Cluster, *arguments: object, env: dict[str, str]) -> Iterator["subprocess.Popen[str]"]:
    command = [str(word) for word in (BINARY, *arguments, "--cluster", cluster.file)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, env=os.environ | env, stdout=pipe, stderr=pipe, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def test_a_real_server_gets_what_a_folder_gets(tmp_path: Path, start_cluster: Any, monkeypatch: Any) -> None:
    with stores.seaweedfs(tmp_path / "s3") as bucket:
        cluster = start_cluster(3, env=bucket.env)
        job = cluster.trace(write_job(tmp_path, **LARGE), "--set", "grid=[{name='a',x=[0,2,8],y=[0,1,4],every=1.0}]")
        for name, *options in (["a b.nc"], ["a.zarr"], ["b.zarr", "--parallel"], ["grid.zarr", "--grid", "a"]):
            cluster("export", job, "-o", tmp_path / name, *options)
            cluster("export", job, "-o", f"s3://wind/out/{name}", *options, env=bucket.env)
            got = bucket.get(f"out/{name}", tmp_path)
            assert tw.open_dataset(got).equals(tw.open_dataset(tmp_path / name))
            assert contents(got).keys() == contents(tmp_path / name).keys()
            assert (
                "--overwrite" in cluster("export", job, "-o", f"s3://wind/out/{name}", expect=2, env=bucket.env).stderr
            )

        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        done = tw.Cluster(cluster.file).job(job)
        assert done.export("s3://wind/out/a.zarr/", ids=range(7), overwrite=True) == "s3://wind/out/a.zarr/"
        assert contents(bucket.get("out/a.zarr", tmp_path / "again")).keys() < contents(tmp_path / "a.zarr").keys()
        assert tw.open_dataset(tmp_path / "again/out/a.zarr").sizes["trajectory"] == 7
        done.export("s3://wind/out/a.parquet", ids=range(7))
        assert bucket.get("out/a.parquet", tmp_path).read_bytes().endswith(b"PAR1")

        wrong = bucket.env | {"AWS_SECRET_ACCESS_KEY": "not-the-secret"}
        said = cluster("export", job, "-o", "s3://wind/c.nc", "--ids=0:1", "--overwrite", env=wrong, expect=1).stderr
        assert "cannot be written: access is denied" in said and "not-the-secret" not in said


@pytest.mark.parametrize("out", ["s3://lab/a.nc", "gs://lab/a.zarr"])
def test_errors_that_pass_are_outlasted(cluster: Cluster, job: str, lab: Lab, tmp_path: Path, out: str) -> None:
    def garble(request: Any) -> None:
        request.body += b"!"

    def hang_up(request: Any) -> bool:
        request.close_connection = True
        return True

    faults = [
        lambda request: refuse(request, 503, "SlowDown"),
        lambda request: request.command != "DELETE" and refuse(request, 200, "InternalError"),
        lambda request: refuse(request, 500, "InternalError"),
        garble,
        hang_up,
    ]
    left: dict[str, list[Any]] = {}

    def misbehave(request: Any) -> object:
        to_come = left.setdefault(request.command + request.path, list(faults))
        return request.command in ("PUT", "POST") and to_come and to_come.pop()(request)

    lab.intercept = misbehave
    cluster("export", job, "-o", out, env=lab.env)
    cluster("export", job, "-o", truth := tmp_path / f"truth{Path(out).suffix}")
    assert tw.open_dataset(lab.save(Path(out).name, tmp_path)).equals(tw.open_dataset(truth))


def test_a_file_that_fails_leaves_the_earlier_one_and_no_parts(
    cluster: Cluster, job: str, lab: Lab, tmp_path: Path
) -> None:
    lab.objects["a.nc"] = b"earlier"
    lab.intercept = lambda request: request.query.get("partNumber") == "2" and refuse(request, 403, "QuotaExceeded")
    said = cluster(
        "export", job, "-o", "s3://lab/a.nc", "--overwrite", env=lab.env | {"TMPDIR": str(tmp_path)}, expect=1
    )
    assert "QuotaExceeded" in said.stderr
    assert (lab.objects, lab.uploads, list(tmp_path.iterdir())) == ({"a.nc": b"earlier"}, {}, [])


def test_a_store_opens_only_while_it_is_whole(cluster: Cluster, job: str, lab: Lab) -> None:
    """It is looked at before every request, which is all that a kill could leave."""

    def store() -> dict[str, bytes]:
        return {key: data for key, data in dict(lab.objects).items() if key.startswith("a.zarr/")}

    states = []
    lab.intercept = lambda _: states.append(store())
    cluster("export", job, "-o", "s3://lab/a.zarr", env=lab.env)
    earlier, first_states = store(), len(states)
    cluster("export", job, "-o", "s3://lab/a.zarr", "--ids=1:3000", "--overwrite", env=lab.env)
    later, openers = store(), {"a.zarr/.zgroup", "a.zarr/.zmetadata"}
    assert (lab.objects, lab.uploads) == (later, {})
    for number, state in enumerate(states):
        # Only an earlier store's documents are ever replaced by a note, which is no JSON.
        documents = {key for key, data in state.items() if number < first_states or data.startswith(b"{")}
        wholes = [
            whole for whole in (earlier, later) if all(state.get(key) == whole[key] for key in whole.keys() - openers)
        ]
        assert wholes or not openers & documents
        if "a.zarr/x/.zarray" in documents:
            keys = [key for key in earlier if key.startswith("a.zarr/x/") and not key.endswith(".zattrs")]
            assert any(all(state.get(key) == whole.get(key) for key in keys) for whole in (earlier, later))
    lab.intercept = lambda _: False
    for half in (states[:first_states], states[first_states:]):
        lab.objects = next(
            state for state in half if "a.zarr/x/0.0" in state and b"{" not in state.get("a.zarr/.zgroup", b"")
        )
        cluster("export", job, "-o", "s3://lab/a.zarr", env=lab.env)
        assert lab.objects.keys() == earlier.keys() and lab.objects["a.zarr/x/0.0"] == earlier["a.zarr/x/0.0"]


@pytest.mark.parametrize("heeds_conditions", [True, False])
def test_a_late_writer_changes_no_later_export(
    start_cluster: Any, lab: Lab, tmp_path: Path, heeds_conditions: bool
) -> None:
    lab.heeds_conditions = heeds_conditions
    cluster = start_cluster(3, env=lab.env)
    job = cluster.trace(write_job(tmp_path, **LARGE))
    sent = []
    lab.intercept = gate = Gate(
        lambda request: request.command == "PUT" and request.key.endswith("x/0.0") and not sent.append(request.query),
        only_first=True,
    )
    cluster("export", job, "-o", "s3://lab/a.zarr", "--parallel", env=lab.env)  # another node takes over
    cluster("export", job, "-o", tmp_path / "first.zarr")
    assert tw.open_dataset(lab.save("a.zarr", tmp_path)).equals(tw.open_dataset(tmp_path / "first.zarr"))

    cluster("export", job, "-o", "s3://lab/a.zarr", "--ids=5:6000", "--overwrite", env=lab.env)
    later, asked = dict(lab.objects), []
    lab.intercept = lambda request: asked.append((request.command, request.key, request.query.get("uploadId")))
    gate.open()

    def has_given_up() -> bool:
        """Its last steps are to abort the late chunk's upload, and to remove the two receipts of that batch."""
        abort = ("DELETE", "a.zarr/x/0.0", sent[0]["uploadId"])
        after = asked[asked.index(abort) :] if abort in asked else []
        return {Path(key).suffix for command, key, _ in after if command == "DELETE"} >= {".begun", ".sent"}

    until(has_given_up, "the late writer gives up")
    assert (lab.objects, lab.uploads) == (later, {})


def test_of_two_exports_at_once_the_first_gives_way(cluster: Cluster, job: str, lab: Lab) -> None:
    lab.intercept = gate = Gate(
        lambda request: request.command == "PUT" and request.key.endswith("x/0.0"), only_first=True
    )
    with running(cluster, "export", job, "-o", "s3://lab/a.zarr", "--ids=0:9", env=lab.env) as first:
        gate.await_request()
        until(lambda: sum(map(len, list(lab.uploads.values()))) == 6, "the first has sent its other chunks")
        cluster("export", job, "-o", "s3://lab/a.zarr", "--ids=9:18", env=lab.env)
        second = dict(lab.objects)
        gate.open()
        assert first.wait() == 1 and "another export" in first.communicate()[1]
    assert (lab.objects, lab.uploads) == (second, {})


@pytest.mark.parametrize(
    ("out", "status", "words"),
    [
        ("s3://lab/mine.zarr", 2, "not an earlier export"),
        ("s3://lab/a/../b.nc", 2, "leave out"),
        ("s3://lab.nc", 2, "only a bucket"),
        ("s3://lab/a.txt", 2, "format is not known"),
        ("gs://no where/a.nc", 2, "bucket's name"),
        ("s3://other/a.nc", 1, "no such bucket"),
    ],
)
def test_a_bad_destination(cluster: Cluster, job: str, lab: Lab, out: str, status: int, words: str) -> None:
    lab.objects["mine.zarr/notes.txt"] = b"mine"
    assert words in cluster("export", job, "-o", out, "--ids=0:1", "--overwrite", env=lab.env, expect=status).stderr
    assert lab.objects == {"mine.zarr/notes.txt": b"mine"}


def test_a_service_account_asks_to_write(cluster: Cluster, job: str, lab: Lab, tmp_path: Path) -> None:
    def google(request: Any) -> bool:
        if request.path != "/token":
            return request.headers["Authorization"] != "Bearer to-write" and refuse(request, 403, "AccessDenied")
        claims = base64.urlsafe_b64decode(parse_qs(request.body.decode())["assertion"][0].split(".")[1] + "==")
        token = "to-write" if json.loads(claims)["scope"].endswith("read_write") else "to-read"
        return bool(request.reply(200, json.dumps({"access_token": token}).encode()))

    key = subprocess.run(["openssl", "genrsa"], check=True, capture_output=True, text=True).stdout
    account = {"type": "service_account", "private_key": key, "token_uri": f"{lab.env['AWS_ENDPOINT_URL']}/token"}
    (file := tmp_path / "account.json").write_text(json.dumps(account))
    file.chmod(0o600)
    lab.intercept = google
    cluster(
        "export", job, "-o", "gs://lab/a.nc", "--ids=0:9", env=lab.env | {"GOOGLE_APPLICATION_CREDENTIALS": str(file)}
    )
    assert lab.written == ["a.nc"]


def test_no_input_in_a_bucket_is_replaced(tmp_path: Path, start_cluster: Any, monkeypatch: Any) -> None:
    """Not a flux map, nor a wind file that the short run had no need to open."""
    (inputs := tmp_path / "inputs").mkdir()
    test_flux_maps.even("kg m-2 s-1").to_netcdf(inputs / "flux.nc")
    snapshot = test_flux_maps.air().isel(time=[0])
    for hour in range(64):
        later = snapshot.assign_coords(time=snapshot.time + hour * test_flux_maps.HOUR)
        later.to_netcdf(inputs / f"air{hour}.nc", format="NETCDF3_64BIT")
    job = {
        "field": {"files": ["s3://wind/in/air*.nc"], "surface_pressure": "sp"},
        "time": {"runtime": "1h", "step": "1h"},
        "release": [{"flux": {"files": ["s3://wind/in/flux.nc"], "variable": "co2"}, "height": 50, "count": 10}],
        "physics": {"name": "atmosphere", "parameters": test_flux_maps.STILL},
    }
    with stores.seaweedfs(tmp_path / "s3") as bucket:
        bucket.put(inputs, "in")
        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        cluster = start_cluster(2)
        done = tw.Cluster(cluster.file).submit(job).wait(progress=False)
        said = [
            cluster("export", done.id, "-o", f"s3://wind/in/{name}", "--overwrite", expect=None).stderr
            for name in ("air1.nc", "air40.nc", "flux.nc", "air99.nc")
        ]
        assert ["own input" in each for each in said] == [True, True, True, False]
        assert contents(inputs).items() < contents(bucket.get("in", tmp_path)).items()
