"""A receptor's footprint is divided by what that receptor released, and "atmosphere" checks the units of CAPE."""

import numpy as np
import pytest
import tidewright as tw
from python_fields import QUIET, globe

AN_HOUR_IN_200_HPA = 3600 / (2e4 / 9.80665 / 0.0289644)
COUNTS = [1, 2, 3, 4]
RELEASES = [{"name": f"r{n}", "place": [20 + 10 * n, 0, 500], "count": count} for n, count in enumerate(COUNTS)]


def footprints(physics, name, classes, *seeds, class_is=None, **more):
    grid = {
        "x": [0, 90, 1],
        "y": [-9, 9, 1],
        "z": [400, 600],
        "class": name,
        "classes": classes,
        "class_is": class_is,
        "quantity": "footprint",
    }
    result = tw.trace(physics, globe(), *seeds, grid=grid, runtime="-1h", step="10min", **more, **QUIET)
    return result.footprint.values.ravel() / AN_HOUR_IN_200_HPA


def recording(name, value):
    @tw.physics(source=0, steps=0)
    def count(p, field, dt):
        p.steps += 1

    @count.record
    def _(p, field):
        return {name: value(p)}

    return count


def its_release(p):
    return p.source


def east_or_west(p):
    return 1 if p.x < 35 else 0


def young_or_old(p):
    return 1 if p.steps > 2 else 0


def odd_or_even(p):
    return p.id % 2


def test_receptors_may_be_seeds():
    source = np.repeat(range(4), COUNTS)
    seeds = {"lon": 20 + 10 * source, "lat": 0, "z": 500, "source": source}
    assert footprints("atmosphere", "source", 5, seeds) == pytest.approx([1, 1, 1, 1, 0])


@pytest.mark.parametrize("name", ["source", "receptor"])
@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (its_release, [1, 1, 1, 1]),
        (east_or_west, [0.7, 0.3]),
        (young_or_old, [1 / 3, 2 / 3]),
        (odd_or_even, [0.5, 0.5]),
    ],
)
def test_the_name_of_a_class_does_not_matter(name, value, expected):
    assert footprints(recording(name, value), name, len(expected), releases=RELEASES) == pytest.approx(expected)


def crossing_an_island(p):
    return 1 if p.x < 35 or p.steps == 3 else 0


def by_a_branch_on_its_release(p):
    if p.source < 2:
        return 1
    return 0


def by_a_branch_on_its_place(p):
    if p.x < 35:
        return 1
    return 0


@pytest.mark.parametrize("every", ["10min", "1h"])
@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (crossing_an_island, [0.7 * 5 / 6, 0.3 + 0.7 / 6]),
        (by_a_branch_on_its_release, [1, 1]),
        (by_a_branch_on_its_place, [0.7, 0.3]),
    ],
)
def test_a_footprint_does_not_depend_on_the_records(value, expected, every):
    got = footprints(recording("land", value), "land", 2, releases=RELEASES, record_every=every)
    assert got == pytest.approx(expected)


def with_two_returns(there):
    @tw.physics(source=0)
    def rest(p, field, dt):
        pass

    @rest.record
    def _(p, field):
        if p.x < 35:
            return {"tower": there(p)}
        return {"tower": p.source // 2}

    return rest


def its_pair(p):
    return p.source // 2


def its_pair_by_another_way(p):
    return p.source >> 1


def its_pair_or_none(p):
    tower = 0
    if p.x < 25:
        if p.y > 5:
            tower = p.source // 2
    else:
        tower = p.source // 2
    return tower


def test_a_receptor_may_be_recorded_on_several_paths():
    assert footprints(with_two_returns(its_pair), "tower", 2, releases=RELEASES) == pytest.approx([1, 1])
    for there in (its_pair_by_another_way, its_pair_or_none):
        with pytest.raises(tw.BadInput, match="class_is"):
            footprints(with_two_returns(there), "tower", 2, releases=RELEASES)


def test_with_sparse_records_classes_in_cpp_that_look_like_receptors_need_a_word(tmp_path):
    (source := tmp_path / "mine.cpp").write_text("""#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct P {
  struct State {};
  void step(tw::Particle<State>&, const tw::Field&, double, tw::Random&) const {}
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("land", int(p.position[0] < 35));
  }
};
TIDEWRIGHT_PHYSICS(P)
""")
    assert footprints(source, "land", 2, releases=RELEASES) == pytest.approx([0.7, 0.3])
    run = {"releases": [RELEASES[3], RELEASES[0]], "record_every": "1h"}  # as the releases' numbers would be
    assert footprints(source, "land", 2, **run) == pytest.approx([0.8, 0.2])
    source.write_text(source.read_text().replace("p.position[0] < 35", "p.id > 3"))
    with pytest.raises(tw.BadInput, match="class_is"):
        footprints(source, "land", 2, **run)
    assert footprints(source, "land", 2, class_is="part", **run) == pytest.approx([0.8, 0.2])
    assert footprints(source, "land", 2, class_is="receptor", **run) == pytest.approx([1, 1])


LAND_AND_TOWER = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct P {
  struct State { int tower; };
  void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const {
    p.state.tower = int(start.number("source", start.number("mast", 0)));
  }
  void step(tw::Particle<State>&, const tw::Field&, double, tw::Random&) const {}
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("land", int(p.position[0] < 35));
    out("tower", p.state.tower);
  }
};
TIDEWRIGHT_PHYSICS(P)
"""


@pytest.mark.parametrize("by_release", [False, True])
@pytest.mark.parametrize(("name", "expected"), [("land", [0.8, 0.2]), ("tower", [1, 1])])
def test_land_in_cpp_is_a_part_though_its_records_are_those_of_a_receptor(tmp_path, by_release, name, expected):
    (source := tmp_path / "mine.cpp").write_text(LAND_AND_TOWER)
    if by_release:
        got = footprints(source, name, 2, releases=[RELEASES[3], RELEASES[0]], record_every="10min")
    else:
        seeds = {"lon": [50.0] * 4 + [20.0], "lat": 0, "z": 500, "mast": [0] * 4 + [1]}
        got = footprints(source, name, 2, seeds, record_every="10min")
    assert got == pytest.approx(expected)


WORKED_OUT = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct P {
  struct State { int home, land, ever, late; };
  void seed(tw::Particle<State>& p, tw::Random&) const {
    p.state.home = p.state.land = p.state.ever = p.state.late = p.position[0] < 35;
  }
  void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random&) const {
    p.state.land = p.position[0] < 35;
    p.state.ever |= p.state.land;
    p.state.late |= p.state.land && p.position[2] < 100;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("ever", p.state.ever);
    out("never", 1 - p.state.ever);
    out("late", p.state.late);
    out("tower", p.id / 4);
    out("home", p.state.home);
    out("land", p.state.land);
  }
};
TIDEWRIGHT_PHYSICS(P)
"""


