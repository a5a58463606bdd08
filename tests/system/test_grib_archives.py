"""`submit` reads only a few messages of each file of a large GRIB archive, and no index can change an answer."""

import json
import random
import shutil
from datetime import UTC, datetime

import numpy as np
import pytest
import stores
import tomli_w
from flat_air import STILL
from harness import Reference, tidewright
from plain_winds import grib_message, index_page

HOURS, LEVELS = 256, range(10, 1001, 10)
ISOBARIC, STEP_AT, RAMP = 100, 18, np.arange(11) - 400


@pytest.fixture(scope="module")
def messages():
    """By their name, their level and the hour's remainder."""
    return {
        (name, level, phase): grib_message(name, ISOBARIC, 100 * level, 0, (level + 90 * phase + RAMP) * scale)
        for name, scale in (("u", 1e-4), ("v", -2e-4))
        for level in LEVELS
        for phase in range(3)
    }


def dated(message, hour):
    start = 16
    while message[start + 4] != 4:
        start += int.from_bytes(message[start : start + 4])
    return message[: start + STEP_AT] + hour.to_bytes(4) + message[start + STEP_AT + 4 :]


class Archive:
    """With an index, files differ in size, and their first message seems long. ECMWF's differ in order too."""

    def __init__(self, folder, messages, index, hours=HOURS):
        self.folder, self.messages, self.index = folder, messages, index
        for hour in range(hours):
            self.write(hour)

    def path(self, hour):
        return self.folder / f"w{hour}.grib2"

    def index_path(self, hour):
        return self.folder / (f"w{hour}.index" if self.index == "ecmwf" else f"w{hour}.grib2.idx")

    def write(self, hour, change=lambda *field: field, is_told=True, seed=0):
        """`change` may put another field in a field's place, or None. The index tells of that, or hides it."""
        draw = random.Random(hour + 1000 * seed)
        fields = [(name, level, hour) for name in "uv" for level in LEVELS]
        if self.index == "ecmwf":
            draw.shuffle(fields)
        data, lines = b"", []
        for usual in fields:
            if not (field := change(*usual)):
                continue
            name, level, step = field if is_told else usual
            message = dated(self.messages[field[0], field[1], field[2] % 3], field[2])
            when = f"{step} hour fcst" if step else "anl"
            lines.append(
                json.dumps({"step": str(step), "levelist": str(level), "param": name, "_offset": len(data)})
                if self.index == "ecmwf"
                else f"{len(lines) + 1}:{len(data)}:d=2020010100:{name.upper()}GRD:{level} mb:{when}:"
            )
            data += message + bytes(draw.randrange(40) + 40_000 * (not data) if self.index else 0)
        self.path(hour).write_bytes(data)
        if self.index:
            self.index_path(hour).write_text("\n".join(lines) + "\n")

    def job(self, root="", **keys):
        job = {
            "field": {"source": "grib", "files": [f"{root}*.grib2"], "wind": ["u", "v"]} | keys,
            "time": {"start": datetime(2020, 1, 1, tzinfo=UTC), "runtime": "250h", "step": "10h"},
            "particles": {"count": 3, "region": [[4, 6], [4, 6], [495, 505]]},
            "tuning": {"brick": [10, 10, 2]},
            "physics": {"name": "euler"},
        }
        job["field"] = {key: value for key, value in job["field"].items() if value is not None}
        (self.folder / "job.toml").write_text(tomli_w.dumps(job))
        return self.folder / "job.toml"


