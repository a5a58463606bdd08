"""What cannot be read or understood while a wind is described never counts as absent."""

import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import stores
import zarr
from archives import listing
from plain_winds import box, by_hour, end_of, flat, forecasts, grib_message, index_page, job_for, refusal, write_grib
from other_formats import write_zarr

RISEN = pytest.approx([172_000, 107_200, 1220], rel=1e-5)
# From three to five o'clock, the forecasts' wind grows from 15 to 25 m/s.
FORECAST = pytest.approx([100_000 + 20 * 7200, 107_200], rel=1e-5)


def with_late_w(folder):
    store = write_zarr(folder / "w.zarr", box(), 2)
    shutil.copy(write_zarr(folder / "old.zarr", box()[["u", "v"]], 2) / ".zmetadata", store)
    return store


def curved_sea(folder):
    lon, lat = np.arange(8.0), np.arange(40.0, 48)
    sea = flat(u=1 + lon).rename(x="lon", y="lat")
    sea = sea.assign_coords(lon=("lon", lon, {"units": "degrees_east"}), lat=("lat", lat, {"units": "degrees_north"}))
    sea["geolon"] = ("lat", "lon"), lon + 0.5 * (lat[:, None] - 40), {"units": "degrees_east"}
    sea["geolat"] = ("lat", "lon"), lat[:, None] + 0 * lon, {"units": "degrees_north"}
    sea.u.attrs["standard_name"], sea.v.attrs["standard_name"] = (
        "eastward_sea_water_velocity",
        "northward_sea_water_velocity",
    )
    return write_zarr(folder / "w.zarr", sea, 2)


def heights_in_two_files(folder):
    for name, heights in (("a", [20, 50, 150]), ("b", [100])):
        fields = itertools.product(range(3), heights, "uv")
        write_grib(
            folder / f"{name}.grib",
            [grib_message(part, 103, z, hour, 30 if z == 100 else 10) for hour, z, part in fields],
        )


CASES = {
    "late w": (with_late_w, "{url}/wind/w.zarr", {"seed": (1e5, 1e5, 500), "wind": None}),
    "late w in a bucket": (with_late_w, "s3://wind/w.zarr", {"seed": (1e5, 1e5, 500), "wind": None}),
    "curved": (curved_sea, "{url}/wind/w.zarr", {"seed": (5, 44, 0)}),
    "forecasts": (lambda folder: write_zarr(folder / "w.zarr", forecasts(), 2), "{url}/wind/w.zarr", {"start_h": 3}),
    "heights": (heights_in_two_files, "{url}/wind/{{a,b}}.grib", {"seed": (2, 5, 100)}),
}
FAULTS = {
    "500": lambda request: request.reply(500),
    "403": lambda request: request.reply(403),
    "excuse": lambda request: request.reply(200, b'{"status": "busy"}', Content_Type="application/json"),
}


@pytest.mark.parametrize(
    ("case", "fault"), [*((case, "403") for case in CASES), ("late w", "500"), ("forecasts", "excuse")]
)
def test_each_request_fails_in_turn(tmp_path, case, fault):
    """From every third request for each object on, for as long as it is tried. The answer stays, or there is none."""
    make, pattern, options = CASES[case]
    (tmp_path / "wind").mkdir()
    make(tmp_path / "wind")

    def run(number, unlucky=None, first=0):
        seen = []

        def intercept(request):
            seen.append(request.path)
            if request.path == unlucky and first < seen.count(unlucky) <= first + 8:
                return FAULTS[fault](request)
            return listing(request) or index_page(request)

        (folder := tmp_path / str(number)).mkdir()
        with stores.unreliable(tmp_path) as server:
            server.intercept = intercept
            job = job_for(folder, pattern.format(url=server.url), **options)
            return end_of(job, {"AWS_ENDPOINT_URL": server.url}, may_fail=unlucky is not None), seen

    truth, seen = run("sound")
    turns = [(path, first) for path in sorted(set(seen)) for first in range(0, seen.count(path), 3)]
    with ThreadPoolExecutor(48) as pool:
        ends = list(pool.map(lambda number: run(number, *turns[number])[0], range(len(turns))))
    assert None in ends
    assert [turn for turn, end in zip(turns, ends, strict=True) if end not in (None, truth)] == []


