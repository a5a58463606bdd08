"""The end-to-end tests' helpers, which are all that this suite shares with the rest of the repository."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))

from harness import BINARY, PATIENCE_S, ROOT, WORKLOADS, Cluster, tidewright, tracks, until, write_job
from members import Etcd
from ocean_files import tripolar, write_nemo
from ports import free_ports
from sphere_job import write_winds
from stores import unreliable
from wind_files import Winds
from wind_files import write as write_wind_file

__all__ = ["BINARY", "PATIENCE_S", "ROOT", "WORKLOADS", "Cluster", "Etcd", "Winds", "tidewright", "tracks", "until"]
__all__ += ["free_ports", "tripolar", "unreliable", "write_job", "write_nemo", "write_wind_file", "write_winds"]
