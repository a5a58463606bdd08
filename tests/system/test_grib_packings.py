"""The usual GRIB messages are labelled and unpacked mostly without ecCodes, and mean the same as with it."""

import eccodes
import pytest
from harness import Reference
from other_formats import exact_winds, grib_messages
from wind_files import write, write_job

WINDS = exact_winds()


def digest(folder, messages):
    (folder / "a.grib").write_bytes(b"".join(messages))
    return Reference(write_job(folder, WINDS, source="grib", files=["a.grib"])).digest


def with_full_bitmap(message):
    """Such a message is left to ecCodes. Its data section stays as it is."""
    handle = eccodes.codes_new_from_message(message)
    at, points = eccodes.codes_get(handle, "offsetSection6"), eccodes.codes_get(handle, "numberOfDataPoints")
    eccodes.codes_release(handle)
    bits = ((1 << points) - 1 << -points % 8).to_bytes(-(-points // 8))
    body = message[16:at] + (6 + len(bits)).to_bytes(4) + b"\6\0" + bits + message[at + 6 :]
    return message[:8] + (16 + len(body)).to_bytes(8) + body


@pytest.mark.parametrize("packing", ["grid_simple", "grid_ccsds", "grid_complex_spatial_differencing"])
@pytest.mark.parametrize("bits", [12, 16])
def test_values_that_no_packing_holds_exactly(tmp_path, packing, bits):
    rough = WINDS.with_values(**{name: values / 1.1 for name, values in WINDS.values.items()})
    messages = grib_messages(rough, packing=packing, bitsPerValue=bits, decimalScaleFactor=3)
    assert digest(tmp_path, messages) == digest(tmp_path, map(with_full_bitmap, messages))


@pytest.mark.parametrize("edition", [1, 2])
def test_members_and_steps_of_a_forecast(tmp_path, edition):
    members = {number: exact_winds(seed) for seed, number in enumerate([0, 7, 254], 1)}
    files = [write(tmp_path / f"{number}.nc", winds).name for number, winds in members.items()]
    truth = Reference(write_job(tmp_path, WINDS, files=files)).digest
    messages = [one for number in (254, 0, 7) for one in grib_messages(members[number], edition, number=number)]
    assert digest(tmp_path, messages) == truth