def test_a_class_that_cpp_works_out_may_be_a_receptor_if_the_particle_carries_it(tmp_path):
    (source := tmp_path / "mine.cpp").write_text(WORKED_OUT)
    seeds = {"lon": [50.0] * 4 + [20.0], "lat": 0, "z": 500}
    for name in ("tower", "home"):
        for every in ("10min", "1h"):
            with pytest.raises(tw.BadInput, match="class_is"):
                footprints(source, name, 2, seeds, record_every=every)
    with pytest.raises(tw.BadInput, match="class_is"):  # a part, which no trial tells from `home`
        footprints(source, "late", 2, seeds, record_every="10min")
    assert footprints(source, "ever", 2, seeds, record_every="10min") == pytest.approx([0.8, 0.2])
    assert footprints(source, "never", 2, seeds, record_every="1h") == pytest.approx([0.2, 0.8])
    assert footprints(source, "land", 2, seeds, record_every="1h") == pytest.approx([0.8, 0.2])


@pytest.mark.parametrize(("name", "kind", "expected"), [("late", "part", [0.8, 0.2]), ("home", "receptor", [1, 1])])
def test_a_class_of_places_that_happens_to_equal_the_releases_numbers(tmp_path, name, kind, expected):
    (source := tmp_path / "mine.cpp").write_text(WORKED_OUT)
    releases = [
        {"name": "ship", "place": [50, 0, 500], "count": 4},
        {"name": "mast", "place": [20, 0, 500], "count": 1},
    ]
    run = {"releases": releases, "record_every": "10min"}
    with pytest.raises(tw.BadInput, match="class_is"):  # the two have the same records, and pass the same trials
        footprints(source, name, 2, **run)
    assert footprints(source, name, 2, class_is=kind, **run) == pytest.approx(expected)
    assert footprints(source, "land", 2, **run) == pytest.approx([0.8, 0.2])


def test_a_receptor_whose_particles_are_not_tried_needs_a_word_too(tmp_path):
    (source := tmp_path / "mine.cpp").write_text(WORKED_OUT.replace("p.id / 4", "int(p.id == 15)"))
    seeds = {"lon": [50.0] * 20, "lat": 0, "z": 500}
    with pytest.raises(tw.BadInput, match="class_is"):
        footprints(source, "tower", 2, seeds)
    assert footprints(source, "land", 2, seeds) == pytest.approx([1, 0])


def lifted(value, units):
    air = globe()
    air["sp"] = (0 * air.u.isel(level=0, drop=True) + 1e5).assign_attrs(units="Pa")
    air["cape"] = (0 * air.sp + value).assign_attrs(units=units)
    release = {"name": "a", "place": [20, 0], "height": 10, "count": 50}
    how = {"surface_pressure": "sp", "parameters": {"cape": "cape"}, "runtime": "6h", "step": "1h"}
    return float((tw.trace("atmosphere", air, releases=[release], **how, **QUIET).height[:, -1] > 2000).mean())


def test_cape_must_be_in_joules_a_kilogram():
    assert all(lifted(2000, units) > 0.5 for units in ("J/kg", "J kg**-1", "J Kg-1", "m2 s-2", "m^2/s^2"))
    with pytest.raises(tw.BadInput, match="must be in J/kg"):
        lifted(2, "kJ kg-1")


def test_python_picks_one_class_of_a_grid(cluster):
    spec = {"field": {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}, "particles": {"count": 3}}
    spec |= {"time": {"start": 0, "end": 1, "step": 0.25}, "physics": recording("east", lambda p: int(p.id > 0))}
    spec["grid"] = [{"name": "g", "x": [-1, 3, 1], "y": [-1, 2, 1], "class": "east", "classes": 2}]
    job = tw.Cluster(cluster.file).submit(spec).wait(progress=False)
    assert [job.grid("g", class_=each).g.sum().item() for each in (0, 1)] == pytest.approx([1, 2])
    with pytest.raises(tw.BadInput, match="class_= must be from 0 to 1"):
        job.grid("g", class_=2)
