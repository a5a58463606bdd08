"""`describe` shows each decision with its evidence, for as much of a job as there is."""

import model_levels as model
import numpy as np
import pytest
import xarray as xr
from harness import tidewright

FIELD = '[field]\nfiles = ["winds.nc"]\n'


def described(folder, text):
    model.write_cf(folder / "winds.nc", names=list(model.VALUES))
    (folder / "job.toml").write_text(FIELD + text)
    return [tuple(line.split(maxsplit=1)) for line in tidewright("describe", folder / "job.toml").stdout.splitlines()]


def test_a_field_alone_has_no_word_on_the_rest(tmp_path):
    decided = [text for label, text in described(tmp_path, "") if label == "decided"]
    assert any(text.startswith("wind: u, v, w, by ") for text in decided)
    assert not any("weight" in text or "the step" in text for text in decided)


@pytest.mark.parametrize(
    ("more", "expected"),
    [
        ("", "1 for each particle, by default"),
        ('weight = "left"', "left, which gives no footprint without weight_is, by [[grid]] weight"),
        ('weight = "left"\nweight_is = "factor"', "left, a factor, by [[grid]] weight_is"),
        ('weight = "mass"\n[[release]]\nname = "tower"', "mass, an amount, by the [[release]] tables, which give it"),
        ('weight = "mass"\n[physics]\nname = "atmosphere"', 'mass, an amount, by the physics "atmosphere"'),
    ],
)
def test_what_a_grids_weight_is(tmp_path, more, expected):
    assert ("decided", f'weight of the grid "near": {expected}') in described(
        tmp_path, f'[[grid]]\nname = "near"\n{more}\n'
    )


def test_which_function_is_the_step(tmp_path):
    (tmp_path / "own.py").write_text(
        "import tidewright as tw\n@tw.physics()\ndef drift(p, field, dt):\n    p.move(1, 0)\n"
    )
    lines = described(tmp_path, '[physics]\nsource = "own.py"\n')
    (step,) = [text for _, text in lines if text.startswith("the step: ")]
    assert "drift" in step and ", by " in step


def test_many_scalars_take_a_few_short_lines(tmp_path):
    axes = {name: (name, [0.0, 1], {"units": "m"}) for name in "yx"}
    units = {"u": "m/s", "v": "m/s"} | {f"tracer{n}": ["K", "kg"][n % 2] for n in range(30)}
    xr.Dataset({name: (("y", "x"), np.zeros((2, 2)), {"units": each}) for name, each in units.items()}, axes).to_netcdf(
        tmp_path / "a.nc"
    )
    (tmp_path / "job.toml").write_text(f'[field]\nfiles = ["a.nc"]\nwind = ["u", "v"]\nscalars = {list(units)[2:]}\n')
    lines = [
        line for line in tidewright("describe", tmp_path / "job.toml").stdout.splitlines() if line.startswith("scalar")
    ]
    assert len(lines) == 4 and max(map(len, lines)) <= 102
    shown = {}
    for line in lines:
        names, traits = line.removeprefix("scalar").strip().split(" in ")
        shown |= dict.fromkeys(names.split(", "), traits.split(",")[0])
    assert shown == dict(list(units.items())[2:])
