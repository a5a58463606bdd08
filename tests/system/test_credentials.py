"""Credentials come from where the clouds' own tools find them, are renewed, and go only to their own server."""

import base64
import datetime
import json
import subprocess
import time

import archives
import pytest
import stores
from archives import KEYS, complaint, form_of, listing, s3_error, trace
from harness import until
from other_formats import as_dataset, exact_winds, write_zarr
from wind_files import write_job

bucket, job, server = archives.bucket, archives.job, archives.server


# Each follows a plain endpoint on loopback, so that no request goes elsewhere if the rest is misread.
AWS_CONFIGS = {
    "unused services": (
        "{url}\n[services lab]\ns3 =\n  endpoint_url = {url}\nsts =\n  endpoint_url = {url}/other",
        KEYS,
    ),
    "endpoint under services": (
        "{url}/other\nservices = lab\n[services lab]\ns3 =\n  endpoint_url = {url}",
        KEYS,
    ),
    "endpoint under s3": ("{url}/other\ns3 =\n  endpoint_url = {url}", KEYS),
    "colon": ("{url}\nregion: us-east-1", KEYS),
    "capitals": ("{url}" + "".join(f"\n{name} = {value}" for name, value in KEYS.items()), {}),
}


@pytest.mark.parametrize("case", AWS_CONFIGS)
def test_a_config_file_that_the_aws_tools_read(job, server, tmp_path, case):
    def guard(request):
        if request.path.startswith("/other"):
            return s3_error(request, 400, "NotTheEndpointForS3")
        return "Authorization" not in request.headers and s3_error(request, 403, "AccessDenied")

    server.intercept = guard
    expected = trace(job("s3://wind/w.nc"), server.env)
    text, keys = AWS_CONFIGS[case]
    (config := tmp_path / "config").write_text(f"[default]\nendpoint_url = {text.format(url=server.url)}\n")
    env = keys | {"AWS_CONFIG_FILE": str(config)}
    if not case.startswith("endpoint under"):  # which the variable would override
        env["AWS_ENDPOINT_URL"] = server.url
    assert trace(job("s3://wind/w.nc"), env) == expected


def test_a_job_that_pauses_for_an_expired_token_says_so(job, server, start_cluster, tmp_path):
    def expired(request):
        return request.headers["x-amz-security-token"] == "old" and s3_error(request, 400, "ExpiredToken")

    server.intercept = expired
    keys = f"[default]\naws_access_key_id = {stores.KEY_ID}\naws_secret_access_key = {stores.SECRET}\n"
    (credentials := tmp_path / "credentials").write_text(keys + "aws_session_token = old\n")
    env = {"AWS_ENDPOINT_URL": server.url, "AWS_SHARED_CREDENTIALS_FILE": str(credentials)}
    cluster = start_cluster(2, env=stores.NO_AWS | env)
    job_id = cluster("submit", job("s3://wind/w.nc"), env=server.env).stdout.strip()
    reason = until(lambda: "w.nc" in (text := cluster.status(job_id)["reason"]) and text, "it pauses")

    credentials.write_text(keys + "aws_session_token = new\n")
    cluster.wait(job_id)
    assert cluster.read(job_id) == trace(job("wind/w.nc"))
    assert any(word in reason.lower() for word in ("expired", "token", "keys"))


def keys(name, seconds=3600):
    zone = datetime.timezone(datetime.timedelta(hours=2))
    end = datetime.datetime.now(zone) + datetime.timedelta(seconds=seconds)
    return {
        "AccessKeyId": name,
        "SecretAccessKey": stores.SECRET,
        "SessionToken": f"of/{name}+",
        "Expiration": end.isoformat(),
    }


def signer_of(request):
    return request.headers.get("Authorization", "=").split("=")[1].split("/")[0]


def script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o700)
    return path


