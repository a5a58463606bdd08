# Python and plots go through the program

## Python

The package must wrap the C++ client. The options were an extension module, a C library with ctypes, or the program itself.
The first two put our netCDF, OpenSSL and signal handlers into the notebook's process, beside the copies that its wheels bring,
and need a compiler or a wheel for each Python. We chose the program, by reasoning. Its error messages come for free.

That left the format of results. A new binary stream would have had to describe names, types, units and provenance again.
So a page of a lazy dataset is just `export --ids` into a temporary file. A dataset and an export cannot drift apart.

The cost is a process for each page. On a job of 773 MB and a heavily loaded machine, opening the dataset took 0.11 s,
one trajectory 0.05 s, and everything 5.5 s. One `export` of everything took 2.2 to 3.5 s.

A running job cannot be lazy in this way. xarray fetches one variable after another, and `x` would be longer than `time`.
So its selection is exported once, and read lazily from that file.

## Plots

Drawing in C++ with cairo would have added its libraries to every node, and left us to write axes and colour bars.
`plot` instead becomes a Python process that uses the package, so notebooks get the same picture.

It must work after a plain `make`. Debian's matplotlib, xarray, netCDF4 and zarr added 273 MB here. A virtual environment with
all that the tests need is 709 MB. So `make` installs Debian's, and `plot` takes the first interpreter that has what it needs.

We expected Cartopy to bring coastlines. Its wheel has none, and downloads them on first use, which a cluster's login node
may not allow. Debian's `python-cartopy-data` has the crude GSHHS outline, and we read it with pyshp.
