"""What `submit` asks of an archive of many files, and that nothing which it remembers or skips changes an answer."""

import collections
import hashlib
import os
import select
import shutil
import threading
import time
from dataclasses import replace
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
import stores
from harness import BINARY, Reference, tidewright
from wind_files import edit, flat_winds, write, write_job

HOURS = 96
READS_FAR_AHEAD = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Physics {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    p.position[0] += dt * field.wind(p.position, p.time + 40 * 3600)[0];
  }
};
TIDEWRIGHT_PHYSICS(Physics)
"""


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    folder, winds = tmp_path_factory.mktemp("original"), flat_winds(hours=range(HOURS))
    (folder / "wind").mkdir()
    for hour in range(HOURS):
        write(folder / f"wind/w{hour}.nc", winds, records=[hour], format="NETCDF3_64BIT_OFFSET")
    write(folder / "whole.nc", winds)
    return folder, winds


class Archive:
    """Hourly files, which a server shows both as a folder and as a bucket. Its versions never change by themselves."""

    def __init__(self, folder, winds, server):
        self.folder, self.winds, self.server = folder, winds, server
        self.asked, self.etag_of = collections.Counter(), lambda name: hashlib.md5(name.encode()).hexdigest()
        self.uploaded, self.before = collections.defaultdict(lambda: "2020-01-01T00:00:00Z"), lambda _: False
        server.intercept = self.answer

    def answer(self, request):
        url = urlsplit(request.path)
        path = self.folder / url.path.lstrip("/")
        if path.is_dir():
            files = sorted(path.iterdir())
            entries = "".join(
                f"<Contents><Key>{each.name}</Key><Size>{each.stat().st_size}</Size><ETag>{self.etag_of(each.name)}</ETag>"
                f"<LastModified>{self.uploaded[each.name]}</LastModified></Contents>"
                for each in files
            )
            page = "<html>Index of" + "".join(f'<a href="{each.name}">' for each in files) + "</html>"
            listing = f"<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>"
            return request.reply(200, (listing if "list-type" in parse_qs(url.query) else page).encode())
        if not path.is_file():
            return request.reply(404)
        self.asked[path.name] += 1
        if self.before(request):
            return True
        size, etag = path.stat().st_size, f'"{self.etag_of(path.name)}"'
        if request.command == "HEAD":
            return request.reply(200, length=size, ETag=etag)
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        with path.open("rb") as file:
            file.seek(first)
            body = file.read(last + 1 - first)
        return request.reply(206, body, ETag=etag, Content_Range=f"bytes {first}-{first + len(body) - 1}/{size}")

    def enlarge(self):
        """Beyond the size up to which a wind is read whole."""
        for path in (self.folder / "wind").iterdir():
            os.truncate(path, 64 << 20)

    def job(self, store="", start_h=0, end_h=HOURS - 1, **keys):
        root = {"": f"{self.folder}/", "http": f"{self.server.url}/", "s3": "s3://"}[store]
        self.asked.clear()
        return write_job(self.folder, self.winds, start_h, end_h, **{"files": [f"{root}wind/*.nc"]} | keys)

    def describe(self, store="", expect=0, **keys):
        done = tidewright("describe", self.job(store, **keys), expect=expect)
        return done.stderr if expect else done.stdout

    def asked_of_later_files(self):
        """The first is read for its values too."""
        return {self.asked[f"w{hour}.nc"] for hour in range(3, HOURS)}

    def digest_of_whole(self, *hours, **keys):
        return Reference(self.job("", *hours, files=["whole.nc"], **keys)).digest

    def set_hour(self, name, hour):
        """It keeps the file's size and time."""
        before = (path := self.folder / "wind" / name).stat()
        with edit(path) as file:
            file["time"][0] = 3600 * hour
        os.truncate(path, before.st_size)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.fixture
def archive(original, tmp_path, monkeypatch):
    folder = shutil.copytree(original[0], tmp_path / "archive")
    with stores.unreliable(folder) as server:
        settings = {
            "AWS_ENDPOINT_URL": server.url,
            "AWS_NO_SIGN_REQUEST": "true",
            "XDG_CACHE_HOME": str(tmp_path / "cache"),
        }
        for name, value in (stores.NO_AWS | settings).items():
            monkeypatch.setenv(name, value)
        yield Archive(folder, original[1], server)


def notebooks(tmp_path):
    return list(tmp_path.glob("cache/tidewright/winds-*"))


@pytest.mark.parametrize("store", ["http", "s3"])
@pytest.mark.parametrize("names_wind", [True, False])
def test_each_file_is_asked_for_once_and_a_buckets_never_again(archive, store, names_wind):
    archive.enlarge()
    job = archive.job(store)
    if not names_wind:
        job.write_text(job.read_text().replace('wind = [\n    "u",\n    "v",\n    "w",\n]\n', ""))
        assert "wind =" not in job.read_text()
        for path in (archive.folder / "wind").iterdir():
            with edit(path) as file:
                for name, meaning in {"u": "x_wind", "v": "y_wind", "w": "upward_air_velocity"}.items():
                    file[name].standard_name = meaning
        archive.enlarge()
    first = tidewright("describe", job).stdout
    assert np.median(list(archive.asked.values())) == 1  # a late reply may be asked for again
    archive.asked.clear()
    assert tidewright("describe", job).stdout == first
    assert archive.asked_of_later_files() == {0} if store == "s3" else 0 not in archive.asked_of_later_files()