@pytest.fixture(params=["wgrib2", "ecmwf", None])
def archive(request, tmp_path, messages, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return Archive(tmp_path, messages, request.param)


def test_stale_and_misleading_indexes_change_no_bit(archive):
    archive.write(100, lambda name, level, hour: (name, {500: 510, 510: 500}.get(level, level), hour), is_told=False)
    if archive.index:
        stale = archive.index_path(110).read_text()
        archive.write(110, seed=1)
        archive.index_path(110).write_text(stale)
        shutil.copy(archive.index_path(121), archive.index_path(120))
        archive.index_path(130).write_text(stale[: len(stale) // 2])
        archive.index_path(140).write_bytes(archive.path(140).read_bytes())
        archive.index_path(150).write_text("")
        archive.index_path(160).unlink()
    for one, other in ((archive.path(170), archive.path(171)), (archive.index_path(170), archive.index_path(171))):
        if one.exists():
            one.rename(archive.folder / "spare"), other.rename(one), (archive.folder / "spare").rename(other)
    digest = Reference(archive.job(scan_all=True)).digest
    assert [Reference(archive.job(wind=wind)).digest for wind in (["u", "v"], None)] == [digest] * 2
    if archive.index == "wgrib2":  # from a server, whoever scans a file takes hints from its index
        with stores.unreliable(archive.folder) as server:
            server.intercept = index_page
            assert Reference(archive.job(f"{server.url}/")).digest == digest


@pytest.mark.parametrize("fault", ["lost", "cut short", "last is late"])
def test_what_an_index_or_a_size_shows_is_refused_at_once(archive, fault):
    if fault == "cut short":
        archive.path(200).write_bytes(archive.path(200).read_bytes()[:-100])
    elif fault == "lost":
        archive.write(200, lambda name, level, hour: None if (name, level) == ("u", 500) else (name, level, hour))
    else:
        archive.write(200, lambda name, level, hour: (name, level, hour + ((name, level) == ("v", 1000))))
    said = [tidewright("describe", archive.job(scan_all=each), expect=2).stderr for each in (False, True)]
    assert said[0] == said[1] and "w200.grib2" in said[0]


@pytest.mark.parametrize("fault", ["all of u is late", "another level"])
def test_what_they_hide_fails_the_job(archive, fault):
    """Each variable is sound by itself, so only the job's roll of the file can tell."""
    for seed in range(99):  # until the message that `submit` reads is one of v
        archive.write(200, seed=seed)
        if archive.index != "ecmwf" or '"v"' in archive.index_path(200).read_text().splitlines()[-1]:
            break
    archive.messages["u", 505, 2] = grib_message("u", ISOBARIC, 50500, 0, RAMP * 1e-4)

    def change(name, level, hour):
        if name == "v":
            return name, level, hour
        return (name, level, hour + 3) if "late" in fault else (name, 505 if level == 500 else level, hour)

    archive.write(200, change, is_told=False, seed=seed)
    if "late" in fault and not archive.index:  # then it reads a message of each variable
        said = [tidewright("describe", archive.job(scan_all=each), expect=2).stderr for each in (False, True)]
        assert said[0] == said[1] and "w200.grib2" in said[0]
        return
    tidewright("describe", archive.job())
    for _ in range(2):  # the second time from notes
        done = tidewright("reference", archive.job(), expect=None)
        assert done.returncode and "w200.grib2" in done.stderr and "scan_all = true" in done.stderr
    tidewright("describe", archive.job(scan_all=True), expect=2)


def test_a_file_that_has_another_variable_in_the_winds_place(tmp_path, messages, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    other = {("wz", level, 1): grib_message("wz", ISOBARIC, 100 * level, 0, RAMP * 1e-4) for level in LEVELS}
    archive = Archive(tmp_path, messages | other, "wgrib2")
    archive.write(70, lambda name, level, hour: (name.replace("u", "wz"), level, hour), is_told=False)
    assert "scan_all = true" in tidewright("reference", archive.job(), expect=1).stderr


def test_no_presumption_outlives_the_file_that_it_rested_on(tmp_path, messages, monkeypatch):
    """Any of the first files may be the model."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    odd = {
        (name, 505, phase): grib_message(name, ISOBARIC, 50500, 0, RAMP * 1e-4) for name in "uv" for phase in range(3)
    }
    archive, firsts = Archive(tmp_path, messages | odd, None), sorted(range(HOURS), key=str)[:100]
    for hour in firsts:
        archive.write(hour, lambda name, level, hour: (name, 505 if level == 500 else level, hour))
    tidewright("describe", archive.job())
    for hour in firsts:
        archive.write(hour)
    assert Reference(archive.job()).digest == Reference(archive.job(scan_all=True)).digest


@pytest.mark.parametrize(
    "kinds",
    [[["t", "u", "v"]], [["tt", "uv"]], [["tv", "ut"], ["uv"]], [["tt", "uv"], ["uv"], ["tu", "vt"]]],
    ids=["one each", "some have no wind", "the same last one", "mixed"],
)
def test_files_of_one_size_hold_different_parameters(tmp_path, messages, monkeypatch, kinds):
    """With simple packing, as many messages of any parameter have the same size. Hours take turns with `kinds`."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    heat = {
        level: grib_message("u", ISOBARIC, 100 * level, 0, level + RAMP, parameterCategory=0, parameterNumber=0)
        for level in LEVELS
    }
    for hour in range(HOURS):
        for names in kinds[hour % len(kinds)]:
            fields = [heat[at] if name == "t" else messages[name, at, hour % 3] for name in names for at in LEVELS]
            (tmp_path / f"{names}{hour}.grib2").write_bytes(b"".join(dated(field, hour) for field in fields))
    assert len({path.stat().st_size for path in tmp_path.glob("*.grib2")}) == 1
    archive = Archive(tmp_path, messages, None, hours=0)
    assert Reference(archive.job()).digest == Reference(archive.job(scan_all=True)).digest


def test_each_file_has_its_own_period_of_a_sum(tmp_path, messages, monkeypatch):
    """They last one hour or two, as GFS's last three or six. A sum on two levels is presumed like any other field."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    rain = {"productDefinitionTemplateNumber": 8, "parameterCategory": 1, "parameterNumber": 8}
    rain |= {"typeOfStatisticalProcessing": 1, "centre": "kwbc"}
    ground = grib_message("u", 1, 0, 0, 1e5, parameterCategory=3, parameterNumber=0)
    for hour in range(1, HOURS + 1):
        length = 2 - hour % 2
        fields = [dated(messages[name, level, 0], hour) for name in "uv" for level in LEVELS] + [dated(ground, hour)]
        fields += [
            grib_message("u", *at, 0, length, **rain, stepRange=f"{hour - length}-{hour}") for at in ((1, 0), (103, 2))
        ]
        (tmp_path / f"w{hour}.grib2").write_bytes(b"".join(fields))
    parameters = STILL | {"rain": "tp@surface", "rain_top": 3000, "washout": [1e-5, 1]}
    job = {
        "field": {"files": ["*.grib2"], "wind": ["u", "v"], "surface_pressure": "sp"},
        "time": {"runtime": "60h", "step": "1h"},
        "release": [{"name": "a", "mass": 1.0, "place": [5, 5], "height": 50, "count": 1}],
        "physics": {"name": "atmosphere", "parameters": parameters},
    }
    (path := tmp_path / "job.toml").write_text(tomli_w.dumps(job))
    assert Reference(path).digest == Reference(path, "--set", "field.scan_all=true").digest


def test_a_server_that_forbids_missing_indexes(tmp_path, messages, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    archive = Archive(tmp_path, messages, None)
    with stores.unreliable(tmp_path) as server:
        asked = []

        def answer(request):
            if not request.path.endswith((".idx", ".index")):
                return index_page(request)
            asked.append(request.path)
            return request.reply(403)

        server.intercept = answer
        assert f"{HOURS} snapshots" in tidewright("describe", archive.job(f"{server.url}/")).stdout
    assert 0 < len(set(asked)) < 2 * HOURS
