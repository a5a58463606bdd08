"""A credential goes only to the host that it is for, and never into a job or a message."""

import base64
import ssl
import subprocess
import time

import archives
import pytest
import stores
import xarray as xr
from archives import KEYS, complaint, s3_error, trace
from harness import tidewright, until
from test_moving import Pair

bucket, job, server = archives.bucket, archives.job, archives.server
WORD = "MadeUp42"
AT_HOME = {"AWS_CONFIG_FILE": "", "AWS_SHARED_CREDENTIALS_FILE": ""}


def logins(server, redirect=lambda _: False):
    """Those that each host will be sent."""
    seen = set()

    def note(request):
        login = base64.b64decode(request.headers.get("Authorization", "Basic ")[6:]).decode()
        seen.add((request.headers["Host"].split(":")[0], login))
        return redirect(request)

    server.intercept = note
    return seen


@pytest.mark.parametrize(
    "url",
    [
        *(
            f"http://HOST/wind/w.nc?user=me&{name}={WORD}"
            for name in ("passwd", "authz", "hmac", "PWD", "client_secret", "pass%77ord", "hdnts=exp=1~hmac")
        ),
        f"http://HOST/wind/w.nc?t={WORD * 3}",
        f"http://HOST/wind/w.nc?md5={WORD * 3}&expires=1999999999",
        f"http://HOST/wind/w.nc?from=http://HOST/a&jwt={WORD}",
        f"http://HOST/wind/w.nc;jsessionid={WORD}",
        f"http://HOST/wind/w.nc#access_token={WORD}",
        f"http://me:{WORD}@HOST/**/w.nc",
        f"http://localhost:a/{WORD}@HOST/wind/w.nc",
        f"{{http://HOST/a.nc,http://me:{WORD}@HOST/b.nc}}",
        f"s3://id:a/{WORD}@wind/w.nc",
    ],
)
def test_a_url_with_a_secret_is_refused_unsent_and_unrepeated(job, server, url):
    seen = logins(server)
    message = complaint(job(url.replace("HOST", server.url.removeprefix("http://"))), server.env)
    assert "netrc" in message and WORD not in message and not seen


@pytest.mark.parametrize(
    "query",
    [
        "version=2",
        "sigma=0.995&author=me&overpass=3&code=131",
        *(f"{name}={WORD * 4}" for name in ("versionId", "md5", "hash", "run")),
        "file=MERRA2_400.inst3_3d.20200101.nc4&by=a@b.org",
    ],
)
def test_a_harmless_query_is_sent(job, server, query):
    assert trace(job(f"{server.url}/wind/w.nc?{query}")) == trace(job("wind/w.nc"))


@pytest.mark.parametrize(
    ("text", "login"),
    [
        ("machine localhost login default password up", ""),
        ("machine localhost login machine password 127.0.0.1 login a password b", ""),
        ("machine 127.0.0.1 login default password machine", "default:machine"),
        ('# default login a password b\nmachine 127.0.0.1\r\n login me\r\n password "a \\"b"\r\n', 'me:a "b'),
        ("machine 127.0.0.1 login me password #1\n#machine other\nlogin you password theirs", "me:#1"),
        ('machine 127.0.0.1 login token password ""\n#machine other\nlogin you password theirs', "token:"),
        ("machine 127.0.0.1 login token\n# machine other\npassword theirs login you", "token:"),
        ("machine 127.0.0.1 login token\nlogin you password theirs", "token:"),
        ("machine 127.0.0.1 login half\nmachine 127.0.0.1 login me password own", "me:own"),
        ("macdef init\ndefault login a password b\n\nmachine 127.0.0.1 account x password up login me", "me:up"),
        ("default login any password up\nmachine 127.0.0.1 login me password own", "me:own"),
    ],
)
def test_the_login_that_netrc_gives_a_host(job, server, tmp_path, text, login):
    (tmp_path / ".netrc").write_text(text)
    seen = logins(server)
    trace(job(f"{server.url}/wind/w.nc"))
    assert seen == {("127.0.0.1", login)}


