"""The bucket "lab", whose objects are the files under bucket/. It runs as a process of its own, and shares the moods of store.py.

A write appears whole or not at all, but its reply may be lost.
"""

import hashlib
import os
import random
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

import store

ADDRESS = (store.ADDRESS[0], 8081)
SETTINGS = {
    "AWS_ENDPOINT_URL": "http://%s:%d" % ADDRESS,
    "AWS_ACCESS_KEY_ID": "MADEUP",
    "AWS_SECRET_ACCESS_KEY": "made-up",
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "AWS_CONFIG_FILE": os.devnull,
}
MOODS = ["busy", "reset", "short_body", "slow"]
Reply = tuple[int, str]


def start(folder: Path) -> None:
    """Every process that is started later has its credentials, and no others."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(SETTINGS)
    for name in ("bucket", "parts"):
        (folder / name).mkdir()
    subprocess.Popen([sys.executable, __file__, folder], stdout=subprocess.PIPE).stdout.readline()


def url_of(path: Path, folder: Path) -> str:
    return f"s3://lab/{path.relative_to(folder / 'bucket')}"


def error(status: int, code: str) -> Reply:
    return status, f"<Error><Code>{code}</Code></Error>"


class Handler(store.Handler):
    lock = threading.Lock()

    def do_GET(self) -> None:
        length, mood, url = int(self.headers.get("Content-Length", 0)), self.mood(), urlsplit(self.path)
        body = self.rfile.read(length)
        ways = [way for way in mood["ways"] if way in MOODS]
        is_hit = ways and random.random() < mood["share"]
        way = random.choice(ways) if is_hit else "well"
        print("bucket-" + way, file=self.server.log)
        if way == "reset" or len(body) < length:
            return self.drop()
        if way == "busy":
            return self.reply(random.choice([error(503, "SlowDown"), error(500, "InternalError")]))
        time.sleep(random.random() * (way == "slow"))
        key, query = unquote(url.path).removeprefix("/lab").lstrip("/"), dict(parse_qsl(url.query, True))
        file, reads = self.server.folder / "bucket" / key, self.command in ("GET", "HEAD")
        if reads and key:
            return self.send_object(file, way, mood) if file.is_file() else self.reply(error(404, "NoSuchKey"))
        with self.lock:
            reply = self.listing(query) if reads else self.write(file, query, body)
        self.drop() if way == "short_body" else self.reply(reply, hashlib.md5(body).hexdigest())

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def reply(self, reply: Reply, tag: str = "") -> None:
        self.begin(reply[0], len(reply[1]), {"ETag": f'"{tag}"'})
        self.wfile.write(reply[1].encode() * (self.command != "HEAD"))

    def listing(self, query: dict[str, str]) -> Reply:
        root, prefix, entries = self.server.folder / "bucket", query["prefix"], set()
        for file in (root / prefix.rpartition("/")[0]).rglob("*"):
            if (key := str(file.relative_to(root))).startswith(prefix) and file.is_file():
                folder, slash, _ = key.removeprefix(prefix).partition("/")
                if slash and "delimiter" in query:
                    entries.add(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
                else:
                    entries.add(f"<Contents><Key>{key}</Key><Size>{file.stat().st_size}</Size></Contents>")
        return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(sorted(entries))}</ListBucketResult>"

    def write(self, file: Path, query: dict[str, str], body: bytes) -> Reply:
        name = query.get("uploadId", uuid.uuid4().hex)
        draft = self.server.folder / "parts" / name
        parts = sorted(draft.parent.glob(name + ".*"))
        if "uploads" in query:
            draft.touch()
            return 200, f"<Result><UploadId>{name}</UploadId></Result>"
        if "uploadId" in query and not draft.exists():
            return error(404, "NoSuchUpload")
        if "partNumber" in query:
            draft.with_suffix(f".{int(query['partNumber']):05}").write_bytes(body)
            return 200, ""
        if self.command == "DELETE":
            for each in [draft, *parts] if "uploadId" in query else [file]:
                each.unlink(missing_ok=True)
            return 204, ""
        if file.exists() and "If-None-Match" in self.headers:
            return error(412, "PreconditionFailed")
        draft.write_bytes(b"".join(part.read_bytes() for part in parts) if "uploadId" in query else body)
        file.parent.mkdir(parents=True, exist_ok=True)
        draft.rename(file)
        for part in parts:
            part.unlink()
        return 200, "<Result><ETag>1</ETag></Result>" * ("uploadId" in query)


if __name__ == "__main__":
    store.serve(ADDRESS, Handler)
