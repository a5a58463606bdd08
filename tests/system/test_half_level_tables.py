"""A table of half levels, as spreadsheets save it, gives the clean table's result."""

import numpy as np
import pytest
from harness import Reference, tidewright
from model_levels import HALF_AP, HALF_B, write, write_job

CLEAN = "n,a [Pa],b\n" + "".join(f"{n},{a},{b}\n" for n, (a, b) in enumerate(zip(HALF_AP, HALF_B, strict=True)))
FORMS = {
    "decimal commas": CLEAN.replace(",", ";").replace(".", ","),
    "tabs and CR": CLEAN.replace(",", "\t").replace("\n", "\r"),
    "a title and empty rows": "\ufeffL8 model levels,,\n,,\n" + CLEAN + ",,\n",
}


@pytest.fixture
def job(tmp_path):
    write(tmp_path / "a.nc", np.arange(1, len(HALF_B)), long_name="model_level_number")
    (tmp_path / "half.csv").write_text(CLEAN)
    return write_job(tmp_path, field={"half_levels": "half.csv", "level_one": "top", "surface_pressure": "ps"})


@pytest.mark.parametrize("form", FORMS)
def test_a_table_as_it_is_saved_gives_the_clean_result(job, tmp_path, form):
    expected = Reference(job).digest
    (tmp_path / "half.csv").write_bytes(FORMS[form].encode())
    assert Reference(job).digest == expected


def test_a_separator_of_thousands_is_not_taken_for_a_decimal_mark(job, tmp_path):
    (tmp_path / "half.csv").write_text("a;b\n0;0\n2,000;0.25\n9000;0.5\n0;1\n")
    assert "line 3: '2,000' could be 2000 or 2.0000" in tidewright("reference", job, expect=2).stderr
