"""The kernels of docs/from-parcels.md give Parcels' answers."""

import importlib
import re

import numpy as np
import tidewright as tw
from harness import ROOT


def test_its_sample_is_taken_on_the_path(tmp_path, monkeypatch):
    *blocks, call = re.findall(r"```python\n(.*?)```", (ROOT / "docs/from-parcels.md").read_text(), re.DOTALL)
    (tmp_path / "parcels_page.py").write_text("".join(blocks) + "steps = " + re.search(r"\[.*?\]", call)[0])
    monkeypatch.syspath_prepend(tmp_path)
    page = importlib.import_module("parcels_page")
    hours = (page.sea.time - page.sea.time[0].values) / np.timedelta64(1, "h")
    sea = page.sea.assign(thetao=(0 * page.sea.thetao + hours).assign_attrs(units="degC"))
    found = tw.trace(page.steps, sea, lon=20, lat=-35, depth=0, runtime="3h", step="1h", record_every="1h")
    np.testing.assert_allclose(found.temperature[0, 1:], [1, 2, 3], rtol=1e-5)
