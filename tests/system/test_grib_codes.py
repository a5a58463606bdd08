"""GRIB's codes for place, time and meaning are understood, or refused."""

import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import tidewright
from plain_winds import end_of, grib_message, job_for, refusal, write_grib

DEGREE = np.radians(6_371_229)


def job_of(folder, *files, seed=(2, 0, 500), **options):
    folder.mkdir(exist_ok=True)
    for number, messages in enumerate(files):
        write_grib(folder / f"{number}.grib", messages)
    return job_for(folder, "*.grib", seed=seed, source="grib", **options)


def snapshot(hour, u=10, v=0, **keys):
    return [grib_message(name, 100, 50_000, hour, speed, **keys) for name, speed in (("u", u), ("v", v))]


def moved_at(speed):
    return pytest.approx(2 + speed * 7200 / DEGREE, rel=1e-5)


def start_of(message, section):
    at = 16
    while message[at + 4] != section:
        at += int.from_bytes(message[at : at + 4])
    return at


def with_octets(message, section, octet, data):
    """Octets count from 1, as in the WMO's manual."""
    at = start_of(message, section) + octet - 1
    return message[:at] + data + message[at + len(data) :]


def test_a_forecast_may_be_dated_by_when_it_is_valid(tmp_path):
    files = [snapshot(1, 10 + 5 * hour, significanceOfReferenceTime=2, dataTime=100 * hour) for hour in range(5)]
    assert end_of(job_of(tmp_path, *files, start_h=1))[0] == moved_at(20)


def test_a_forecast_by_machine_learning_is_a_wind(tmp_path):
    files = [snapshot(hour, typeOfProcessedData=10) for hour in (0, 2)]
    assert end_of(job_of(tmp_path, *files))[0] == moved_at(10)


def test_gefss_main_files_have_omega_on_one_level(tmp_path):
    keys = {"centre": 7, "productDefinitionTemplateNumber": 1, "typeOfProcessedData": 3, "typeOfGeneratingProcess": 4}
    files = [
        [
            grib_message(name, 100, pascals, hour, speed, **keys, perturbationNumber=0)
            for name, speed in (("u", 10), ("v", 0))
            for pascals in (30_000, 50_000, 85_000)
        ]
        + [grib_message("wz", 100, 85_000, hour, 0.1, **keys, perturbationNumber=0, parameterNumber=8)]
        for hour in (0, 2)
    ]
    assert 'wind = ["u", "v"]' in refusal(job_of(tmp_path, *files, wind=["u", "v", "w"]))
    assert end_of(job_of(tmp_path, *files, wind=["u", "v"]))[0] == moved_at(10)


@pytest.mark.parametrize("large, small", [(117, 1), (118, 11)])
@pytest.mark.parametrize("packing", ["grid_simple", "grid_jpeg"])
def test_members_of_a_large_ensemble(tmp_path, large, small, packing):
    def traced(template, members):
        keys = {"tablesVersion": 33, "productDefinitionTemplateNumber": template, "packingType": packing}
        if small == 11:
            keys |= {"typeOfStatisticalProcessing": 0, "lengthOfTimeRange": 2}
        files = [
            snapshot(hour, speed + np.arange(11) / 1e6, **keys, perturbationNumber=member)
            for hour in (0, 2, 4)
            for member, speed in zip(members, (5, 10, 15), strict=True)
        ]
        job = job_of(tmp_path / str(template), [message for each in files for message in each], start_h=1)
        return tidewright("reference", job).stdout

    records = traced(large, [1, 257, 70_000])
    assert records == traced(small, [1, 2, 3])
    assert float(records.split()[-1].split(",")[2]) == moved_at(15)


LAMBERT = {"gridType": "lambert", "Nx": 11, "Ny": 11, "scanningMode": 64, "DxInMetres": 200_000, "DyInMetres": 200_000}
LAMBERT |= {"latitudeOfFirstGridPoint": 35_000_000, "longitudeOfFirstGridPoint": 352_000_000, "LoV": 352_000_000}
LAMBERT |= dict.fromkeys(["Latin1", "Latin2", "LaD"], 45_000_000)
ROTATED = {"gridType": "rotated_ll", "latitudeOfSouthernPole": -50_000_000}


@pytest.mark.parametrize(("grid", "octet"), [(LAMBERT, 43), (LAMBERT, 52), (ROTATED, 77)])
def test_a_western_longitude_may_have_the_sign_bit(tmp_path, grid, octet):
    def end(written):
        messages = [each for hour in (0, 2) for each in snapshot(hour, 5 * np.arange(11), **grid)]
        return end_of(
            job_of(
                tmp_path, [with_octets(each, 3, octet, written.to_bytes(4)) for each in messages], seed=(-2, 45, 500)
            )
        )

    assert end(2**31 + 8_000_000) == pytest.approx(end(352_000_000), abs=1e-6)