@pytest.mark.parametrize("store", ["", "http", "s3"])
def test_what_is_remembered_gives_the_same_bits(archive, tmp_path, store):
    archive.enlarge()
    digest = archive.digest_of_whole()
    assert [Reference(archive.job(store)).digest for _ in range(2)] == [digest] * 2
    (notebook,) = notebooks(tmp_path)
    assert b"w50" not in notebook.read_bytes() and b"wind/" not in notebook.read_bytes()


@pytest.mark.parametrize(
    ("store", "sign"),
    [
        ("", None),
        ("http", None),
        ("s3", "etag"),
        ("s3", "time"),
        ("s3", "no hash"),
        ("s3", "twins"),
        ("s3", "small"),
        ("s3", "pin"),
    ],
)
def test_a_change_that_keeps_the_size_and_time_is_noticed(archive, store, sign):
    keys = {"pin": "bytes"} if sign == "pin" else {}
    if sign == "pin":
        for path in (archive.folder / "wind").iterdir():
            os.truncate(path, 3 << 20)
    elif sign != "small":
        archive.enlarge()
    if sign in ("no hash", "twins"):
        archive.etag_of = {"no hash": lambda name: name.encode().hex(), "twins": lambda _: "abcdef12" * 4}[sign]
    archive.describe(store, **keys)
    archive.set_hour("w50.nc", 49)
    if sign == "etag":
        archive.etag_of = lambda name: hashlib.md5(name.replace("w50", "new").encode()).hexdigest()
    if sign == "time":
        archive.uploaded["w50.nc"] = "2021-01-01T00:00:00Z"
    assert "is also in" in archive.describe(store, expect=2, **keys)


def test_nothing_is_remembered_across_keys_programs_or_damage(archive, tmp_path):
    archive.enlarge()
    first = archive.describe("s3")
    (notebook,) = notebooks(tmp_path)
    assert "cannot be converted" in archive.describe("s3", expect=2, units={"u": "K"})

    def is_read_again():
        assert archive.describe("s3") == first
        return archive.asked_of_later_files() != {0}

    sound = notebook.read_bytes()
    assert not is_read_again()
    for damaged in (sound[:-1], sound[:900] + bytes([sound[900] ^ 1]) + sound[901:], b""):
        notebook.write_bytes(damaged)
        assert is_read_again() and not is_read_again()
    notebook.chmod(0o666)
    assert is_read_again()

    archive.asked.clear()
    other = shutil.copy(BINARY, tmp_path / "tidewright")
    assert os.spawnl(os.P_WAIT, other, other, "describe", archive.folder / "job.toml") == 0
    assert 0 not in archive.asked_of_later_files()


def test_the_oldest_notebooks_make_room(archive, tmp_path):
    archive.describe()
    for age in (1, 2, 3):
        (old := tmp_path / f"cache/tidewright/winds-{age}").touch()
        os.truncate(old, 100 << 20)
        os.utime(old, (1e9 - age, 1e9 - age))
    archive.describe(radius=6e6)
    assert len(notebooks(tmp_path)) == 4 and not old.exists()


def test_a_late_reply_is_asked_for_again_while_it_is_awaited(archive):
    archive.enlarge()
    held, was_open = [], threading.Event()

    def hold_the_first(request):
        if not request.path.endswith("/w1.nc"):
            return False
        held.append(request.connection)
        if len(held) == 1:
            return not request.connection.recv(1)  # until the client hangs up
        if held[-2].fileno() >= 0 and not select.select(held[-2:-1], [], [], 0)[0]:
            was_open.set()
        return False

    archive.before = hold_the_first
    assert "2 snapshots" in archive.describe("http", end_h=1, files=[f"{archive.server.url}/wind/w[01].nc"])
    assert was_open.is_set()


def test_a_server_that_takes_few_requests_at_once_is_given_few(archive):
    archive.enlarge()
    for member in range(1, 12):
        (archive.folder / f"wind{member}").symlink_to("wind")
    room = threading.Semaphore(40)

    def refuse_the_rest(request):
        if not room.acquire(blocking=False):
            return request.reply(503)
        time.sleep(0.1)
        return room.release()

    archive.before = refuse_the_rest
    files = [f"{archive.server.url}/wind{member or ''}/*.nc" for member in range(12)]
    assert "96 snapshots" in archive.describe("http", files=files)


@pytest.mark.parametrize("hours", [(40, 46), (46, 40), (0, 3), (92, 95)])
def test_a_short_run_has_the_bits_of_the_whole_archive(archive, hours):
    archive.enlarge()
    digest = archive.digest_of_whole(*hours)
    assert Reference(archive.job("http", *hours)).digest == digest


