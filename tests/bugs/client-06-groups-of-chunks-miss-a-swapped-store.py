"""Two Zarr stores are written within one second, as two members of a run are, and their chunks have equal sizes. One takes the other's name during a job.
With few chunks the job fails. With over 130,000, most of them here absent, it is done on the other store's wind, though every chunk's time differs.

Promises: P97, P126.
Cause: src/dataset/zarr/pin.cpp, summary_of() hashes only the whole seconds of each time.
"""

from cloud_lib import *

cluster_up()


def attempt(points, swaps=True):
    stores = [WIND / f"{name}-{points}-{swaps}.zarr" for name in "ab"]
    for store in stores:
        winds = flat(points=points, hours=range(41))
        winds.drop_vars(["u", "v"]).to_zarr(store, zarr_format=2, consolidated=False)
        for name in "uv":
            zarr.create_array(
                store / name,
                shape=winds.u.shape,
                dtype="f4",
                chunks=(1, 2, 2),
                compressors=None,
                fill_value=np.nan,
                zarr_format=2,
                attributes={"units": "m/s", "_ARRAY_DIMENSIONS": ["time", "y", "x"]},
            )
    time.sleep(1.05 - time.time() % 1)
    for store, speed in zip(stores, (0.01, 0.02)):
        for hour in range(41):
            for name, value in (("u", speed), ("v", 0)):
                (store / name / f"{hour}.0.0").write_bytes(np.full(4, value, "f4").tobytes())
        time.sleep(0.1)
    job = write_job(stores[0], hours=40, seeds=[(100, 100, 0)])
    (FOLDER / job).write_text(
        (FOLDER / job).read_text().replace("step = 600", "step = 0.01")
    )  # so that it takes a while
    done = run("reference", job, "--fast")
    truth, submitted = Outcome(done.stdout), submit(job)
    if swaps:
        stores[0].rename(stores[0].with_suffix(".old"))
        stores[1].rename(stores[0])
    found = outcome_of(submitted, 30)
    print(f"{41 * (points // 2) ** 2} chunks an array, swapped {swaps}: as submitted {truth}; the job: {found}")
    need(truth.records, done.stderr)
    return found, truth


found, truth = attempt(160, swaps=False)
need(found.records == truth.records, "the control failed")
found, truth = attempt(8)
need(not found.contradicts(truth), "the swap is missed in a small store too")
found, truth = attempt(160)
verdict(*(1, "the job is done on the other store's wind") if found.contradicts(truth) else (0, "the swap was noticed"))
