"""A file behind a web server is put back twice, over 30 seconds apart. Each time it has only its first 4 KiB for seven seconds, and is then whole, with its old time.
The first time its job pauses and goes on. The second time, a job fails at once with "has changed", though nothing has.

Promises: P98 (a file that is being restored pauses the job), P13; reading.md, "It fails if the file stays short for 30 seconds".
Cause: src/platform/real/objects/restorations.cpp, time_left_alone() keeps a sighting for the node's life, even after the file was read whole.
WebStore::read() gives short files the stamp 0, so a later sighting of the same size seems to have lasted since the first."""

from cloud_lib import *

for hour in range(3):
    flat(hours=[hour]).to_netcdf(WIND / f"w{hour}.nc")
shutil.copy2(WIND / "w2.nc", kept := FOLDER / "kept.nc")
server, restorers = Server(), []
job = write_job(f"{server.url}/wind/w{{0,1,2}}.nc")
truth = control(job)


def restore_it(request):
    if request.name.endswith("w2.nc") and is_a_nodes(request) and not restorers:
        restorers.append(threading.Timer(7, shutil.copy2, [kept, request.file]))
        os.truncate(request.file, 4096)
        restorers[0].start()


cluster_up()
server.rule = restore_it
first = on_cluster(job, **as_client())
need(restorers and first.records == truth.records, f"after the first restoration the job has {first}")
time.sleep(30)
restorers.clear()
second = on_cluster(job, **as_client())
need(restorers, "the second job did not read the file")
restorers[0].join()
verdict(
    *(0, "both jobs were done")
    if second.records == truth.records
    else (1, f"a file was short for 7 s, and the job has {second}")
)
