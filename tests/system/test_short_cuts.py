"""Nothing that `submit` remembers, leaves out or presumes changes a result, and a verdict is the same anywhere."""

import struct

import eccodes
import numpy as np
import pytest
import xarray
from harness import Reference, tidewright
from plain_winds import end_of, flat, grib_message, job_for, refusal, write_grib
from test_archives import READS_FAR_AHEAD

FLAWS = [None, "finer", "twice", "swapped", "lost", "cut short", "other grid"]


def write_hour(path, hour, *, is_revised, points=8):
    """A revised producer writes other units, and its axes as floats."""
    speeds = np.random.default_rng(round(4 * hour)).uniform(-5, 9, (1, points, points))
    winds = flat(speeds, hours=[hour], points=points)
    if is_revised:
        winds["u"] = (100 * winds.u).assign_attrs(units="cm/s")
        winds = winds.assign_coords({axis: (axis, winds[axis].values.astype("f4"), {"units": "m"}) for axis in "xy"})
    winds.to_netcdf(path, format="NETCDF3_64BIT")


@pytest.mark.parametrize("seed", range(2 * len(FLAWS)))
def test_a_random_archive_has_a_full_scans_result(tmp_path, seed):
    """A job is run on the sound archive, and then, with its notes, on one with a flaw under a distant name."""
    random, flaw = np.random.default_rng(seed), FLAWS[seed % len(FLAWS)]
    hours, start = int(random.integers(101, 110)), int(random.integers(4, 20))
    revised_from = random.choice([101, 50, hours])
    naming = random.choice(["run_{0}h.nc", "w{0:03}.nc", "{1}/{2}.nc"])
    paths = [tmp_path / "wind" / naming.format(hour, *divmod(hour, 1000)) for hour in range(1, hours + 1)]
    paths[0].parent.mkdir(parents=True)
    for hour, path in enumerate(paths, 1):
        write_hour(path, hour, is_revised=hour >= revised_from)
    job = job_for(tmp_path, f"{paths[0].parent}/*.nc", (3e5, 4e5, 0), start, longest_interval="1h")
    backward = ["--set=time.runtime='-2h'"] * int(random.integers(2))

    def result(*keys, notes):
        done = tidewright(
            "reference", job, *backward, *keys, env={"XDG_CACHE_HOME": str(tmp_path / notes)}, expect=None
        )
        return done.returncode, done.stdout

    sound = result("--set=field.scan_all=true", notes="none")
    assert sound[0] == 0 and result(notes="kept") == sound
    distant, within = int(random.integers(60, 95)), start + (-1 if backward else 1)
    if flaw == "lost":
        paths[distant - 1].unlink()
    elif flaw == "cut short":
        paths[distant - 1].write_bytes(paths[distant - 1].read_bytes()[:100])
    elif flaw == "swapped":
        write_hour(paths[within - 1], distant, is_revised=False)
        write_hour(paths[distant - 1], within, is_revised=False)
    elif flaw:
        hour = {"finer": within + 0.5, "twice": within, "other grid": distant}[flaw]
        write_hour(paths[distant - 1], hour, is_revised=False, points=9 if flaw == "other grid" else 8)
    full = result("--set=field.scan_all=true", notes="none again")
    assert (full[0] == 2) == (flaw in ("twice", "cut short", "other grid")) and (flaw != "finer" or full != sound)
    assert result(notes="kept") == full


def test_a_short_run_on_an_archive_whose_names_would_not_fit_into_a_job(cluster, tmp_path):
    (folder := tmp_path.joinpath(*[letter * 240 for letter in "abcdefghijklmno"])).mkdir(parents=True)
    flat(hours=[12345]).to_netcdf(folder / "0.nc", format="NETCDF3_64BIT")
    model = (folder / "0.nc").read_bytes()
    for hour in range(2000):
        (folder / f"{hour}.nc").write_bytes(model.replace(struct.pack(">d", 12345), struct.pack(">d", hour)))
    job = job_for(tmp_path, f"{folder}/*.nc", start_h=10)
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest
    assert "input" in tidewright("reference", job, "-o", folder / "998.nc", "--overwrite", expect=2).stderr


