"""A starting value is taken up only in the units that the job, a keyword or a record declares."""

import pytest
import tidewright as tw
import xarray as xr
from test_kinds_of_quantity import calm, cpp, trace

PLACE = {"lon": 10, "lat": 0, "z": 500}
STACK = [{"name": "stack", "place": [10, 0, 500], "mass": 2.0, "count": 1}]
TAKES_KG = {"particles.units": {"mass": "kg"}}


def seeded(physics, units, value=2.0, **more):
    amount = xr.DataArray([value], attrs={"units": units})
    return float(trace(physics, calm(), amount=amount, step="1d", **PLACE, **more).amount[0, 0])


def recording(units, factor=1.0):
    physics = tw.physics(tw.rk4, amount=0.0)

    @physics.record
    def _(p, field):
        return {"amount": (p.amount * factor, units)}

    return physics


@pytest.mark.parametrize(
    ("ours", "same", "others"),
    [
        ("m2 s-1", ["meter ** 2 / second"], ["centimeter ** 2 / second"]),
        ("kg m-3", ["kilogram / meter ** 3", "g/L", "kg·m⁻³"], ["gram / meter ** 3", "kg"]),
        ("K", ["kelvin", "degK"], ["degC", "degrees C"]),
        (
            "degC",
            ["Celsius", "°C", "degrees C", "℃", "degreesC", "Deg C", "degree_Centigrade"],
            ["degK", "degF", "degrees"],
        ),
        (
            "degC/day",
            ["degree_Celsius / day", "degK/day", "K/day", "delta_degree_Celsius / day"],
            ["degC/s", "degK/s", "degK/month", "degK/km"],
        ),
        ("K/day", ["degC/day", "degK day-1"], ["degF day-1"]),
        ("degC/year", ["K yr-1"], ["degC/decade", "degK per day"]),
        ("um", ["µm", "microns"], ["mm"]),
        ("ug m-3", ["µg/m³"], ["mg/m³"]),
        ("mg", ["milligrams"], ["Mg"]),
        ("kt", ["Gg"], ["knots", "kg"]),
        ("%", ["percent"], ["ppm", "1"]),
        (
            "1",
            ["kg/kg", "mol mol-1", "dimensionless", "psu", "count", "(0 - 1)"],
            ["g/kg", "%", "ppm", "1e-6", "rad", "kg"],
        ),
        ("g/kg", ["1e-3"], ["1", "mmol/mol", "psu"]),
        ("ppm", ["umol/mol", "1e-6"], ["ppb", "mol/mol"]),
        ("ppmv", ["ppm", "umol/mol", "uL/L"], ["mg/kg", "ug g-1"]),
        ("ug/kg", ["ppb"], ["ppbv"]),
        ("mol/mol", ["mol·mol⁻¹"], ["kg·kg⁻¹", "(kg/kg)"]),
        ("1e-6 mol/mol", ["µmol·mol⁻¹", "ppmv", "1e-6"], ["mg/kg", "1.0E-06 kg/kg", "10^-6 kg kg-1"]),
        ("m3 m-3", ["m³/m³", "m**3 m**-3", "L/L"], ["kg/kg"]),
        ("psu", ["PSU", "1", "1e-3", "PSS-78"], ["percent"]),
        ("degrees", ["degrees_east", "decimal degrees east", "deg. N"], ["degrees_west", "deg. S", "degrees (west)"]),
        ("degrees_east", ["°E", "Degrees East", "Decimal Degrees", "degrees_true"], ["°W", "°C"]),
        ("degrees_north", ["DEGREES", "°N"], ["degrees_S", "decimal_degrees_west ", "radians"]),
        ("cells per drop", ["cells per drop"], ["cells", "cells/drop"]),
    ],
)
@pytest.mark.parametrize("declared_by", ["keyword", "record"])
def test_units_are_the_same_or_differ(ours, same, others, declared_by):
    physics = tw.physics(tw.rk4, amount=(0.0, ours)) if declared_by == "keyword" else recording(ours)
    assert [seeded(physics, units) for units in same] == [2] * len(same)
    for units in others:
        with pytest.raises(tw.BadInput, match=r'changes={"particles.units": {"amount": '):
            seeded(physics, units)


