"""A local cluster and a bucket, in the namespaces of stress_lib. With `--seaweedfs` the bucket is a real one, and slower."""

import hashlib, http.server, json, os, re, shutil, subprocess, sys, threading, time, urllib.parse, urllib.request, uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from stress_lib import BINARY, brief, gyre_job, need, run, say, tw, until

ENDPOINT = "http://127.0.0.1:8333"
IS_REAL = "--seaweedfs" in sys.argv
GRID = "grid=[{name='a',x=[0,2,8],y=[0,1,4],every=%g}]" % (0.01 if IS_REAL else 0.04)  # 600 or 150 small chunks


def must(*arguments):
    result = tw(*arguments)
    need(result.returncode == 0, f"{arguments[0]}: {brief(result)}")
    return result.stdout.strip()


def cluster_up(folder, name="cluster"):
    os.chdir(folder)
    for variable in [each for each in os.environ if each.startswith("AWS_")]:
        del os.environ[variable]
    os.environ.update(
        HOME=str(folder),
        TIDEWRIGHT_CLUSTER=f"{folder}/{name}/cluster.toml",
        TIDEWRIGHT_PYTHON=sys.executable,
        AWS_ENDPOINT_URL=ENDPOINT,
        AWS_EC2_METADATA_DISABLED="true",
        AWS_ACCESS_KEY_ID="USER",
        AWS_SECRET_ACCESS_KEY="made-up",
    )
    must("up", "--dir", name, "--nodes", 2, "--threads", 1)


def done(*settings):
    job = must("submit", gyre_job(".", count=50), *(word for each in settings for word in ("--set", each)))
    must("wait", job)
    return job


def begin(*arguments):
    return subprocess.Popen([BINARY, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)


def holders(secret, *folders):
    """Those of the folders in which a file holds it."""
    files = lambda folder: (file for file in Path(folder).rglob("*") if file.is_file())
    return [folder for folder in folders if any(secret.encode() in file.read_bytes() for file in files(folder))]


def files_of(folder):
    return {str(file.relative_to(folder)): file.read_bytes() for file in Path(folder).rglob("*") if file.is_file()}


def etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


class Mock(http.server.BaseHTTPRequestHandler):
    """S3 in memory, with conditions and multipart uploads. A completion takes 0.2 s. Any policy denies aborting."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    objects, uploads, policies, lock = {}, {}, [], threading.Lock()

    def log_message(self, *_):
        pass

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(0.2 * (self.command == "POST" and "uploadId" in query))
        with self.lock:
            status, answer, tag = self.act(urllib.parse.unquote(url.path[1:]).partition("/")[2], query, body)
        answer = f"<Error><Code>{answer}</Code></Error>" if status >= 400 else answer
        answer = answer.encode() if isinstance(answer, str) else answer
        self.send_response(status)
        self.send_header("Content-Length", str(len(answer)))
        self.send_header("ETag", etag(tag))
        self.end_headers()
        self.wfile.write(answer * (self.command != "HEAD"))

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def act(self, key, query, body):
        upload, there = query.get("uploadId"), self.objects.get(key)
        if "list-type" in query:
            entries = "".join(
                f"<Contents><Key>{name}</Key><ETag>{etag(data)}</ETag><Size>{len(data)}</Size></Contents>"
                for name, data in sorted(self.objects.items())
                if name.startswith(query.get("prefix", ""))
            )
            return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>", b""
        if self.command in ("GET", "HEAD"):
            return (404, "NoSuchKey", b"") if there is None else (200, there, there)
        if "policy" in query:
            self.policies.append(body)
            return 204, "", b""
        if "uploads" in query:
            self.uploads[upload := uuid.uuid4().hex] = {}
            return 200, f"<Result><UploadId>{upload}</UploadId></Result>", b""
        if upload and self.command == "DELETE" and self.policies:
            return 403, "AccessDenied", b""
        if upload and upload not in self.uploads:
            return 404, "NoSuchUpload", b""
        if "partNumber" in query:
            self.uploads[upload][int(query["partNumber"])] = body
            return 200, "", body
        tag = None if there is None else etag(there)
        if (tag and "If-None-Match" in self.headers) or self.headers.get("If-Match", tag) != tag:
            return 412, "PreconditionFailed", b""
        if self.command == "DELETE":
            (self.uploads if upload else self.objects).pop(upload or key, None)
            return 204, "", b""
        if upload:
            body = b"".join(part for _, part in sorted(self.uploads.pop(upload).items()))
        self.objects[key] = body
        return 200, f"<Result><ETag>{etag(body)}</ETag></Result>" * bool(upload), body


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *_):
        pass  # clients are killed


class Bucket:
    """The bucket "lab". The script reaches it anonymously."""

    error = None

    def __init__(self):
        if not IS_REAL:
            threading.Thread(target=Server(("127.0.0.1", 8333), Mock).serve_forever, daemon=True).start()
            return
        program = Path(sys.executable).with_name("weed")
        need(program.exists(), "this needs SeaweedFS")
        rights = {"actions": ["Admin", "Read", "Write", "List"]}
        user = {"name": "user", "credentials": [{"accessKey": "USER", "secretKey": "made-up"}]}
        settings = {"identities": [{"name": "anonymous"} | rights, user | rights]}
        os.mkdir("s3")
        Path("s3.json").write_text(json.dumps(settings))
        options = "-ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -admin.ui=false -webdav=false"
        with open("s3.log", "w") as log:
            line = [program, "mini", "-dir=s3", "-s3.config=s3.json", *options.split()]
            subprocess.Popen(line, stdout=log, stderr=log, env={"HOME": os.getcwd()})
        is_ready = lambda: [self.ask("PUT", ""), self.ask("PUT", "ready", b"x")][1] is not None
        need(until(is_ready, 40), "SeaweedFS did not start")
        time.sleep(30)  # soon after its start, it may lose its volumes for a while

    def ask(self, method, key, body=None):
        """The answer's body, or None after an error."""
        headers = {"Content-Type": "application/octet-stream"}
        request = urllib.request.Request(f"{ENDPOINT}/lab/{key}", body, headers, method=method)
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).read()
        except OSError as error:
            self.error = f"{method} {key}: {error}"
            return None

    def has(self, key):
        return self.ask("HEAD", key) is not None

    def keys(self, prefix):
        listing = (self.ask("GET", f"?list-type=2&prefix={prefix}") or b"").decode()
        need("<IsTruncated>false" in listing, f"no whole listing; the last error was {self.error}")
        return re.findall("<Key>([^<]*[^/])</Key>", listing)

    def each(self, method, bodies):
        with ThreadPoolExecutor(8) as pool:
            answers = dict(zip(bodies, pool.map(lambda key: self.ask(method, key, bodies[key]), bodies), strict=True))
        need(None not in answers.values(), f"a {method} failed")
        return answers

    def remove(self, prefix):
        self.each("DELETE", dict.fromkeys(self.keys(prefix)))

    def upload(self, folder, name):
        self.each("PUT", {f"{name}/{key}": data for key, data in files_of(folder).items()})

    def download(self, name):
        shutil.rmtree(folder := Path("downloaded.zarr"), ignore_errors=True)
        for key, data in self.each("GET", dict.fromkeys(self.keys(name + "/"))).items():
            (file := folder / key.removeprefix(name + "/")).parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(data)
        return folder