@pytest.fixture
def issuer(tmp_path):
    """AWS's token service, and the metadata services of a container and an instance."""

    def answer(request):
        running.asked.append(request)
        if request.command == "POST":
            form = form_of(request)
            name = f"{signer_of(request) or form['WebIdentityToken']}.{form['RoleArn']}{form.get('ExternalId', '')}"
            return request.reply(200, "".join(f"<{tag}>{text}</{tag}>" for tag, text in keys(name).items()).encode())
        if (request.command, request.path) == ("PUT", "/latest/api/token"):
            return request.reply(200, b"pass")
        if "pass" not in (request.headers["X-aws-ec2-metadata-token"], request.headers["Authorization"]):
            return request.reply(401)
        if request.path == "/latest/meta-data/iam/security-credentials/":
            return request.reply(200, b"instance")
        return request.reply(
            200, json.dumps(keys(request.path.split("/")[-1])).replace("SessionToken", "Token").encode()
        )

    with stores.unreliable(tmp_path) as running:
        running.intercept, running.asked = answer, []
        yield running


@pytest.fixture
def configure(server, issuer, tmp_path):
    """Writes AWS's config file, and returns the variables for it. Every endpoint is on loopback."""

    def with_text(text, **more):
        places = {"issuer": issuer.url, "server": server.url, "home": tmp_path}
        (tmp_path / "config").write_text(text.format(**places))
        env = {"AWS_CONFIG_FILE": str(tmp_path / "config"), "PATH": f"{tmp_path}:/usr/bin:/bin"}
        env |= {"AWS_ENDPOINT_URL": server.url, "AWS_ENDPOINT_URL_STS": issuer.url}
        return stores.NO_AWS | env | {name: value.format(**places) for name, value in more.items()}

    return with_text


OWN = "aws_access_key_id = own\naws_secret_access_key = s\n"
INSTANCE = {"AWS_EC2_METADATA_SERVICE_ENDPOINT": "{issuer}/"}
CONTAINER = {
    "AWS_CONTAINER_CREDENTIALS_FULL_URI": "{issuer}/pod",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "{home}/token",
}
# By the key that must sign.
SOURCES = {
    "program": ("credential_process = '{home}/aws' configure export-credentials --profile default", {}),
    "program.sso": ("role_arn = sso\nsource_profile = a b\n[profile 'a b']\nsso_session = x\nsso_role_name = y", {}),
    "own.self": (OWN + "role_arn = self\nsource_profile = default", {}),
    "own.b.aX": (
        "role_arn=a\nexternal_id=X\nsource_profile=b\n[profile b]\nrole_arn=b\nsource_profile=c\n[profile c]\n" + OWN,
        {},
    ),
    "pass.web": ("role_arn = web\nweb_identity_token_file = {home}/token", {}),
    "pass.pod": ("", {"AWS_ROLE_ARN": "pod", "AWS_WEB_IDENTITY_TOKEN_FILE": "{home}/token"}),
    "pod": ("", CONTAINER),
    "instance": ("ec2_metadata_service_endpoint = {issuer}", {}),
    "instance.r": ("role_arn = r\ncredential_source = Ec2InstanceMetadata", INSTANCE),
}


@pytest.mark.parametrize("key", SOURCES)
def test_each_source_of_aws_keys(job, server, issuer, configure, tmp_path, key):
    (tmp_path / "token").write_text("pass\n")
    script(
        tmp_path / "aws",
        f"""[ "$1 $2 $3" = 'configure export-credentials --profile' ] && echo '{json.dumps(keys("program"))}'""",
    )
    seen = set()
    server.intercept = lambda request: seen.add((signer_of(request), request.headers["x-amz-security-token"]))
    text, more = SOURCES[key]
    assert trace(job("s3://wind/w.nc"), configure(f"[default]\n{text}\n", **more)) == trace(job("wind/w.nc"))
    assert seen == {(key, f"of/{key}+")}
    assert len(issuer.asked) <= 8  # once to check the job, and once to run it
    assert all("/sts/" in each.headers["Authorization"] for each in issuer.asked if "X-Amz-Date" in each.headers)


def test_a_metadata_service_that_is_turned_off_is_not_asked(job, issuer, configure):
    trace(job("s3://wind/w.nc"), configure("", AWS_EC2_METADATA_DISABLED="true", **INSTANCE))
    assert not issuer.asked


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("credential_process = echo hunter2", "gave no AccessKeyId"),
        ("credential_process = echo hunter2 >&2; false", "failed"),
        ("credential_process = yes hunter2", "printed too much"),
        ("role_arn = r\nsource_profile = default", "circle"),
        ("role_arn = r\nsource_profile = other", "source_profile"),
        ("hunter2", "line 2 of"),
    ],
)
def test_a_source_that_fails_is_named_and_not_quoted(job, configure, text, words):
    said = complaint(job("s3://wind/w.nc"), configure(f"[default]\n{text}\n"))
    assert words in said
    assert "hunter2" not in said


