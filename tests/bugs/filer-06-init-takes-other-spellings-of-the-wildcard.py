"""`init` takes 0:7400 and [::ffff:0.0.0.0]:7400 for a member of etcd, though no other machine can reach it there. The controls,
0.0.0.0 and [::], are refused. Nothing is started.

Promises: P52, as in suspect-03.
Cause: Address::is_wildcard() (src/platform/real/address.cpp) knows only dotted and plain IPv6 forms. It takes `0` for a name.
"""

from wind_lib import *


def init(host):
    def case():
        line = [PROGRAM, "init", "--cluster", new(".toml"), "--etcd", f"{host}:7400"]
        code = subprocess.run(line, capture_output=True).returncode
        return None if code == 2 else f"init exits {code}"

    return case


judge({host: init(host) for host in ("0.0.0.0", "[::]")}, {host: init(host) for host in ("0", "[::ffff:0.0.0.0]")})