@pytest.mark.parametrize(
    "keys",
    [
        {"productDefinitionTemplateNumber": 2, "derivedForecast": 2},
        {"productDefinitionTemplateNumber": 2, "derivedForecast": 4},
        {"productDefinitionTemplateNumber": 8, "lengthOfTimeRange": 0, "typeOfStatisticalProcessing": 6},
        {"productDefinitionTemplateNumber": 15, "statisticalProcess": 2},
        {"productDefinitionTemplateNumber": 5},
        {"productDefinitionTemplateNumber": 6},
        {"typeOfGeneratingProcess": 7},
        {"typeOfGeneratingProcess": 20},
        {"edition": 1, "setLocalDefinition": 1, "localDefinitionNumber": 1, "marsType": 18},
    ],
)
def test_a_statistic_of_the_wind_is_not_the_wind(tmp_path, keys):
    assert "{}={}".format(*[*keys.items()][-1]) in refusal(job_of(tmp_path, snapshot(0), snapshot(2, 1, **keys)))
    beside = [snapshot(hour, 1, **keys) + snapshot(hour) for hour in (0, 2)]
    assert end_of(job_of(tmp_path, *beside))[0] == moved_at(10)


@pytest.mark.parametrize(
    "keys",
    [
        {"productDefinitionTemplateNumber": 2, "derivedForecast": 0},
        {"productDefinitionTemplateNumber": 8, "lengthOfTimeRange": 0, "typeOfStatisticalProcessing": 0},
        {"edition": 1, "setLocalDefinition": 1, "localDefinitionNumber": 1, "marsType": 17},
    ],
)
def test_but_a_mean_is(tmp_path, keys):
    assert end_of(job_of(tmp_path, snapshot(0, **keys), snapshot(2, **keys)))[0] == moved_at(10)


def two_hour_means(edition, **keys):
    """The wind grows from 10 m/s by 5 m/s an hour."""

    def period(begin):
        if edition == 1:
            return {"edition": 1, "timeRangeIndicator": 3, "P1": begin, "P2": begin + 2}
        mean = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 0}
        return mean | {"forecastTime": begin, "indicatorOfUnitForTimeRange": 0, "lengthOfTimeRange": 120}

    return [snapshot(0, 15 + 5 * begin, **period(begin) | keys) for begin in (0, 2, 4, 6)]


@pytest.mark.parametrize("edition", [1, 2])
def test_a_mean_wind_stands_for_the_middle_of_its_period(tmp_path, edition):
    means = two_hour_means(edition)
    assert end_of(job_of(tmp_path, *means, start_h=3))[0] == moved_at(30)
    assert 'time_coordinate = "time"' in refusal(job_of(tmp_path, *means, start_h=6))
    assert end_of(job_of(tmp_path, *means, start_h=6, time_coordinate="time"))[0] == moved_at(40)
    assert "longest_interval" in refusal(job_of(tmp_path / "holed", *means[::2], start_h=2))


def test_a_mean_scalar_is_dated_as_the_wind_is(tmp_path):
    mean = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 0, "lengthOfTimeRange": 2}
    scalars = [grib_message("wz", 100, 50_000, begin, 1, **mean) for begin in (0, 2, 4, 6)]
    instants = [snapshot(hour, 10 + 5 * hour) for hour in (2, 4, 6, 8)]
    for winds in two_hour_means(2), instants:
        assert end_of(job_of(tmp_path, *winds, scalars, start_h=3, scalars=["wz"]))[0] == moved_at(30)
    scalars = [grib_message("wz", 100, 50_000, hour, 1) for hour in (2, 4, 6, 8)]
    assert "is a mean" in refusal(job_of(tmp_path, *two_hour_means(2), scalars, start_h=3, scalars=["wz"]))


def test_a_mean_over_many_analyses_needs_the_key(tmp_path):
    means = [snapshot(0, edition=1, timeRangeIndicator=123, P2=1, dataTime=100 * hour) for hour in (0, 2)]
    assert 'time_coordinate = "time"' in refusal(job_of(tmp_path, *means))
    assert end_of(job_of(tmp_path, *means, time_coordinate="time"))[0] == moved_at(10)


# Other values of these make other sound messages: the date, the step and the level.
MEANT = {(1, octet) for octet in range(13, 20)} | {(4, octet) for octet in range(18, 35)}
# The small values of these codes that leave the field what it is.
HARMLESS = {
    (1, 12): {0, 1, 3, 5},
    (3, 6): {0},
    (3, 72): {0, 1},
    (4, 9): {0, 1, 2, 3, 4, 8},
    (4, 12): {0, 1, 2, 3, 4, 8},
}


def test_each_octet_of_the_header_in_turn(tmp_path):
    messages = [each for hour in (0, 2) for each in snapshot(hour, np.arange(121).reshape(11, 11) / 4 + hour, 3)]
    truth, chance = end_of(job_of(tmp_path, messages, seed=(2, 3, 500))), random.Random(1)
    octets = [(section, octet) for section, length in ((1, 21), (3, 72), (4, 34)) for octet in range(6, length + 1)]
    changes = [
        (*place, value)
        for place in octets
        if place not in MEANT
        for value in (range(9) if place in HARMLESS else [chance.randrange(256)])
    ]

    def is_right(change):
        section, octet, value = change
        changed = [with_octets(each, section, octet, bytes([value])) for each in messages]
        end = end_of(job_of(tmp_path / f"{section}-{octet}-{value}", changed, seed=(2, 3, 500)), may_fail=True)
        # A corner may be off by the rounding that GRIB 1 needs.
        return end is None or (
            end == pytest.approx(truth, abs=3e-3) and value in HARMLESS.get((section, octet), [value])
        )

    with ThreadPoolExecutor(4) as pool:
        assert [change for change, right in zip(changes, pool.map(is_right, changes), strict=True) if not right] == []