def test_zero_degrees_celsius_are_not_zero_kelvins():
    for physics in tw.physics(tw.rk4, amount=(280.0, "K")), recording("K"):
        with pytest.raises(tw.BadInput, match="degC"):
            seeded(physics, "degC", 0.0)


def test_empty_units_say_nothing():
    assert seeded(recording("kg"), "") == 2


@pytest.mark.parametrize(("axis", "same", "other"), [("M", "m", "km"), ("MB", "hPa", "Pa"), ("km", "Km", "m")])
def test_a_coordinates_units_are_read_as_the_winds_are(axis, same, other):
    def height(units):
        wind = calm(([100.0, 500, 1000], {"units": axis, "positive": "down" if axis == "MB" else "up"}))
        return trace(tw.rk4, wind, lon=10, lat=0, z=xr.DataArray([500.0], attrs={"units": units}), step="1d").z[0, 0]

    assert height(same) == 500
    with pytest.raises(tw.BadInput, match="has units"):
        height(other)


def test_a_salinitys_standard_name_makes_its_thousandths_psu():
    salt = xr.DataArray([35.0], attrs={"units": "1e-3", "standard_name": "sea_water_salinity"})
    assert trace(recording("1"), calm(), amount=salt, step="1d", **PLACE).amount[0, 0] == 35
    with pytest.raises(tw.BadInput, match='records it in "1"'):
        seeded(recording("1"), "1e-3")


def test_a_physics_that_converts_says_what_it_takes():
    with pytest.raises(tw.BadInput, match='records it in "kg"'):
        seeded(recording("kg", 1e-3), "g", 2000.0)
    assert seeded(recording("kg", 1e-3), "g", 2000.0, changes={"particles.units": {"amount": "g"}}) == 2
    with pytest.raises(tw.BadInput, match='where "mg" is needed'):
        seeded(recording("kg", 1e-3), "g", changes={"particles.units": {"amount": "mg"}})
    with pytest.raises(tw.BadInput, match="no such starting value"):
        seeded(recording("kg"), "kg", changes={"particles.units": {"size": "m"}})


def test_arrays_in_two_units_are_not_joined():
    amounts = [xr.DataArray(2.0, attrs={"units": units}) for units in ("kg", "g")]
    with pytest.raises(tw.BadInput, match='"g", where "kg" is needed'):
        trace(tw.physics(tw.rk4, amount=0.0), calm(), amount=amounts, **PLACE)


@pytest.mark.parametrize("plain", [False, True])
def test_a_releases_kilograms_in_python(plain):
    def released(mass, factor=1.0, **more):
        physics = tw.physics(tw.rk4, mass=mass)

        @physics.seed
        def _(p, field):
            p.mass *= factor

        return float(trace(physics, calm(), releases=STACK, step="1d", plain=plain, **more).mass[0, 0])

    assert [released(mass) for mass in (1.0, (1.0, "kg"), (1.0, "kilogram"), (1.0, "Kg"))] == [2] * 4
    for units, factor in ("g", 1), ("g", 0.5), ("g", 1000), ("mol", 1), ("tonnes", 0.5), ("kg C", 1), ("1", 1):
        with pytest.raises(tw.BadInput, match='is in "kg", but the physics takes it up in'):
            released((1.0, units), factor)
    assert released((1.0, "g"), 1000, changes=TAKES_KG) == 2000


# No trial could tell the grams that this should hold from the kilograms that it may.
SHARE = """struct State { double rate, least, age; };
    double factor;
    explicit Mine(const tw::Parameters& given) : factor(given.number("factor")) {}
    void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const {
      const double mass = p.id == 0 ? 0 : factor * start.number("mass");
      p.state = {0.02 * mass / 3600, 0.001 * mass, 0};
    }
    void step(tw::Particle<State>& p, const tw::Field&, double dt, tw::Random&) const { p.state.age += dt; }
    void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
      const double left = 3600 * p.state.rate / (1 + p.state.age / 86400);
      out("mass", p.state.age > 0 && left > p.state.least ? left : 0.0, "UNITS");
    }"""


