"""A URL with a password is refused, so its line is commented out. The password is then in the export's `tidewright_job` if it has a slash,
if it has `#` or `;` and the URL has parameters, or if the scheme is s3 or ftp.

Promise: docs/reading.md: credentials "never enter a job or a log".
Cause: src/platform/url.cpp, without_secrets() and without_secrets_to_its_end(), heed only http and https, look for "@" only before the
first slash, and cut the parameters first, which may take the "@" away.
"""

from wind_lib import *

wind, seeds = save(box()), text_file("x,y\n10,20\n")


def case(url):
    def run():
        job = text_file(
            f'[field]\n# files = "{url}"\nfiles = "{wind}"\n[time]\nruntime = "1h"\nstep = "10min"\n'
            f'[particles]\nfile = "{seeds}"\n[physics]\nname = "rk4"\n',
            ".toml",
        )
        done = subprocess.run([PROGRAM, "reference", job, "-o", out := new(".nc")], capture_output=True, text=True)
        if done.returncode == 2:
            raise Refused(done.stderr)
        line = xr.load_dataset(out).tidewright_job
        return "the export has " + line.splitlines()[1] if "MadeUp" in line else None

    return run


judge(
    {"a plain password": case("https://me:MadeUp@host.example/w.nc")},
    {
        "a slash": case("https://me:ab/MadeUp@host.example/w.nc"),
        "a hash sign": case("https://me:MadeUp#1@host.example/w.nc?run=1"),
        "a bucket": case("s3://ID:MadeUp@bucket/w.nc"),
        "ftp": case("ftp://me:MadeUp@host.example/w.nc"),
    },
)
