"""Writes a field as GRIB: each file in its own edition, each message in its own packing, and all of them shuffled among files."""

import itertools

import eccodes
import numpy as np

PACKINGS = {
    1: ["grid_simple", "grid_second_order"],
    2: ["grid_simple", "grid_ccsds", "grid_jpeg", "grid_ieee", "grid_complex", "grid_complex_spatial_differencing"],
}
MISSING = 9999


def _message(random, truth, form, lead_h, name, member, snapshot, level):
    edition, by_columns = form
    x, y = (points[::-1] if flip else points for points, flip in zip(truth.axes[:2], truth.descending, strict=False))
    east = [point % 360 if edition == 2 else (point + 180) % 360 - 180 for point in x]
    start = truth.date(truth.times[snapshot] - 3600 * lead_h)
    ensemble = {"productDefinitionTemplateNumber": 1} if edition == 2 else {"localDefinitionNumber": 1}
    keys = (ensemble | {"number": 3 * member} if truth.members > 1 else {}) | {
        "dataDate": int(start.strftime("%Y%m%d")),
        "dataTime": 100 * start.hour,
        "step": lead_h,
        "shortName": name,
        "typeOfLevel": "isobaricInhPa",
        "level": int(truth.axes[2][level]),
        "Ni": len(x),
        "Nj": len(y),
        "iScansNegatively": int(truth.descending[0]),
        "jScansPositively": int(not truth.descending[1]),
        "jPointsAreConsecutive": int(by_columns),
        "longitudeOfFirstGridPointInDegrees": east[0],
        "longitudeOfLastGridPointInDegrees": east[-1],
        "latitudeOfFirstGridPointInDegrees": y[0],
        "latitudeOfLastGridPointInDegrees": y[-1],
        "iDirectionIncrementInDegrees": abs(x[1] - x[0]),
        "jDirectionIncrementInDegrees": abs(y[1] - y[0]),
        "bitsPerValue": random.choice([14, 16, 21, 24]),
    }
    values = truth.values[name][member, snapshot, level] * (100 if name == "w" else 1)
    values = np.flip(values, [1 - axis for axis in range(2) if truth.descending[axis]])
    values = np.nan_to_num(values.T if by_columns else values, nan=MISSING).ravel()
    keys["bitmapPresent"] = int(MISSING in values)

    for packing in (random.choice(PACKINGS[edition]), "grid_simple"):
        handle = eccodes.codes_grib_new_from_samples(f"regular_ll_pl_grib{edition}")
        for key, value in keys.items():
            eccodes.codes_set(handle, key, value)
        eccodes.codes_set_values(handle, values)
        eccodes.codes_set(handle, "packingType", packing)
        message = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
        handle = eccodes.codes_new_from_message(message)
        is_exact = np.array_equal(eccodes.codes_get_values(handle), values)  # some packings round
        eccodes.codes_release(handle)
        if is_exact:
            return message
    raise AssertionError("no packing holds these values")


def write_grib(random, truth, folder):
    """Returns the keys of [field] that say where the files are."""
    together = random.random() < 0.5
    forms = [(random.choice([1, 2]), random.random() < 0.2) for _ in range(random.randint(1, 3))]
    files = {}
    for name, snapshot in itertools.product(truth.values, range(len(truth.times))):
        number, lead_h = random.randrange(len(forms)), random.choice([0, 0, 3, 48])
        for member, level in itertools.product(range(truth.members), range(len(truth.axes[2]))):
            message = _message(random, truth, forms[number], lead_h, name, member, snapshot, level)
            files.setdefault(folder / f"m{0 if together else member}-{number}.grib", []).append(message)
    for path, messages in files.items():
        random.shuffle(messages)
        path.write_bytes(bytes(random.choice([0, 0, 7])).join(messages))
    return {"source": "grib", "files": [f"m{member}-*.grib" for member in range(1 if together else truth.members)]}
