"""Sound or plainly wrong arguments raise AttributeError, UnicodeDecodeError or a bare ValueError from within the package.

Promises: P70 ("Failures raise `TidewrightError` or `BadInput`"), P52.
Cause: unchecked input in python/tidewright: cluster.py, _ids(); exports.py, open_dataset(); job_file.py, _load(); field_file.py, write_field().
"""

from user_lib import A_DAY, Path, job_file, judge, pd, saved, trace, tw, wind

WIND = saved(wind(), ".nc")
JOB = job_file(WIND, particles={"count": 5, "region": [[2, 4], [-1, 1]]})
LATIN = saved("# Zürich\n".encode("latin-1") + Path(JOB).read_bytes(), ".toml")


def behaves(call):
    def case():
        try:
            call()
        except tw.TidewrightError:
            pass
        except Exception as error:
            return f"raises {type(error).__name__}: {error}"
        return None

    return case


judge(
    {
        "a range of ids": behaves(lambda: tw.reference(JOB, ids=range(2))),
        "no such file": behaves(lambda: tw.reference("none.toml")),
    },
    {
        "a list of ids": behaves(lambda: tw.reference(JOB, ids=[1, 2])),
        "opening a wind file": behaves(lambda: tw.open_dataset(WIND)),
        "a job file in Latin-1": behaves(lambda: tw.reference(LATIN, {"particles.count": 3})),
        "an unused scalar date with a zone": behaves(
            lambda: trace(
                tw.rk4, wind().assign_coords(made=pd.Timestamp("2020-01-01", tz="UTC")), lon=5, lat=0, **A_DAY
            )
        ),
    },
)
