#!/bin/bash
#SBATCH --job-name=tidewright
#SBATCH --no-kill
#
# Usage: sbatch --nodes=N trace.sbatch STATE JOB.toml OUT [OPTIONS OF `tidewright node`]
#
# Starts a node on each machine of the allocation, traces the job, and exports it to OUT.
# If the allocation ends first, submit the same command again: it goes on from what was stored.
#
#   STATE            a private folder that all the machines share; it keeps the cluster file and the job's id
#   TIDEWRIGHT_DATA  where the nodes' data folders are (default STATE/data). If this is on local disks,
#                    a later allocation must have the same machines: use --nodelist.
#   TIDEWRIGHT_PORT  the first node's port (default 7400)
#   TIDEWRIGHT       the program (default: tidewright, on PATH)
set -euo pipefail
state=$(realpath -m "$1") job=$2 out=$3
shift 3
tidewright=${TIDEWRIGHT:-tidewright}
data=${TIDEWRIGHT_DATA:-$state/data}
(umask 077 && mkdir -p "$state")

# Slurm's names for machines need not be names on the network.
mapfile -t hosts < <(scontrol show node "$SLURM_JOB_NODELIST" | grep -oP '\bNodeAddr=\K\S+')
addresses=()
for i in "${!hosts[@]}"; do addresses+=("${hosts[i]}:$((${TIDEWRIGHT_PORT:-7400} + i))"); done

# On other machines than last time, the cluster keeps its keys and its data, and takes new addresses.
export TIDEWRIGHT_CLUSTER=$state/cluster.toml
etcd=$(IFS=, && echo "${addresses[*]:0:${#addresses[@]} < 3 ? 1 : 3}")
[[ -e $TIDEWRIGHT_CLUSTER ]] || "$tidewright" init --cluster "$TIDEWRIGHT_CLUSTER" --etcd "$etcd"
