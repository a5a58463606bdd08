"""URLs that hold a password or a signature are accepted, and stored with the job, where anyone with the readers' file sees them:
`?passwd=`, `?authz=` (a bearer token) and `hmac=` (a signed link). They are in every export too.

Promises: P330 (a URL with a password or signature is refused), P102; reading.md, "They never enter a job or a log".
Cause: src/platform/real/objects/web_store.cpp, check_for_secrets() knows six endings of names, and lets every other query pass."""

from cloud_lib import *

flat().to_netcdf(WIND / "w.nc")
server, secret, leaked = Server(), "MadeUpSecret42", []
url = f"{server.url}/wind/w.nc"
cluster_up()
need(run("share", "-o", "reader.toml").returncode == 0, "share failed")
need(on_cluster(write_job(url)).records, "the plain URL is not read")
need(run("submit", write_job(f"{url}?password={secret}")).returncode == 2, "even ?password= is accepted")
for number, (what, files) in enumerate(
    (
        ("?passwd=", f"{url}?user=me&passwd={secret}"),
        ("?authz=", f"{url}?authz={secret}"),
        ("hmac=", f"{url}?expires=1999999999&hmac={secret}"),
    )
):
    done = run("submit", write_job(files))
    if done.returncode == 0:
        await_state(job := done.stdout.strip(), 30, "done")
        need(
            run("export", job, "-o", f"out{number}.nc", "--cluster", "reader.toml").returncode == 0,
            "the reader cannot export",
        )
        leaked += [what] * (secret in str(xr.open_dataset(FOLDER / f"out{number}.nc").attrs))
    print(f"{what}: submit exits {done.returncode}; {'a reader sees it' if what in leaked else 'not seen'}")
verdict(
    *(1, f"a reader's export holds the secret of: {', '.join(leaked)}") if leaked else (0, "no secret reached a reader")
)
