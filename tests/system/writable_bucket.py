"""A bucket "lab" in memory that takes writes as S3 and Cloud Storage do, and misbehaves to order."""

import base64
import contextlib
import hashlib
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

import stores


def refuse(request: Any, status: int, code: str) -> bool:
    return bool(request.reply(status, f"<Error><Code>{code}</Code></Error>".encode()))


class Lab:
    """`intercept(request)` may answer a request itself, and then returns True. It has a `key`, a `query` and a `body`."""

    def __init__(self, url: str) -> None:
        self.objects: dict[str, bytes] = {}
        self.uploads: dict[str, dict[int, bytes]] = {}
        self.written: list[str] = []
        self.intercept: Callable[[Any], object] = lambda _: False
        self.env = stores.NO_AWS | {"AWS_ENDPOINT_URL": url, "CLOUDSDK_API_ENDPOINT_OVERRIDES_STORAGE": url}
        self.env |= {"AWS_ACCESS_KEY_ID": stores.KEY_ID, "AWS_SECRET_ACCESS_KEY": stores.SECRET}
        self._lock = threading.Lock()

    def save(self, prefix: str, folder: Path) -> Path:
        for key, data in list(self.objects.items()):
            if key.startswith(prefix):
                (folder / key).parent.mkdir(parents=True, exist_ok=True)
                (folder / key).write_bytes(data)
        return folder / prefix

    def serve(self, request: Any) -> bool:
        url = urlsplit(request.path)
        bucket, _, request.key = unquote(url.path[1:]).partition("/")
        request.query = dict(parse_qsl(url.query, keep_blank_values=True))
        if self.intercept(request):
            return True
        if bucket != "lab":
            return refuse(request, 404, "NoSuchBucket")
        with self._lock:
            status, body = self._read(request) if request.command in ("GET", "HEAD") else self._write(request)
        return (
            refuse(request, status, body.decode()) if status >= 400 else bool(request.reply(status, body, ETag='"1"'))
        )

    def _read(self, request: Any) -> tuple[int, bytes]:
        if request.key:
            return (200, self.objects[request.key]) if request.key in self.objects else (404, b"NoSuchKey")
        prefix, entries = request.query["prefix"], set()
        for key, data in self.objects.items():
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and slash and "delimiter" in request.query:
                entries.add(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            elif key.startswith(prefix):
                entries.add(f"<Contents><Key>{key}</Key><Size>{len(data)}</Size></Contents>")
        return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(entries)}</ListBucketResult>".encode()

    def _write(self, request: Any) -> tuple[int, bytes]:
        key, query, body = request.key, request.query, request.body
        if request.headers["Content-MD5"] != base64.b64encode(hashlib.md5(body).digest()).decode():
            return 400, b"BadDigest"
        if request.command == "DELETE":
            (self.uploads if "uploadId" in query else self.objects).pop(key, None)
            return 204, b""
        if "uploads" in query:
            self.uploads[key] = {}
            return 200, b"<Result><UploadId>a/b+c</UploadId></Result>"
        if "partNumber" in query:
            self.uploads[key][int(query["partNumber"])] = body
            return 200, b""
        if key in self.objects and {"if-none-match", "x-goog-if-generation-match"} & set(
            map(str.lower, request.headers)
        ):
            return 412, b"PreconditionFailed"
        if "uploadId" in query:
            body = b"".join(part for _, part in sorted(self.uploads.pop(key).items()))
        self.objects[key] = body
        self.written.append(key)
        return 200, b"<Result><ETag>1</ETag></Result>" * ("uploadId" in query)


@contextlib.contextmanager
def serving() -> Iterator[Lab]:
    with stores.unreliable(None) as server:
        lab = Lab(server.url)
        server.intercept = lab.serve
        yield lab


class Gate:
    """Holds up each request that `is_it`, or only the first, as an intercept, until it is opened."""

    def __init__(self, is_it: Callable[[Any], object], only_first: bool = False) -> None:
        self._is_it, self._only_first, self._first = is_it, only_first, threading.Lock()
        self._reached, self._opened = threading.Event(), threading.Event()

    def __call__(self, request: Any) -> bool:
        if self._is_it(request) and (not self._only_first or self._first.acquire(blocking=False)):
            self._reached.set()
            self._opened.wait(120)
        return False

    def await_request(self) -> None:
        assert self._reached.wait(120)

    def open(self) -> None:
        self._opened.set()
