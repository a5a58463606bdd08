"""A line that is commented out has a URL with a login in triple quotes, and a later "@". The export's `tidewright_job` then loses the lines
from a later comment to the next triple quotes, here `step` and `[particles]`.

Promise: docs/exports.md: it is "The job file after `--set`". A regression from the fix of fifteenth-03.
Cause: src/platform/url.cpp, without_secrets(), first cuts the comment's end with its closing quotes, so closing_quote() looks beyond the line.
"""

import tomllib

from wind_lib import *

wind, seeds = save(box()), text_file("x,y\n10,20\n")


def case(comment):
    def run():
        text = (
            f'[field]\n# {comment}\nfiles = "{wind}"\n[time]\nruntime = "1h"  # short\nstep = "10min"\n'
            f'[particles]\nfile = """{seeds}"""\n[physics]\nname = "rk4"\n'
        )
        subprocess.run([PROGRAM, "reference", text_file(text, ".toml"), "-o", out := new(".nc")], check=True)
        kept = xr.load_dataset(out).tidewright_job
        return None if tomllib.loads(kept) == tomllib.loads(text) else f"the export has {tomllib.loads(kept)}"

    return run


url = "https://me:MadeUp@host.example/w.nc"
judge(
    {"single quotes": case(f'files = "{url}"  # ask bob@host.example'), "no address": case(f'files = """{url}"""')},
    sound={"triple quotes and an address": case(f'files = """{url}"""  # ask bob@host.example')},
)