@pytest.mark.parametrize("is_announced", [True, False])
def test_keys_are_renewed_before_they_expire_and_when_they_are_turned_down(
    job, server, configure, tmp_path, is_announced
):
    (tmp_path / "keys").write_text(json.dumps(keys("old", 2 if is_announced else 3600)))
    seen = []

    def guard(request):
        seen.append(signer_of(request))
        (tmp_path / "keys").write_text(json.dumps(keys("new")))
        if seen[-1] == "old":
            return time.sleep(1.1) if is_announced else s3_error(request, 400, "ExpiredToken")
        return False

    server.intercept = guard
    env = configure("[default]\ncredential_process = cat {home}/keys\n")
    assert trace(job("s3://wind/w.nc"), env) == trace(job("wind/w.nc"))
    assert (seen[0], seen[-1]) == ("old", "new")


def test_anonymous_and_requester_pays_buckets(job, server):
    expected = trace(job("wind/w.nc"))
    for variable, value, is_refused in [
        ("AWS_NO_SIGN_REQUEST", "true", lambda request: "Authorization" in request.headers),
        (
            "AWS_REQUEST_PAYER",
            "requester",
            lambda request: "x-amz-request-payer" not in request.headers["Authorization"],
        ),
    ]:
        server.intercept = lambda request, test=is_refused: test(request) and s3_error(request, 403, "AccessDenied")
        assert f"{variable}={value}" in complaint(job("s3://wind/w.nc"), server.env)
        assert trace(job("s3://wind/w.nc"), server.env | {variable: value}) == expected


def test_a_bucket_with_its_own_profile_gets_nothing_of_the_others(bucket, server, configure, tmp_path):
    (tmp_path / ".netrc").write_text("default login made password up\n")
    for name in ("open", "paid"):
        (tmp_path / name).symlink_to(bucket)
    seen = set()

    def note(request):
        seen.add((request.server.url, request.path, signer_of(request), request.headers["x-amz-request-payer"]))

    with stores.unreliable(tmp_path) as other:
        server.intercept = other.intercept = note
        text = f"[profile s3://open]\nendpoint_url = {other.url}\n"
        text += f"[profile s3://paid]\nendpoint_url = {other.url}\nrequest_payer = requester\n{OWN}"
        files = [f"s3://{name}/w.nc" for name in ("wind", "open", "paid")]
        trace(write_job(tmp_path, exact_winds(), files=files), configure(text, **KEYS))
    assert seen == {
        (server.url, "/wind/w.nc", stores.KEY_ID, None),
        (other.url, "/open/w.nc", "", None),
        (other.url, "/paid/w.nc", "own", "requester"),
    }


@pytest.fixture
def google(server, issuer, tmp_path):
    """Makes the servers Google's. `google(credentials)` returns the variables for them."""

    def issue(request):
        issuer.asked.append(request)
        return request.reply(
            200, json.dumps({"access_token": f"bearer-{len(issuer.asked)}", "expires_in": 3599}).encode()
        )

    def guard(request):
        token = request.headers.get("Authorization", "")
        if token.startswith("Bearer bearer-") and token not in server.revoked:
            return listing(request)
        return s3_error(request, 401, "AuthenticationRequired", f"<Details>{token}</Details>")

    def with_credentials(**credentials):
        env = {"CLOUDSDK_API_ENDPOINT_OVERRIDES_STORAGE": f"{server.url}/storage/v1/", "CLOUDSDK_CONFIG": str(tmp_path)}
        if credentials:
            (tmp_path / "application_default_credentials.json").write_text(
                json.dumps(credentials | {"token_uri": issuer.url})
            )
        return stores.NO_AWS | env

    server.intercept, issuer.intercept, server.revoked = guard, issue, set()
    return with_credentials


USER = {"type": "authorized_user", "client_id": "i", "client_secret": "s", "refresh_token": "1//" + stores.SECRET}


