"""wind_lib's judge, for the Python package that lies beside the program's build."""

from wind_lib import *

os.environ["TIDEWRIGHT_BIN"] = PROGRAM
sys.path.insert(0, str(Path(PROGRAM).parents[2] / "python"))
import tidewright as tw  # noqa: E402


def in_python(field, physics=tw.rk4, **arguments):
    """The first trajectory's records, as wind_lib's trace() gives them."""
    try:
        result = tw.trace(physics, field, **{"runtime": "1d", "step": "10min", "progress": False} | arguments)
    except tw.BadInput as error:
        raise Refused(str(error)) from None
    records = result.isel(trajectory=0).to_dataframe().dropna(subset="lon").rename(columns={"lon": "x", "lat": "y"})
    return records.assign(status=result.status.flag_meanings.split()[int(result.status[0])])