def test_corrected_grib_tables_count_at_once(tmp_path):
    (tables := tmp_path / "tables/grib2/localConcepts/kwbc").mkdir(parents=True)
    for hour in range(40):
        write_grib(
            tmp_path / f"{hour}.grib",
            [grib_message("u", 103, 10, hour, 10, centre=7, parameterNumber=number) for number in (240, 241)],
        )
    job, ends = job_for(tmp_path, "*.grib", (5, 5, 0), wind=["ULOC", "VLOC"]), []
    env = {"ECCODES_EXTRA_DEFINITION_PATH": str(tmp_path / "tables"), "XDG_CACHE_HOME": str(tmp_path / "cache")}
    for units in "cm s**-1", "m s**-1":
        concepts = {"paramId": (500900, 500901), "shortName": ("ULOC", "VLOC"), "name": ("Zonal", "Meridional")}
        for name, values in (concepts | {"units": (units, units)}).items():
            (tables / f"{name}.def").write_text(
                "".join(
                    f"'{value}' = {{ discipline = 0 ; parameterCategory = 2 ; parameterNumber = {240 + nth} ; }}\n"
                    for nth, value in enumerate(values)
                )
            )
        ends.append(end_of(job, env)[1] - 5)
    assert ends[1] == pytest.approx(100 * ends[0], rel=1e-3)


def changed(message, value, **keys):
    handle = eccodes.codes_new_from_message(message)
    for key, each in keys.items():
        eccodes.codes_set(handle, key, each)
    eccodes.codes_set_values(handle, np.full(121, float(value)))
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


@pytest.mark.parametrize("kind", ["sums in one file", "surfaces in two"])
@pytest.mark.parametrize("second", [5, 1])
def test_grib_twins_must_have_the_same_values(tmp_path, kind, second):
    files = {"a": [], "b": []}
    for hour in range(3):
        for file, level in ("a", 50000), ("b", 85000):
            files[file if "two" in kind else "a"] += [
                grib_message(name, 100, level, hour, 1, centre=7) for name in "uv"
            ]
        plain = grib_message("u", 1, 0, hour, 0, centre=7)
        if "two" in kind:
            for file, value in ("a", 5), ("b", second):
                files[file].append(changed(plain, 1e4 * value, parameterCategory=3, parameterNumber=0))
        else:
            keys = {"productDefinitionTemplateNumber": 8, "parameterCategory": 1, "parameterNumber": 8}
            keys |= {"typeOfStatisticalProcessing": 1, "stepRange": f"0-{hour}"}
            files["a"] += [changed(plain, value, **keys) for value in ((5, second) if hour else (0,))]
    for name, messages in files.items():
        if messages:
            write_grib(tmp_path / f"{name}.grib", messages)
    offered = refusal(job_for(tmp_path, "a.grib", (5, 5, 600), scalars=["none"])).rpartition("one of: ")[2]
    (scalar,) = set(offered.strip().split(", ")) - {"u", "v"}  # ecCodes's versions differ
    done = tidewright("reference", job_for(tmp_path, "*.grib", (5, 5, 600), scalars=[scalar]), expect=None)
    assert done.returncode == 0 if second == 5 else done.returncode and "twice, with different values" in done.stderr


@pytest.mark.parametrize("pattern", ["wind/**.nc", "wind/{**,more}/*.nc", "wind/w**", "{wind/**,other}.nc"])
@pytest.mark.parametrize("depth", [1, 8])
def test_two_stars_never_leave_files_out(tmp_path, pattern, depth):
    for folder in "wind", "wind/more", "wind/" + "w/" * (depth + 1):
        (tmp_path / folder).mkdir(parents=True, exist_ok=True)
        flat().to_netcdf(tmp_path / folder / "w.nc")
    assert "only one level of folders, and misses" in refusal(job_for(tmp_path, pattern))


def test_two_stars_that_miss_nothing_are_taken(tmp_path):
    (tmp_path / "wind/notes").mkdir(parents=True)
    (tmp_path / "wind/notes/README").touch()
    flat().to_netcdf(tmp_path / "wind/w.nc")
    assert end_of(job_for(tmp_path, "wind/**.nc")) == end_of(job_for(tmp_path, "wind/w.nc"))