def test_the_default_login_goes_only_to_a_host_that_the_job_names(job, server, tmp_path):
    (tmp_path / ".netrc").write_text("default login made password up\n")
    mirror = server.url.replace("127.0.0.1", "localhost")
    seen = logins(
        server, lambda request: request.path == "/old/w.nc" and request.reply(302, Location=f"{mirror}/wind/w.nc")
    )
    trace(job(f"{server.url}/old/w.nc"))
    assert seen == {("127.0.0.1", "made:up"), ("localhost", "")}


def test_no_later_redirect_leads_from_https_to_http(job, server, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "cert.pem"
    options = "req -x509 -noenc -newkey ed25519 -subj /CN=localhost -addext subjectAltName=DNS:localhost".split()
    subprocess.run(["openssl", *options, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate, key)
    (tmp_path / ".netrc").write_text("machine localhost login made password up\n")
    with stores.unreliable(tmp_path) as secure:
        secure.get_request = lambda: (context.wrap_socket(secure.socket.accept()[0], server_side=True), ("", 0))
        login = f"https://localhost:{secure.server_port}/login"
        seen = logins(server, lambda request: request.path == "/old/w.nc" and request.reply(302, Location=login))
        secure.intercept = lambda request: request.reply(
            302, Location=f"http://localhost:{server.server_port}/wind/w.nc"
        )
        assert "from https:// to http://" in complaint(
            job(f"{server.url}/old/w.nc"), {"CURL_CA_BUNDLE": str(certificate)}
        )
        secure.intercept = lambda request: request.reply(302, Location=f"{server.url}/wind/w.nc")  # which the job names
        trace(job(f"{server.url}/old/w.nc"), {"CURL_CA_BUNDLE": str(certificate)})
    assert seen == {("127.0.0.1", "")}


@pytest.mark.parametrize("host", ["169.254.7.7", "0xa9fe0707", "[::ffff:169.254.7.7]", "[fe80::7]"])
def test_no_redirect_leads_to_the_machines_own_link(job, server, host):
    """The server is also the proxy, so a request that is made all the same comes to it."""
    seen = logins(server, lambda request: request.reply(302, Location=f"http://{host}/w.nc"))
    assert "metadata service" in complaint(
        job(f"{server.url}/wind/w.nc"), {"http_proxy": server.url, "no_proxy": "", "NO_PROXY": ""}
    )
    assert seen == {("127.0.0.1", "")}


def own_profile(folder, server):
    (folder / "config").write_text(
        f"[profile s3://wind]\nendpoint_url = {server.url}\naws_access_key_id = OWN\naws_secret_access_key = made-up\n"
    )
    return server.env | {"AWS_CONFIG_FILE": str(folder / "config")}


def signatures(server):
    seen = []
    server.intercept = lambda request: seen.append(request.headers["Authorization"])
    return seen


@pytest.mark.parametrize("variable", ["AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"])
@pytest.mark.parametrize("spoil", [lambda path: path.symlink_to("unmounted/config"), lambda path: path.mkdir()])
def test_settings_that_cannot_be_read_are_not_empty(job, server, tmp_path, variable, spoil):
    spoil(tmp_path / "config")
    seen = signatures(server)
    assert f"{variable}=/dev/null" in complaint(
        job("s3://wind/w.nc"), server.env | {variable: str(tmp_path / "config")}
    )
    assert not seen
    assert trace(job("s3://wind/w.nc"), server.env | {variable: str(tmp_path / "none")}) == trace(job("wind/w.nc"))


@pytest.mark.parametrize(
    "url", ["s3://./wind/w.nc", "s3://../wind/w.nc", "s3://public/../wind/w.nc", "s3://public/a/.././../wind/w.nc"]
)
def test_dots_do_not_lead_to_another_bucket(job, server, tmp_path, url):
    seen = signatures(server)
    assert "bucket" in complaint(job(url), own_profile(tmp_path, server))
    assert not seen


def test_no_keys_are_sent_if_none_are_to_be_even_for_a_buckets_own_profile(job, server, tmp_path):
    seen = signatures(server)
    trace(job("s3://wind/w.nc"), own_profile(tmp_path, server) | {"AWS_NO_SIGN_REQUEST": "true"})
    assert set(seen) == {None}


def identity(folder, endpoint):
    (folder / "identity").write_text(WORD)
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_WEB_IDENTITY_TOKEN_FILE": str(folder / "identity"),
        "AWS_ROLE_ARN": "arn:aws:iam::1:role/made-up",
    }


@pytest.mark.parametrize("keys", [KEYS, {}])
def test_an_endpoint_with_no_scheme_is_spoken_to_by_tls(job, server, tmp_path, keys):
    first_bytes = set()
    server.verify_request = lambda connection, _: first_bytes.add(connection.recv(1))  # and hangs up
    complaint(job("s3://wind/w.nc"), identity(tmp_path, server.url.removeprefix("http://")) | keys)
    assert first_bytes == {b"\x16"}


def test_a_token_in_place_of_its_files_name_is_not_repeated(job, server, tmp_path):
    container = {"AWS_ENDPOINT_URL": server.url, "AWS_CONTAINER_CREDENTIALS_FULL_URI": server.url}
    for env, variable in (
        (identity(tmp_path, server.url), "AWS_WEB_IDENTITY_TOKEN_FILE"),
        (container, "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
    ):
        message = complaint(job("s3://wind/w.nc"), env | {variable: WORD})
        assert variable in message and WORD not in message


@pytest.mark.parametrize("status", [429, 400])
def test_a_token_service_that_throttles_is_waited_for(job, server, tmp_path, status):
    asked = []

    def issue(request):
        if request.command != "POST":
            return False
        asked.append(time.monotonic())
        if asked[-1] < asked[0] + 1:
            return s3_error(request, status, "Throttling", Retry_After="1")
        return request.reply(200, b"<AccessKeyId>ID</AccessKeyId><SecretAccessKey>made-up</SecretAccessKey>")

    server.intercept = issue
    assert trace(job("s3://wind/w.nc"), identity(tmp_path, server.url)) == trace(job("wind/w.nc"))
    assert asked[1] >= asked[0] + 1


def test_s3_may_redirect_to_itself_but_not_to_another_server(job, server):
    server.intercept = lambda it: (
        "?" not in it.path
        and s3_error(it, 307, "TemporaryRedirect", Location=f"{server.url}{it.path}?rk=1")
        or archives.listing(it)
    )
    assert trace(job("s3://wind/w.nc"), server.env) == trace(job("wind/w.nc"))
    with stores.unreliable(server.root) as other:
        seen = signatures(other)
        server.intercept = lambda it: s3_error(it, 307, "TemporaryRedirect", Location=other.url + it.path)
        assert "another server" in complaint(job("s3://wind/w.nc"), server.env)
    assert not seen


def test_a_stale_link_for_a_folder_of_settings_is_no_folder(job, server, tmp_path):
    (tmp_path / ".aws").symlink_to("elsewhere/me/.aws")
    assert trace(job("s3://wind/w.nc"), server.env | AT_HOME) == trace(job("wind/w.nc"))
    (tmp_path / "elsewhere").mkdir()  # as a mount point is
    assert "=/dev/null" in complaint(job("s3://wind/w.nc"), server.env | AT_HOME)


def test_an_export_made_without_a_cluster_hides_a_urls_parameters(job, server, tmp_path):
    tidewright("reference", job(f"{server.url}/wind/w.nc?k={WORD}"), "-o", tmp_path / "out.nc")
    said = str(xr.load_dataset(tmp_path / "out.nc").attrs)
    assert "w.nc?..." in said and WORD not in said


def test_a_secret_that_is_not_recognised_reaches_no_reader_or_log(job, server, start_cluster, tmp_path):
    cluster, reader = start_cluster(2), ["--cluster", tmp_path / "reader.toml"]
    cluster("share", "-o", reader[1])
    path = job(f"{server.url}/wind/w.nc?k={WORD}")
    server.intercept = lambda request: archives.listing(request) if WORD in request.path else request.reply(403)
    tidewright("export", job_id := cluster.trace(path), "-o", tmp_path / "out.nc", *reader)
    said = str(xr.load_dataset(tmp_path / "out.nc").attrs)
    assert "w.nc?..." in said and WORD not in said
    assert cluster.read(job_id) == trace(path)

    # A repair says which file it waits for.
    cluster.down()
    for chunks in cluster.folder.glob("nodes/*/data/*.chunks"):
        chunks.unlink()
    server.intercept = lambda request: request.reply(404)
    cluster.up(cache_disk=0)
    until(lambda: "w.nc?" in cluster.status(job_id)["reason"], "the repair waits for the wind")
    assert WORD not in tidewright("status", job_id, *reader, expect=None).stdout
    logs = list(cluster.folder.rglob("*log"))
    assert logs and not any(WORD in log.read_text() for log in logs)


def test_a_urls_parameters_are_stored_only_sealed_and_outlive_a_move(job, server, tmp_path):
    path = job(f"{server.url}/wind/w.nc?k={WORD}")
    server.intercept = lambda request: archives.listing(request) if WORD in request.path else request.reply(403)
    with Pair(tmp_path / "pair").init() as pair:
        job_id = pair.trace(path)
    assert not [file for file in pair.folder.rglob("*") if file.is_file() and WORD.encode() in file.read_bytes()]
    pair.move()
    for chunks in (lost := list(pair.folder.rglob("*.chunks"))):
        chunks.unlink()
    with pair:
        pair.wait(job_id)
        assert lost and pair.read(job_id) == trace(path)


@pytest.mark.parametrize("opening", ["\n", "\\\n  "])
def test_a_url_that_is_wrapped_in_triple_quotes_is_hidden(job, server, tmp_path, opening):
    path = job(url := f"{server.url}/wind/w.nc?run=a")
    path.write_text(path.read_text().replace(f'"{url}"', f'"""{opening}{url}\\\n  &k={WORD}"""'))
    assert WORD in path.read_text()
    tidewright("reference", path, "-o", tmp_path / "out.nc")
    assert WORD not in str(xr.load_dataset(tmp_path / "out.nc").attrs)


def test_no_comment_is_stored_or_exported(job, server, start_cluster, tmp_path):
    path = job(url := f"{server.url}/wind/w.nc?run=a")
    others = [f"{url} b&k={WORD}", f"{url}&k=my {WORD}", f"'{url}'b'&k={WORD}'", f"http://host/a b.nc?k={WORD}"]
    others.append(f"HTTPS://me:my {WORD}@host/w.nc")
    others += [f"https://me:12/{WORD}@host/w.nc", f"https://me:{WORD}#1@host/w.nc?run=1", f"s3://ID:{WORD}@bucket/w.nc"]
    others += [f"{url} or ftp://me:{WORD}@host/w.nc", f"http://host:80/w.nc?user=me@home&k={WORD}"]
    others += [f"https://Jo Bloggs:{WORD}@host/w.nc", f"https://tok/{WORD}@host/w.nc", f"the password {WORD}"]
    others.append(f'"""https://me:{WORD}@host/w.nc"""  # ask bob@host')
    plain = 'inputs = ["a # b", \'c\\\', "\\"#", """\n# d\n"""]\n' + path.read_text()
    commented = plain.replace("[time]", f"[time]  # {others[-1]}")
    path.write_text("".join(f"# It's from {each}\n" for each in others) + commented + f"#{others[0]}")
    cluster = start_cluster(2)
    cluster("export", cluster.trace(path), "-o", tmp_path / "there.nc")
    tidewright("reference", path, "-o", tmp_path / "here.nc")
    for name in ("here.nc", "there.nc"):
        assert xr.load_dataset(tmp_path / name).tidewright_job == plain.replace("?run=a", "?...")
    cluster.down()
    assert not [file for file in cluster.folder.rglob("*") if file.is_file() and WORD.encode() in file.read_bytes()]


@pytest.mark.parametrize("first", ["run='a'", "run=my run"])
def test_a_space_or_an_apostrophe_does_not_end_what_is_hidden(job, server, start_cluster, tmp_path, first):
    cluster = start_cluster(2)
    job_id = cluster.trace(path := job(f"{server.url}/wind/w.nc?{first}&k={WORD}"))
    tidewright("reference", path, "-o", tmp_path / "out.nc")
    assert WORD not in str(xr.load_dataset(tmp_path / "out.nc").attrs)
    cluster.down()
    for chunks in cluster.folder.glob("nodes/*/data/*.chunks"):
        chunks.unlink()
    server.intercept = lambda request: request.reply(404)
    cluster.up(cache_disk=0)
    until(lambda: "w.nc?" in cluster.status(job_id)["reason"], "the repair waits for the wind")
    assert WORD not in cluster.status(job_id)["reason"]
    cluster.down()
    assert not [file for file in cluster.folder.rglob("*") if file.is_file() and WORD.encode() in file.read_bytes()]