@pytest.mark.parametrize("name", ["*.nc", "w.zarr"])
def test_a_public_bucket_of_google(job, bucket, server, google, issuer, name):
    write_zarr(bucket / "w.zarr", as_dataset(exact_winds()), version=2, chunks=(1, 3, 19, 18))
    server.intercept = lambda request: request.reply(500) if "Authorization" in request.headers else listing(request)
    expected = trace(job(f"wind/{name}"))
    assert trace(job(f"gs://wind/{name}"), google()) == expected
    for more in ({"STORAGE_EMULATOR_HOST": server.url}, {"GS_NO_SIGN_REQUEST": "YES"}):
        assert trace(job(f"gs://wind/{name}"), google(**USER) | more) == expected
    assert not issuer.asked


def test_a_users_token_is_renewed_and_kept_nowhere(job, server, google, issuer, start_cluster):
    assert "application-default login" in complaint(job("gs://wind/w.nc"), google())
    server.revoked = {"Bearer bearer-1", "Bearer bearer-3"}  # the first of `submit`, and of a node
    cluster = start_cluster(2, env=(env := google(**USER)))
    job_id = cluster("submit", job("gs://wind/w.nc"), env=env).stdout.strip()
    cluster.wait(job_id)
    assert cluster.read(job_id) == trace(job("wind/w.nc"))
    assert form_of(issuer.asked[0]) | {"type": "authorized_user"} == USER | {"grant_type": "refresh_token"}
    cluster.down()
    for path in cluster.folder.rglob("*"):
        assert not path.is_file() or not any(each in path.read_bytes() for each in (b"bearer-", stores.SECRET.encode()))


def test_an_error_that_repeats_the_token_is_not_shown(job, server, google):
    server.revoked = {f"Bearer bearer-{n}" for n in range(100)}
    said = complaint(job("gs://wind/*.nc"), google(**USER))
    assert "Google credentials" in said
    assert "bearer-" not in said


def test_a_service_account_signs_for_its_token(job, google, issuer, tmp_path):
    subprocess.run(["openssl", "genrsa", "-out", key := tmp_path / "key.pem"], check=True, capture_output=True)
    trace(job("gs://wind/w.nc"), google(type="service_account", client_email="a@b", private_key=key.read_text()))
    signed, signature = form_of(issuer.asked[0])["assertion"].rsplit(".", 1)
    (tmp_path / "signature").write_bytes(base64.urlsafe_b64decode(signature + "=="))
    check = ["openssl", "dgst", "-sha256", "-prverify", key, "-signature", tmp_path / "signature"]
    subprocess.run(check, input=signed.encode(), check=True, capture_output=True)
    claims = json.loads(base64.urlsafe_b64decode(signed.split(".")[1] + "=="))
    assert (claims["iss"], claims["aud"], claims["exp"] - claims["iat"]) == ("a@b", issuer.url, 3600)
    assert claims["scope"].endswith("devstorage.read_only")
    assert "private_key" in complaint(job("gs://wind/w.nc"), google(type="service_account", private_key="x"))


def test_googles_other_sources(job, google, issuer, tmp_path):
    trace(job("gs://wind/w.nc"), google() | {"GCE_METADATA_HOST": issuer.url.removeprefix("http://")})
    assert {each.headers["Metadata-Flavor"] for each in issuer.asked} == {"Google"}
    script(tmp_path / "gcloud", "echo bearer-of-gcloud")
    trace(job("gs://wind/w.nc"), google(type="external_account") | {"PATH": str(tmp_path)})


def test_no_proxy_sees_what_a_metadata_service_is_told_or_tells(job, configure, google, issuer, tmp_path):
    (tmp_path / "token").write_text("pass")
    answer = json.dumps(keys("any") | {"access_token": "bearer-1"}).encode()
    issuer.intercept = lambda request: issuer.asked.append(request) or request.reply(200, answer)
    with stores.unreliable(tmp_path) as proxy:
        seen = []
        proxy.intercept = lambda request: seen.append(request.path) or request.reply(403)
        for url, env in (
            ("s3://wind/w.nc", configure("", **CONTAINER)),
            ("s3://wind/w.nc", configure("", **INSTANCE)),
            ("gs://wind/w.nc", google() | {"GCE_METADATA_HOST": issuer.url.removeprefix("http://")}),
        ):
            issuer.asked.clear()
            complaint(job(url), env | {"http_proxy": proxy.url, "no_proxy": "", "NO_PROXY": ""})
            assert issuer.asked
    assert seen and all("/wind/" in path for path in seen)


