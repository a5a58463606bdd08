"""A URL's unnamed token is stored and exported if a full stop, a slash or a bracket follows on its line. The control has none.

Promise: P102, P330.
Cause: src/platform/url.cpp takes an unquoted URL to the end of its line, and sign_before_hidden() then finds a wildcard or a file's name there.
"""

from wind_lib import *

PHYSICS = """#include <tidewright/physics.hpp>
// COMMENT
namespace tw = tidewright;
struct Still {
  struct State {};
  void step(tw::Particle<State>&, const tw::Field&, double, tw::Random&) const {}
};
TIDEWRIGHT_PHYSICS(Still)
"""
URL = "https://data.example/get?madeup"


def case(comment):
    def leak():
        job = {
            "field": {"source": "double-gyre", "cells": [16, 8], "interval": 0.25},
            "time": {"start": 0.0, "end": 1.0, "step": 0.25},
            "particles": {"count": 2},
            "physics": {"source": text_file(PHYSICS.replace("COMMENT", comment), ".cpp")},
        }
        command = [PROGRAM, "run", text_file(tomli_w.dumps(job), ".toml"), "--nodes", "2", "--threads", "1"]
        subprocess.run([*command, "-o", out := new(".nc")], check=True, capture_output=True, timeout=100)
        return "the export has the token" if "madeup" in str(xr.load_dataset(out, decode_times=False).attrs) else None

    return leak


judge(
    {"words alone": case(f"See {URL}KEY9 for more")},
    sound={
        "a full stop": case(f"See {URL}KEY9 for more."),
        "a long token and a bracket": case(f"From {URL}0123456789abcdef0123456789 [1]"),
    },
)
