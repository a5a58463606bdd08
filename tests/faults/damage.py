"""Harm to the files in a data folder."""

import os

import census


def flip_bits(data, job, dice, chunks=5):
    """One bit in each of a few chunks, the first of them in its header."""
    found = [(file, at, size) for file in census.files_of(data, job.id) for at, size, _ in census.chunks_in(file)]
    for number, (file, at, size) in enumerate(dice.sample(found, min(chunks, len(found)))):
        offset = at + dice.randrange(size if number else census.HEADER.size)
        with open(file, "r+b", buffering=0) as content:
            byte = os.pread(content.fileno(), 1, offset)[0]
            os.pwrite(content.fileno(), bytes([byte ^ 1 << dice.randrange(8)]), offset)
    return bool(found)


def tear(data, job, dice):
    """Zeroes a page in the first half of each file, and cuts it short in the second."""
    files = [file for file in census.files_of(data, job.id) if file.stat().st_size > 1]
    for file in files:
        size = file.stat().st_size
        with open(file, "r+b") as content:
            content.seek(dice.randrange(size // 2) // 4096 * 4096)
            content.write(bytes(4096))
            content.truncate(dice.randrange(size // 2, size))
    return bool(files)
