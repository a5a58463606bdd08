"""What pip calls to install this repository: the steps of `make wheel`, in a temporary folder. It installs nothing."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

TOOLS = Path(__file__).resolve().parent


def run(*line: str | Path) -> None:
    """A step that fails has said why, and a traceback would only bury that."""
    if subprocess.run(line, env=os.environ | {"PYTHON": sys.executable}, check=False).returncode != 0:
        sys.exit(1)


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    run(TOOLS / "install-packages", "--check", "wheel")
    with tempfile.TemporaryDirectory(prefix="tidewright-") as name:
        build, bundle = Path(name, "build"), Path(name, "bundle")
        run("cmake", "--preset", "release", "-S", TOOLS.parent, "-B", build, "-DTIDEWRIGHT_TESTS=OFF")
        run("cmake", "--build", build, "--target", "tidewright")
        run(TOOLS / "bundle", build, bundle)
        run(TOOLS / "wheel", bundle, wheel_directory)
    (wheel,) = Path(wheel_directory).glob("tidewright-*.whl")
    return wheel.name