def test_googles_token_travels_in_the_clear_only_if_the_endpoint_says_so(job, server, google):
    first_bytes = set()
    server.verify_request = lambda connection, _: first_bytes.add(connection.recv(1))  # and hangs up
    bare = {"CLOUDSDK_API_ENDPOINT_OVERRIDES_STORAGE": server.url.removeprefix("http://")}
    complaint(job("gs://wind/w.nc"), google(**USER) | bare)
    assert first_bytes == {b"\x16"}  # of TLS


def test_a_project_is_named_only_to_a_bucket_that_asks_for_one(job, server, google):
    payer, seen = {"CLOUDSDK_BILLING_QUOTA_PROJECT": "lab"}, set()
    server.intercept = lambda request: seen.add(request.headers["x-goog-user-project"])
    expected = trace(job("gs://wind/w.nc"), google(**USER) | payer)
    assert seen == {None}
    server.intercept = lambda it: it.headers["x-goog-user-project"] != "lab" and s3_error(it, 400, "UserProjectMissing")
    assert "CLOUDSDK_BILLING_QUOTA_PROJECT" in complaint(job("gs://wind/w.nc"), google(**USER))
    assert trace(job("gs://wind/w.nc"), google(**USER) | payer) == expected


def test_a_login_that_sets_a_cookie(job, server, tmp_path):
    url = f"{server.url}/wind/w.nc"

    def log_in(request):
        if request.path != "/login":
            return "session=1" not in request.headers.get("Cookie", "") and request.reply(302, Location="/login")
        if request.headers["Authorization"] != "Basic " + base64.b64encode(b"made:up").decode():
            return request.reply(401, WWW_Authenticate="Basic")
        return request.reply(302, Location=url, Set_Cookie="session=1; Path=/")

    (tmp_path / ".netrc").write_text("machine 127.0.0.1 login made password up\n")
    expected = trace(job(url))
    server.intercept = log_in
    assert trace(job(url)) == expected


@pytest.mark.parametrize("entry", ["", "machine localhost\n", "default\n"])
def test_a_login_on_another_host_is_made_once_and_each_host_gets_only_its_own(job, server, tmp_path, entry):
    archive, seen = server.url.replace("127.0.0.1", "localhost"), []

    def log_in(request):
        seen.append(
            (request.headers["Host"].split(":")[0], request.headers["Authorization"], request.headers["Cookie"])
        )
        if request.path == "/login":
            return request.reply(302, Location=f"{archive}/back", Set_Cookie="login=1; Path=/")
        if request.path == "/back":
            return request.reply(302, Location="/wind/w.nc", Set_Cookie="session=1; Path=/")
        return "Cookie" not in request.headers and request.reply(302, Location=f"{server.url}/login")

    (tmp_path / ".netrc").write_text("machine 127.0.0.1 login made password up\n" + entry)
    server.intercept = log_in
    assert trace(job(f"{archive}/wind/w.nc")) == trace(job("wind/w.nc"))
    login = ("127.0.0.1", "Basic " + base64.b64encode(b"made:up").decode(), None)
    assert seen.count(login) == 2  # to check the job, and to run it
    assert set(seen) == {login, ("localhost", None, None), ("localhost", None, "session=1")}


def test_a_password_does_not_follow_a_redirect_back_to_a_mirror(job, server, tmp_path):
    (tmp_path / ".netrc").write_text("machine 127.0.0.1 login made password up\n")
    mirror, seen = server.url.replace("127.0.0.1", "localhost"), set()  # libcurl forgets it if the port changes

    def redirect(request):
        if request.headers["Host"].startswith("localhost"):
            seen.add(request.headers["Authorization"])
            return request.path == "/first/w.nc" and request.reply(302, Location=f"{server.url}/login")
        return request.reply(302, Location=f"{mirror}/wind/w.nc")

    server.intercept = redirect
    trace(job(f"{mirror}/first/w.nc"))
    assert seen == {None}
