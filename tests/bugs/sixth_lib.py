"""client_lib, with physics in C++."""

from client_lib import *

PRESSURES = ("level", [1000.0, 850, 700, 500, 200], {"units": "hPa"})


def traced(physics, field, *seeds, **more):
    try:
        return tw.trace(physics, field, *seeds, **{"runtime": "1h", "step": "10min", "progress": False} | more)
    except tw.BadInput as error:
        raise Refused(str(error)) from None


def cpp(body, before=""):
    head = f"{before}\n#include <tidewright/physics.hpp>\nnamespace tw = tidewright;\n"
    return Path(text_file(f"{head}struct Mine {{ {body} }};\nTIDEWRIGHT_PHYSICS(Mine)\n", ".cpp"))
