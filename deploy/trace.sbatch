#!/bin/bash
#SBATCH --job-name=tidewright
#SBATCH --no-kill
#
# Usage: sbatch --nodes=N trace.sbatch STATE JOB.toml OUT [OPTIONS OF `tidewright node`]
#
# Starts a node on each machine of the allocation, traces the job, and exports it to OUT.
# If the allocation ends first, submit it again on the same machines: it goes on from what was stored.
# If the job, its physics, its seeds or its wind have changed meanwhile, it is traced as a new job.
#
#   STATE            a folder that all the machines share, for the cluster file, the job's id and the logs
#   TIDEWRIGHT_DATA  where to put the nodes' data folders, best on local disks (default STATE/data)
#   TIDEWRIGHT_PORT  the first node's port; the others count up from it (default 7400)
#   TIDEWRIGHT       the program (default tidewright, on PATH)
set -euo pipefail
STATE=$(realpath -m "$1") job=$2 out=$3
shift 3
export STATE TIDEWRIGHT=${TIDEWRIGHT:-tidewright} TIDEWRIGHT_DATA=${TIDEWRIGHT_DATA:-$STATE/data}
export TIDEWRIGHT_CLUSTER=$STATE/cluster.toml
(umask 077 && mkdir -p "$STATE" "$STATE/logs")

# One line for each machine: Slurm's name for it, which need not be a name on the network, and its address.
machines=$(scontrol --oneliner show node "$SLURM_JOB_NODELIST" |
  sed -E 's/^NodeName=(\S+).* NodeAddr=(\S+).*/\1 \2/' |
  awk -v port="${TIDEWRIGHT_PORT:-7400}" '{ print $1, $2 ":" port++ }')
count=$(wc -l <<<"$machines")

if [[ ! -e $TIDEWRIGHT_CLUSTER ]]; then
  echo "$machines" >"$STATE/machines"
  etcd=$(head -n $((count < 3 ? 1 : 3)) "$STATE/machines" | cut -d' ' -f2 | paste -sd,)
  "$TIDEWRIGHT" init --cluster "$TIDEWRIGHT_CLUSTER" --etcd "$etcd"
elif [[ $machines != "$(<"$STATE/machines")" ]]; then
  echo "The cluster in $STATE lives on other machines or ports." \
    "Give sbatch --nodelist=$(cut -d' ' -f1 "$STATE/machines" | paste -sd,)" >&2
  exit 2
fi

# A node that crashes is started again. A task that is lost altogether is done without.
keep_node_running() {
  local name=$SLURMD_NODENAME address status
  address=$(awk -v name="$name" '$1 == name { print $2 }' "$STATE/machines")
  while true; do
    "$TIDEWRIGHT" node --data "$TIDEWRIGHT_DATA/$name" --listen "$address" --host "$name" \
      --log "$STATE/logs/$name.log" "$@"
    status=$?
    ((status != 0 && status != 2)) || return $status
    sleep 1
  done
}
# Both counts are given, or srun would take those of `sbatch --ntasks`, and start several nodes on one folder.
srun --export=ALL --nodes="$count" --ntasks="$count" --ntasks-per-node=1 --whole \
  --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 \
  bash -c "$(declare -f keep_node_running); keep_node_running \"\$@\"" node "$@" &
nodes=$!
trap 'kill $nodes $(jobs -p) 2>/dev/null || true; wait' EXIT

ready() { "$TIDEWRIGHT" status --json 2>/dev/null | grep -o '"ready": *true' | wc -l; }
await_nodes() {
  while (($(ready) < $1 && SECONDS < 120)); do
    kill -0 $nodes
    sleep 1
  done
}
await_nodes 2

# STATE/submitted has the id of each job under its fingerprint, and STATE/job the id of this one.
mkdir -p "$STATE/submitted"
fingerprint=$("$TIDEWRIGHT" fingerprint "$job")
known=$STATE/submitted/$fingerprint
id=$(cat "$known" 2>/dev/null) || true

# Whether the cluster denies the job, or it has ended without results.
is_gone() {
  local told status=0
  told=$("$TIDEWRIGHT" status --json "$id" 2>/dev/null) || status=$?
  ((status == 2)) || grep -Eq '"state": *"(failed|cancelled)"' <<<"$told"
}
is_stuck() {
  "$TIDEWRIGHT" status --json "$id" 2>/dev/null |
    grep -E '"reason": *"(etcd has lost the job|it was begun by Tidewright)' >/dev/null
}
# Waits until the job has ended, or shows that it never can.
cannot_end() {
  echo "$id" >"$STATE/job"
  "$TIDEWRIGHT" wait "$id" &
  local waiting=$!
  while kill -0 $waiting 2>/dev/null; do
    if is_stuck && await_nodes "$count" && is_stuck; then
      kill $waiting
      return 0
    fi
    sleep 3
  done
  return 1
}
if [[ -n $id ]] && { is_gone && await_nodes "$count" && is_gone || cannot_end; }; then
  echo "Job $id was deleted or cancelled, or has failed, or been lost, or cannot go on. $job is traced anew." >&2
  id=
elif [[ -z $id && -s $STATE/job ]]; then
  echo "$job is not the job that was traced last. That one, $(<"$STATE/job"), is kept until you delete it." >&2
fi
if [[ -z $id ]]; then
  # A job is cut to suit the nodes that are there when it is submitted, so give them all two minutes to come.
  await_nodes "$count"
  id=$("$TIDEWRIGHT" submit "$job")
  if [[ $("$TIDEWRIGHT" fingerprint "$job") == "$fingerprint" ]]; then
    echo "$id" >"$known"
  else
    echo "A file of $job has just changed, or its server does not say when it does." \
      "A later allocation cannot know this job again, and will trace it anew." >&2
  fi
fi
echo "$id" >"$STATE/job"
"$TIDEWRIGHT" wait "$id"
"$TIDEWRIGHT" export "$id" -o "$out"