def test_damaged_longitudes_do_not_agree_with_the_axis(tmp_path):
    (curved_sea(tmp_path) / "geolon/0.0").write_bytes(b"\1\2\3")
    assert "geolon/0.0 is damaged" in refusal(job_for(tmp_path, "w.zarr", seed=(5, 44, 0)))


def test_a_vertical_wind_may_be_missing_from_the_only_list(tmp_path):
    with_late_w(tmp_path)
    assert end_of(job_for(tmp_path, "w.zarr", seed=(1e5, 1e5, 500), wind=None)) == RISEN
    with stores.unreliable(tmp_path) as server:
        assert "does not list all" in refusal(job_for(tmp_path, f"{server.url}/w.zarr", wind=None))
        assert end_of(job_for(tmp_path, f"{server.url}/w.zarr", seed=(1e5, 1e5, 500), wind="uvw")) == RISEN


@pytest.mark.parametrize("consolidated", [True, False])
@pytest.mark.parametrize(("key", "text"), [(".zattrs", None), (".zattrs", '{"status": "busy"}'), (".zarray", None)])
def test_a_step_that_has_lost_a_document_is_not_passed_over(tmp_path, consolidated, key, text):
    document = write_zarr(tmp_path / "w.zarr", forecasts(), 2, consolidated) / "step" / key
    assert end_of(job := job_for(tmp_path, "w.zarr", start_h=3))[:2] == FORECAST
    document.write_text(text) if text else document.unlink()
    assert '"step"' in (message := refusal(job)) and "has gone" in message


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("unit", ["h", "s", "ns"])
@pytest.mark.parametrize("name", ["step", "valid_time"])
def test_zarrs_own_types_for_times(tmp_path, version, unit, name):
    dates = np.datetime64("2020-01-01T02", unit) + np.arange(8).astype("m8[h]")
    values, along = (np.array(2, "m8[h]").astype(f"m8[{unit}]"), []) if name == "step" else (dates, ["time"])
    data = forecasts().drop_vars("step").assign_coords({name: (along, np.ones(values.shape))})
    names = {"attributes": {"_ARRAY_DIMENSIONS": along}} if version == 2 else {"dimension_names": along}
    group = zarr.open_group(write_zarr(tmp_path / "w.zarr", data, version, False), mode="r+")
    group.create_array(name, shape=values.shape, dtype=values.dtype, overwrite=True, **names)[...] = values
    assert end_of(job_for(tmp_path, "w.zarr", start_h=3))[:2] == FORECAST


def test_a_step_of_a_type_that_is_not_read_is_refused(tmp_path):
    data = forecasts()
    write_zarr(tmp_path / "w.zarr", data.assign_coords(step=data.step.astype("f2")), 2)
    assert "float32" in refusal(job_for(tmp_path, "w.zarr", start_h=3))


@pytest.mark.parametrize("version", [2, 3])
def test_an_arrays_own_attributes_overrule_the_consolidated_copy(tmp_path, version):
    data = box()[["u", "v"]].rename(z="lev")
    data["u"] = data.u.copy(data=data.u.values * np.float32([4, 3, 2, 1])[:, None, None])
    data = data.assign_coords(
        lev=("lev", [1.0, 2, 3, 4], {"long_name": "hybrid level at layer midpoints", "positive": "down"})
    )
    data["ps"] = flat(u=1e5).u.assign_attrs(units="Pa")
    data["hyam"], data["hybm"] = (
        ("lev", [100.0, 200, 100, 10], {"units": "Pa"}),
        ("lev", [0.1, 0.3, 0.6, 0.95], {"units": "1"}),
    )
    zarr.open_array(write_zarr(tmp_path / "w.zarr", data, version) / "hyam", mode="r+").attrs["units"] = "hPa"
    assert end_of(job_for(tmp_path, "w.zarr", seed=(1e5, 1e5, 50_000)))[0] == pytest.approx(1e5 + 30 * 7200, rel=1e-5)