def job_with_marker(folder, row):
    """Its particle stays on row 80. No marker is in the first snapshots, which `submit` samples."""
    axes = {
        "time": ("time", np.arange(6) / 2, {"units": "hours since 2020-01-01"}),
        "lat": ("lat", np.arange(-80.0, 81), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(360.0), {"units": "degrees_east"}),
    }
    values = {name: np.full((6, 161, 360), 3, "f4") for name in "uv"}
    if row is not None:
        values["u"][3, row : row + 2, 200:202] = -999
    winds = xarray.Dataset({name: (list(axes), each, {"units": "m/s"}) for name, each in values.items()}, axes)
    winds.to_netcdf(folder / f"{row}.nc", format="NETCDF3_64BIT")
    return job_for(folder, f"{row}.nc", (5, 0, 0))


@pytest.mark.parametrize("pace", [[], ["--fast"]])
@pytest.mark.parametrize(("row", "is_refused"), [(158, False), (2, False), (80, True)])
def test_a_marker_has_one_verdict_alone_and_on_a_cluster(cluster, tmp_path, row, is_refused, pace):
    sound, job = Reference(job_with_marker(tmp_path, None)).digest, job_with_marker(tmp_path, row)
    alone, job_id = tidewright("reference", job, *pace, expect=int(is_refused)), cluster.submit(job)
    if is_refused:
        assert "-999" in alone.stderr and "-999" in cluster("wait", job_id, expect=1).stderr
    else:
        assert sound in alone.stderr and cluster.wait(job_id)["digest"] == sound


@pytest.mark.parametrize("pace", [[], ["--fast"]])
def test_so_it_has_for_a_crowd_with_a_physics_of_its_own(tmp_path, pace):
    (tmp_path / "own.cpp").write_text(READS_FAR_AHEAD.replace("40 * 3600", "0").replace("dt *", "1e-5 * dt *"))

    def traced(row):
        job = job_with_marker(tmp_path, row)
        (tmp_path / "seeds.csv").write_text("x,y,z\n" + "".join(f"{x / 100},0,0\n" for x in range(30_000)))
        return tidewright("reference", job, *pace, "--set=physics.source='own.cpp'").stdout

    assert traced(158) == traced(None)


@pytest.mark.xfail(strict=True, reason="noted-16: a job fails for all that its bricks hold")
def test_nor_does_the_verdict_depend_on_the_bricks(cluster, tmp_path):
    reference = Reference(job := job_with_marker(tmp_path, 158))
    assert cluster.wait(cluster.submit(job, "--set=tuning.brick=[360, 160, 1]"))["digest"] == reference.digest


def test_nor_on_how_few_the_particles_are(cluster, tmp_path):
    axes = {
        "time": ("time", np.arange(7) / 2, {"units": "hours since 2020-01-01"}),
        "height": ("height", np.arange(12) * 500.0, {"units": "m", "standard_name": "height", "positive": "up"}),
        "lat": ("lat", np.arange(-80.0, 81), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(360.0), {"units": "degrees_east"}),
    }
    values = {name: np.full((7, 12, 161, 360), 3, "f4") for name in "uv"}
    values["u"][3, 3, 97:99, 127:129] = -999
    winds = xarray.Dataset({name: (list(axes), each, {"units": "m/s"}) for name, each in values.items()}, axes)
    winds.to_netcdf(tmp_path / "w.nc", encoding={name: {"chunksizes": (1, 1, 40, 60)} for name in "uv"})
    job = job_for(tmp_path, "w.nc", (5.5, 0.5, 600))
    assert "-999" in cluster("wait", cluster.submit(job), expect=1).stderr
    assert "-999" in tidewright("reference", job, expect=1).stderr


@pytest.mark.parametrize(
    "each", [500, pytest.param(600, marks=pytest.mark.xfail(strict=True, reason="mirror-04: the job has every time"))]
)
def test_the_names_of_an_archive_leave_room_for_its_times(cluster, tmp_path, each):
    (folder := tmp_path / ("a" * 250) / ("b" * 250)).mkdir(parents=True)
    marks = np.arange(each) + 0.25
    flat(hours=marks, points=2).to_netcdf(tmp_path / "model.nc", format="NETCDF3_64BIT")
    model = (tmp_path / "model.nc").read_bytes()
    for nth in range(1480):
        hours = (np.arange(each) + each * nth).astype(">f8").tobytes()
        (folder / f"{nth}.nc").write_bytes(model.replace(marks.astype(">f8").tobytes(), hours))
    reference = Reference(job_for(tmp_path, f"{folder}/0.nc", (0, 0, 0)))
    assert cluster.wait(cluster.submit(job_for(tmp_path, f"{folder}/*.nc", (0, 0, 0))))["digest"] == reference.digest