def test_a_releases_kilograms_in_cpp(tmp_path):
    def left(units, factor, **more):
        physics, two = cpp(tmp_path, SHARE.replace("UNITS", units)), [STACK[0] | {"mass": 4.0, "count": 2}]
        return float(trace(physics, calm(), releases=two, parameters={"factor": factor}, **more).mass[1, -1])

    for factor in 1, 1000:
        with pytest.raises(tw.BadInput, match='is in "kg", but the physics records it in "g"'):
            left("g", factor)
    assert left("g", 1000, changes=TAKES_KG) == pytest.approx(20)
    assert left("kg", 1) == pytest.approx(0.02)


def test_the_atmosphere_converts_nothing_whatever_the_job_says():
    seeds = {"lon": [10], "lat": [0], "z": [500], "mass": xr.DataArray([2.0], attrs={"units": "g"})}
    with pytest.raises(tw.BadInput, match="and set that attribute$"):
        trace("atmosphere", calm(), seeds=seeds)
    with pytest.raises(tw.BadInput, match='"atmosphere" takes it up in "kg"'):
        trace("atmosphere", calm(), seeds=seeds, changes={"particles.units": {"mass": "g"}})


def test_earlier_grams_do_not_go_on_beside_a_releases_kilograms():
    earlier = trace(tw.physics(tw.rk4, mass=(5.0, "g"), source=0), calm(), step="1d", **PLACE)
    for mass in 1.0, (1.0, "g"), (1.0, "kg"):
        with pytest.raises(tw.BadInput, match='"kg"'):
            trace(
                tw.physics(tw.rk4, mass=mass, source=0),
                calm(),
                continue_from=earlier,
                start="2020-01-02",
                releases=STACK,
            )


def test_steps_that_share_a_keyword_agree_on_its_units():
    grams, kilograms, silent = (tw.physics(tw.rk4, amount=amount) for amount in ((0.0, "g"), (0.0, "kg"), 0.0))
    for steps in [grams, kilograms], [kilograms, grams], tw.physics([grams, silent], kilograms, amount=1.0):
        with pytest.raises(tw.BadInput, match='one step has `amount` in "k?g" and another in "k?g"'):
            seeded(steps, "kg")
    assert seeded([kilograms, silent, tw.physics(tw.rk4, amount=(0.0, "kg"))], "kg") == 2
    assert seeded(tw.physics(tw.physics(tw.rk4, amount=(0.0, "kilogram")), kilograms, amount=(0.0, "kg")), "kg") == 2


def calling(*called, amount):
    def step(p, field, dt):
        for each in called:
            each(p, field, dt)

    return tw.physics(step, amount=amount)


@pytest.mark.parametrize("plain", [False, True])
def test_a_physics_that_is_called_agrees_on_the_callers_units(plain):
    grams, kilograms = (tw.physics(tw.rk4, amount=(0.0, units)) for units in ("g", "kg"))
    for physics in (
        calling(grams, amount=(0.0, "kg")),
        calling(kilograms, grams, amount=0.0),
        calling(calling(grams, amount=0.0), amount=(0.0, "kg")),
        tw.physics(kilograms, calling(grams, amount=0.0)),
    ):
        with pytest.raises(tw.BadInput, match='`amount` is in "kg", but a step calls `rk4`, which has it in "g"'):
            seeded(physics, "kg", plain=plain)
    silent = calling(grams, amount=0.0)
    with pytest.raises(tw.BadInput, match='"g"'):
        seeded(silent, "kg", plain=plain)
    assert trace(silent, calm(), step="1d", plain=plain, **PLACE).amount.attrs["units"] == "g"
    assert seeded(calling(tw.physics(grams, amount=(0.0, "kg")), kilograms, amount=(0.0, "kg")), "kg", plain=plain) == 2


def test_plain_python_compares_a_call_that_cannot_be_compiled():
    grams = tw.physics(tw.rk4, amount=(0.0, "g"))

    @tw.physics(amount=(0.0, "kg"))
    def step(p, field, dt):
        (lambda: grams(p, field, dt))()

    with pytest.raises(tw.BadInput, match='which has it in "g"'):
        seeded(step, "kg", plain=True)
