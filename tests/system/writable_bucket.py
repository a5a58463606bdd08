"""A bucket "lab" in memory that takes writes as S3 and Cloud Storage do, and misbehaves to order."""

import base64
import contextlib
import hashlib
import re
import threading
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

import stores


def refuse(request: Any, status: int, code: str) -> bool:
    return bool(request.reply(status, f"<Error><Code>{code}</Code></Error>".encode()))


def etag_of(data: bytes) -> str:
    return f'"{hashlib.md5(data).hexdigest()}"'


class Lab:
    """`intercept(request)` may answer a request itself, and then returns True. It has a `key`, a `query` and a `body`."""

    def __init__(self, url: str) -> None:
        self.objects: dict[str, bytes] = {}
        self.uploads: dict[str, dict[int, bytes]] = {}
        self._keys_of_uploads: dict[str, str] = {}
        self.written: list[str] = []
        self.heeds_conditions = True
        self.may_abort = True
        self.intercept: Callable[[Any], object] = lambda _: False
        self.env = stores.NO_AWS | {"AWS_ENDPOINT_URL": url, "CLOUDSDK_API_ENDPOINT_OVERRIDES_STORAGE": url}
        self.env |= {"AWS_ACCESS_KEY_ID": stores.KEY_ID, "AWS_SECRET_ACCESS_KEY": stores.SECRET}
        self.lock = threading.Lock()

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
        with self.lock:
            status, body = self._read(request) if request.command in ("GET", "HEAD") else self._write(request)
        if status >= 400:
            return refuse(request, status, body.decode())
        etag = etag_of(request.body if request.command == "PUT" else body)
        if span := re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers.get("Range", "")):
            status, body = 206, body[int(span[1]) : int(span[2]) + 1]
        return bool(request.reply(status, body, ETag=etag))

    def _read(self, request: Any) -> tuple[int, bytes]:
        if request.key:
            return (200, self.objects[request.key]) if request.key in self.objects else (404, b"NoSuchKey")
        prefix, entries = request.query["prefix"], set()
        for key, data in self.objects.items():
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and slash and "delimiter" in request.query:
                entries.add(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            elif key.startswith(prefix):
                entries.add(
                    f"<Contents><Key>{key}</Key><ETag>{etag_of(data)}</ETag><Size>{len(data)}</Size></Contents>"
                )
        return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(entries)}</ListBucketResult>".encode()

    def _write(self, request: Any) -> tuple[int, bytes]:
        key, query, body = request.key, request.query, request.body
        if request.headers["Content-MD5"] != base64.b64encode(hashlib.md5(body).digest()).decode():
            return 400, b"BadDigest"
        if "uploads" in query:
            self.uploads[upload := f"a/b+{uuid.uuid4().hex}"] = {}
            self._keys_of_uploads[upload] = key
            return 200, f"<Result><UploadId>{upload}</UploadId></Result>".encode()
        upload = query.get("uploadId", "")
        if upload and request.command == "DELETE" and not self.may_abort:
            return 403, b"AccessDenied"
        if "uploadId" in query and (upload not in self.uploads or self._keys_of_uploads[upload] != key):
            return 404, b"NoSuchUpload"
        if "partNumber" in query:
            self.uploads[upload][int(query["partNumber"])] = body
            return 200, b""
        if self.heeds_conditions and not self._meets_condition(request):
            return 412, b"PreconditionFailed"
        if request.command == "DELETE":
            (self.uploads if upload else self.objects).pop(upload or key, None)
            return 204, b""
        if upload:
            etags = [etag_of(part) for _, part in sorted(self.uploads[upload].items())]
            if re.findall("<ETag>(.*?)</ETag>", body.decode()) != etags:
                return 400, b"InvalidPart"
            body = b"".join(part for _, part in sorted(self.uploads.pop(upload).items()))
        self.objects[key] = body
        self.written.append(key)
        return 200, f"<Result><ETag>{etag_of(body)}</ETag></Result>".encode() * bool(upload)

    def _meets_condition(self, request: Any) -> bool:
        headers, data = request.headers, self.objects.get(request.key)
        if "If-None-Match" in headers or "x-goog-if-generation-match" in headers:
            return data is None
        return "If-Match" not in headers or (data is not None and headers["If-Match"] == etag_of(data))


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
