"""~/.netrc has one entry, for one host, whose user is called "default". Every other web server is sent that host's password,
whether the job names it or a redirect leads there.

Promises: P188 (a password goes only to its own host), P331.
Cause: src/platform/real/objects/http.cpp, configure() leaves ~/.netrc to libcurl (CURLOPT_NETRC). Version 7.88 takes the word "default"
for the start of a default entry, even where it is a value in another host's entry."""

import base64

from cloud_lib import *

flat().to_netcdf(WIND / "w.nc")
owner, other = Server(host="127.0.0.2"), Server()


def passwords_sent(server, user):
    write_home(".netrc", f"machine 127.0.0.2 login {user} password MadeUpSecret42\n")
    server.seen.clear()
    reference(write_job(f"{server.url}/wind/w.nc"))
    return sum(b"MadeUpSecret42" in base64.b64decode(seen.get("authorization", "Basic ")[6:]) for seen in server.seen)


need(
    passwords_sent(owner, "alice") and not passwords_sent(other, "alice") and other.seen,
    "the control, with the user alice, is not right",
)
count = passwords_sent(other, "default")
verdict(
    *(1, f"another host was sent the password, in {count} requests")
    if count
    else (0, "the password went only to its own host")
)
