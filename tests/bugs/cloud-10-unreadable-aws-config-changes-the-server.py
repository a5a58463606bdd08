"""The bucket `wind` has its own profile, with its own server and keys. The variables name another server, with other keys.
While ~/.aws/config cannot be read (permission is denied, or it is a link into a file system that is away), it counts as empty. The bucket's requests then go to the
variables' server with the variables' keys, and the job is traced on that server's bucket of the same name, with exit 0.

Promises: P330 (a bucket's own profile inherits nothing from the variables), P98, P2.
Cause: src/platform/real/objects/clouds/aws_config.cpp, read_sections() never looks whether the file was opened, or read to its end.
Aws::settings() also replaces a running node's good settings with the empty ones."""

from cloud_lib import *

(other_root := FOLDER / "other" / "wind").mkdir(parents=True)
flat(u=10).to_netcdf(WIND / "w.nc")
flat(u=30).to_netcdf(other_root / "w.nc")
own, other = Server(), Server(other_root.parent).as_s3()
write_home(
    "mounted/config",
    f"[profile s3://wind]\nendpoint_url = {own.url}\naws_access_key_id = OWNID\naws_secret_access_key = made-up\n",
)
(FOLDER / ".aws").mkdir()
(FOLDER / ".aws/config").symlink_to(FOLDER / "mounted/config")
truth = control(job := write_job("s3://wind/w.nc"))
need(own.seen and not other.seen, "the control does not use the bucket's profile")

(FOLDER / "mounted/config").chmod(0)
without_rights = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
denied = reference(job, before=without_rights)
(FOLDER / "mounted").rename(FOLDER / "away")
away = reference(job)
print(f"readable: {truth}\npermission denied: {denied}\nlink to nowhere: {away}")
verdict(
    *(
        1,
        f"with an unreadable config, {len(other.seen)} requests for the bucket went to another server with other keys, and the particle {denied}; "
        f"on its own server it {truth}",
    )
    if other.seen
    else (0, "no request went to the other server")
)