@pytest.mark.parametrize(
    "flaw", ["swapped", "swapped, with gaps allowed", "lost outside", "lost within", "finer outside"]
)
def test_names_that_mislead_change_nothing(archive, flaw):
    wind, keys = archive.folder / "wind", {"longest_interval": "9h"} if "gaps" in flaw else {}
    if flaw.startswith("swapped"):
        archive.set_hour("w43.nc", 70)
        shutil.copy(wind / "w70.nc", wind / "spare")
        write(wind / "w70.nc", archive.winds, records=[43], format="NETCDF3_64BIT_OFFSET")
        (wind / "spare").rename(wind / "w43.nc")
    elif flaw.startswith("lost"):
        (wind / ("w20.nc" if flaw == "lost outside" else "w43.nc")).unlink()
    else:
        finer = replace(archive.winds, axes=archive.winds.axes | {"time": archive.winds.axes["time"] + 1800})
        write(wind / "w20_5.nc", finer, records=[20], format="NETCDF3_64BIT_OFFSET")
    if flaw in ("lost within", "finer outside"):
        assert "has no snapshot between" in tidewright("reference", archive.job("", 40, 46), expect=2).stderr
    else:
        digest = archive.digest_of_whole(40, 46)
        assert Reference(archive.job("", 40, 46, **keys)).digest == digest


def test_a_second_file_for_a_time_is_refused_whatever_its_name(archive):
    archive.set_hour("w70.nc", 43)
    assert "w70.nc" in tidewright("reference", archive.job("", 40, 46), expect=2).stderr


def test_a_users_physics_may_read_at_any_time(archive):
    digest = archive.digest_of_whole(10, 12, physics=READS_FAR_AHEAD)
    assert Reference(archive.job("", 10, 12, physics=READS_FAR_AHEAD)).digest == digest


@pytest.mark.parametrize("hours", [(40, 46), (46, 40), (0, 3), (92, 95)])
def test_a_field_that_is_cut_to_the_run_has_the_same_bits(archive, hours):
    archive.enlarge()
    near = READS_FAR_AHEAD.replace("40 * 3600", "dt")
    digest = archive.digest_of_whole(*hours, physics=near)
    assert archive.digest_of_whole(*hours, physics=near, cut_to_run=True) == digest
    assert Reference(archive.job("http", *hours, physics=near, cut_to_run=True)).digest == digest


def test_a_read_beyond_the_cut_is_right_or_fails(archive):
    far = {"physics": READS_FAR_AHEAD, "cut_to_run": True}
    assert archive.digest_of_whole(10, 12, **far) == archive.digest_of_whole(10, 12, physics=READS_FAR_AHEAD)
    done = tidewright("reference", archive.job("", 10, 12, **far), expect=None)
    assert done.returncode and "remove [field] cut_to_run" in done.stderr


@pytest.mark.parametrize("lag_h", [-3, 3])
def test_a_cut_field_keeps_what_a_mean_of_other_times_needs(tmp_path, lag_h):
    winds = flat_winds(hours=range(20))
    means = replace(winds, values={"s": winds.values["u"]}, units=winds.units | {"s": "K"})
    for hour in range(20):  # with the winds, enough files for some to be left out
        for name in "uvw":
            write(tmp_path / f"{name}{hour}.nc", winds, variables=[name], records=[hour])
        with edit(write(tmp_path / f"means{hour}.nc", means, records=[hour])) as file:
            file.createDimension("two", 2)
            file["time"][:] += 3600 * lag_h + 1800
            file.createVariable("bounds", "f8", ("time", "two"))[:] = file["time"][:][:, None] + [-3600, 0]
            file["time"].bounds, file["s"].cell_methods = "bounds", "time: mean"
    physics = READS_FAR_AHEAD.replace("wind(p.position, p.time + 40 * 3600)[0]", 'scalar("s", p.position, p.time)')
    whole, cut = (
        Reference(write_job(tmp_path, winds, 8, 11, physics, scalars=["s"], cut_to_run=is_cut)).digest
        for is_cut in (False, True)
    )
    assert cut == whole


def test_a_file_that_is_left_out_is_still_an_input(archive):
    before = (archive.folder / "wind/w70.nc").read_bytes()
    tidewright("reference", archive.job("", 10, 12), "-o", archive.folder / "wind/w70.nc", "--overwrite", expect=2)
    assert (archive.folder / "wind/w70.nc").read_bytes() == before


def test_a_later_file_has_its_say_in_the_choice_of_wind(archive):
    for path in (archive.folder / "wind").iterdir():
        with edit(path) as file:
            file["u"].standard_name, file["v"].standard_name = "x_wind", "y_wind"
            file["w"].standard_name = "upward_air_velocity"
            if path.name != "w50.nc":
                file.renameVariable("w", "other")
                file["other"].standard_name, file["other"].units = "air_temperature", "K"
    (job := archive.job()).write_text('[field]\nfiles = ["wind/*.nc"]\n')
    assert 'variable "w"' in tidewright("describe", job, expect=2).stderr
