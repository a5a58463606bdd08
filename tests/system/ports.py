"""Ports for servers that a test starts by itself."""

import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path

_claims = []


def _is_free(port):
    with socket.socket() as probe:
        try:
            probe.bind(("", port))
        except OSError:
            return False
    return True


def _claim(port):
    """Keeps other tests off a port until it is released, even while nothing listens on it."""
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0tidewright-test-port-{port}")
    except OSError:
        claim.close()
        return False
    _claims.append(claim)
    return True


def _release_all_but(held: int) -> None:
    while len(_claims) > held:
        _claims.pop().close()


@contextlib.contextmanager
def released_afterwards() -> Iterator[None]:
    """Gives back the ports that are taken within it. Others stay claimed until this process ends."""
    held = len(_claims)
    try:
        yield
    finally:
        _release_all_but(held)


def free_ports(count):
    """Consecutive free ports, with those that `init` derives from them free too.

    They lie below those that `up` uses, and those that the kernel gives to connections. The lowest are taken,
    so that long runs are left for those who need them.
    """
    held = len(_claims)
    for first in range(6100, 7000 - count):
        ports = range(first, first + count)
        if all(map(_claim, ports)) and all(_is_free(port + offset) for port in ports for offset in (0, 1000, 2000, 3000)):
            return ports
        _release_all_but(held)
    raise AssertionError("no free ports")


def listening(pid):
    """The (address, port) of each TCP socket on which a process listens."""
    own = {os.path.realpath(link).rpartition("[")[2].rstrip("]") for link in Path(f"/proc/{pid}/fd").iterdir()}
    found = []
    for table, family in (("tcp", socket.AF_INET), ("tcp6", socket.AF_INET6)):
        path = Path(f"/proc/{pid}/net/{table}")
        for fields in map(str.split, path.read_text().splitlines()[1:] if path.exists() else []):
            if fields[3] == "0A" and fields[9] in own:
                address, port = fields[1].split(":")
                raw = bytes.fromhex(address)
                words = b"".join(raw[at : at + 4][::-1] for at in range(0, len(raw), 4))
                found.append((socket.inet_ntop(family, words), int(port, 16)))
    return found