def test_a_store_that_is_replaced_as_it_is_described(tmp_path):
    for name, hours in (("old", np.arange(6)), ("new", np.arange(1, 7))):
        write_zarr(tmp_path / name / "w.zarr", flat(u=by_hour(10 + 5 * hours), hours=hours), 2, chunks=(1, 8, 8))
    ends = []
    for when in range(1, 4):
        with stores.unreliable(tmp_path / "old") as server:
            reads = []

            def replace(request, reads=reads, when=when):
                if len(reads) == when:
                    request.server.root = tmp_path / "new"
                elif request.command == "GET" and request.path.endswith("/time/0"):
                    reads.append(request.path)

            server.intercept = replace
            ends.append(end_of(job_for(tmp_path, f"{server.url}/w.zarr", start_h=2), may_fail=True))
    assert None in ends
    assert all(end[0] == pytest.approx(1e5 + 25 * 7200, rel=1e-5) for end in ends if end)


def test_the_vertical_wind_is_found_among_thousands_of_arrays(tmp_path):
    store = write_zarr(tmp_path / "w.zarr", box().assign(other=([], 1.0, {"units": "K"})), 3, False)
    document = json.dumps(json.loads((store / "other/zarr.json").read_text()))
    for number in range(4100):
        (store / f"var{number}").mkdir()
        (store / f"var{number}/zarr.json").write_text(document)
    assert end_of(job_for(tmp_path, "w.zarr", seed=(1e5, 1e5, 500), wind=None)) == RISEN


@pytest.mark.parametrize("words", ["Сервер занят", "服务器繁忙", "&#1057;&#1077;", "503", ""])
def test_an_excuse_in_any_script_is_no_empty_folder(tmp_path, words):
    for hour in range(5):
        (tmp_path / f"runs/{hour % 2}").mkdir(parents=True, exist_ok=True)
        flat(u=10 + 20 * (hour % 2), hours=[hour]).to_netcdf(tmp_path / f"runs/{hour % 2}/{hour}.nc")
    excuses = [f"<html><body><h1>{words}</h1></body></html>".encode()] * (3 if words else 1)
    with stores.unreliable(tmp_path) as server:
        server.intercept = lambda it: (
            it.reply(200, excuses.pop()) if it.path == "/runs/1/" and excuses else index_page(it)
        )
        job = job_for(tmp_path, f"{server.url}/runs/*/*.nc", source="netcdf")
        assert end_of(job)[0] == pytest.approx(1e5 + 20 * 7200, rel=1e-5)


def rising_air():
    speeds = {"u": 10, "v": 0, "wz": 0.1}
    return {
        key: grib_message(key[1], 102, key[2], key[0], speeds[key[1]])
        for key in itertools.product((0, 2), speeds, (500, 1000, 3000))
    }


def test_grib_that_is_split_by_height_keeps_its_vertical_wind(tmp_path):
    for number, message in enumerate(rising_air().values()):
        write_grib(tmp_path / f"{number}.grib", [message])
    assert end_of(job_for(tmp_path, "*.grib", seed=(2, 5, 600), wind=None))[2] == pytest.approx(1320, rel=1e-5)


@pytest.mark.parametrize("is_lost", [lambda hour, z: (hour, z) == (2, 3000), lambda _, z: z > 500])
def test_a_vertical_wind_that_lacks_messages_is_not_left_out(tmp_path, is_lost):
    write_grib(
        tmp_path / "w.grib",
        [message for (hour, name, z), message in rising_air().items() if name != "wz" or not is_lost(hour, z)],
    )
    assert "wz" in refusal(job_for(tmp_path, "w.grib", seed=(2, 5, 600), wind=None))
    assert end_of(job_for(tmp_path, "w.grib", seed=(2, 5, 600)))[2] == 600


def test_a_nested_store_that_does_not_say_so_is_not_all_fill(tmp_path):
    store = write_zarr(tmp_path / "w.zarr", box(), 2, False)
    (store / "w/0/0/0").mkdir(parents=True)
    (store / "w/0.0.0.0").rename(store / "w/0/0/0/0")
    document = json.loads((store / "w/.zarray").read_text())
    del document["dimension_separator"]
    (store / "w/.zarray").write_text(json.dumps(document))
    assert '"dimension_separator": "/"' in refusal(job := job_for(tmp_path, "w.zarr", seed=(1e5, 1e5, 500), wind="uvw"))
    (store / "w/.zarray").write_text(json.dumps(document | {"dimension_separator": "/"}))
    assert end_of(job) == RISEN
