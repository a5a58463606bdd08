# An output replaces nothing on a guess

**The problem.** `tw.trace(seeds=ds.x.values, out="run.nc")` may replace the very file that `ds` came from, and numbers do not say where they came from.
Up to 0.13.0 an export searched the file that it was about to replace for the job's seeds. Each fix of that search left a twin: seeds that were rounded (exports-01), a selection in a zonal wind (nineteenth-05), a name inside a numpy array (filer-01). It also refused sound repeats (filer-08). No search can be complete, since seeds may be any function of a file.

| Option | Verdict |
|---|---|
| Search with a tolerance | No. It moves the error: sound repeats are refused, and shifted seeds pass. |
| No job ever replaces a file | No. A job file with built-in or C++ physics names all its inputs, and running it again is the usual case. |
| **A job that cannot name all its inputs replaces nothing without `--overwrite`** | One word in a notebook's cell, as xarray's `to_zarr` asks. |

That is any job with values or a physics from Python, and any from before 0.13.0. The check is made before tracing, and again as the file takes its name. `--overwrite` never permits an input that the job does name.
`plot` knows its own pictures by a mark. The Slurm script notes which output it wrote, so that it can be run again.

`starts_among_records`, `earlier_export`, `unnamed_inputs` and the sample of seeds are gone, with the attribute `tidewright_seeds`: about 600 lines.

## Comments

A password in a job file's comment was hidden by guessing where a URL's login begins and ends. That left odd names in the clear (twentieth-05), and cut lines from the file (twentieth-04). Comments are no longer stored at all, and are stripped from older jobs as they are served.

## What else an output lost

- `-o s3://…` made a local folder called `s3:`. A URL is now refused as one.
- `run` summed every grid, and kept one at most. Refusing such a job would have left no way to get them without a cluster. It now writes each beside the output, and `--grid-as` chooses their quantities. `tw.trace` refuses a grid that it would not return.
- Python built the parameters into the compiled physics, and dropped them from the job. They are now recorded, with the other numbers that a function is bound to.
- `--set` could not reach into a `[[release]]` or a `[[grid]]`.

## An independent test

It took about 15 minutes. It tried the outputs against `from`, winds, seeds and conditions, through links and relative paths; files that appear during a run; jobs stored by 0.13.0; comments with CRLF and a byte-order mark; 40 kinds of parameter; and the tutorial, the demo and the plume twice. These are mended:

- `scan -o` and `export --where` replaced a file that their condition's Python file had read.
- The Slurm script let a new job replace the last job's output, which its physics may have read. Its refusal asked for `--overwrite`, which it passed to the nodes.
- `particles.dropped` emptied a named input that held only whole numbers.
- A Python parameter above 2^53 was newly refused, and a login in one was exported, unless it was of HTTP.
- `tidewright_parameters` was no TOML document if the job had them in braces.
- `physics.compiled` lacked a partial's positional numbers, and those of dataclasses. It still lacks tables, durations and what helpers use.
- The tutorial could not be run twice.

Left open: text parameters of over 1 MiB in all are refused.

The changed tests are as strict, under the new rule. The Slurm test pinned the guess above, and now asks for the refusal.
Of other changes, the two that pass `time_coordinate` lose nothing. The hourly inventory's test is weaker, since it no longer has a count of 1. An hour's burden is off by up to 48% of the whole mass with that count, 15% with 3, and 8% with 5. We took that for the price of each row's own mean time, but [it is so only with 1](maps-and-releases.md#odd-counts).

A later test, of twenty minutes shared with units and keywords, tried meshes, release files, unused winds, links, several grids, `Job.export` and `export_grid`, and ran the footprint and Marrowfield examples twice. No input that a job names was replaced. It left four things, which 0.15.0 mends:

- `inputs` took names and no patterns, so `"table*.nc"` protected nothing. It is now matched as the job is read, unless a file has that very name. One that matches nothing is refused, as are `**` and a job file's `~`. A plain name may still be absent, as 0.13.0 allowed.
- Python expands `~` in a job's paths, in `Job.export` and `export_grid`, and in the names of job and cluster files.
- `particles.dropped` could name the output, which then replaced the list. The list is now kept like an input.
- A Zarr `mesh` beside NetCDF winds was refused, since its format was guessed from its name. It is now told by its bytes, as is that of `field.files`.
