"""The authorities for HTTPS are found where each system keeps them, and by the usual variables."""

import os
import shutil
import subprocess

import pytest
import stores
import wind_files
from harness import BINARY, PATIENCE_S

VARIABLES = ["CURL_CA_BUNDLE", "SSL_CERT_FILE", "SSL_CERT_DIR"]


@pytest.fixture
def is_trusted(tmp_path):
    """Whether a server is believed, on a system whose /etc is the folder etc. Its certificate is server/cert.pem."""
    private = ["unshare", "--mount", "--map-root-user"]
    if subprocess.run([*private, "true"], check=False).returncode != 0:
        pytest.skip("needs a mount namespace")
    winds = wind_files.flat_winds()
    wind_files.write(tmp_path / "w.nc", winds, format="NETCDF3_64BIT_OFFSET")
    (tmp_path / "etc").mkdir()
    with stores.nginx(tmp_path, tmp_path / "server", tls=True) as url:
        job = wind_files.write_job(tmp_path, winds, files=[f"{url}/w.nc"])

        def ask(**variables):
            line = [*private, "sh", "-ec", f"mount --bind {tmp_path}/etc /etc; exec {BINARY} describe {job}"]
            environment = os.environ | dict.fromkeys(VARIABLES, "") | variables
            done = subprocess.run(line, env=environment, capture_output=True, text=True, timeout=PATIENCE_S)
            assert done.returncode == 0 or "certificate" in done.stderr, done.stderr
            return done.returncode == 0

        yield ask


def test_a_server_that_nobody_vouches_for_is_refused(is_trusted):
    assert not is_trusted()


@pytest.mark.parametrize(
    "place",
    [
        "ssl/certs/ca-certificates.crt",
        "pki/tls/certs/ca-bundle.crt",
        "pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
        "ssl/ca-bundle.pem",
        "ssl/cert.pem",
        "ssl/certs/0123abcd.0",
    ],
)
def test_each_systems_place(is_trusted, tmp_path, place):
    (tmp_path / "etc" / place).parent.mkdir(parents=True)
    shutil.copy(tmp_path / "server/cert.pem", tmp_path / "etc" / place)
    assert is_trusted()


@pytest.mark.parametrize("variable", VARIABLES)
def test_each_variable(is_trusted, tmp_path, variable):
    (tmp_path / "own").mkdir()
    file = shutil.copy(tmp_path / "server/cert.pem", tmp_path / "own")
    assert is_trusted(**{variable: str(tmp_path / "own") if variable == "SSL_CERT_DIR" else file})


def test_a_variable_from_another_machine_gives_way_to_this_ones_place(is_trusted, tmp_path):
    assert not is_trusted(CURL_CA_BUNDLE="/etc/absent.crt")
    (tmp_path / "etc/ssl").mkdir()
    shutil.copy(tmp_path / "server/cert.pem", tmp_path / "etc/ssl/ca-bundle.pem")
    assert is_trusted(CURL_CA_BUNDLE="/etc/absent.crt")
