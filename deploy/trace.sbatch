#!/bin/bash
#SBATCH --job-name=tidewright
#SBATCH --no-kill
#SBATCH --exclusive
#
# Usage: sbatch --nodes=N trace.sbatch STATE JOB.toml OUT [--overwrite] [OPTIONS OF `tidewright node`]
#
# Fills the machines of the allocation with nodes, traces the job, and exports it to OUT.
# If the allocation ends first, submit it again, on any number of any machines: it goes on from what was stored.
# If the job, its physics, its seeds or its wind have changed meanwhile, it is traced as a new job.
#
# A machine gets a node for every 8 cores.
# With --threads, --field-memory or --particle-memory, it gets one node, just as you describe it. A lone machine gets two.
#
#   STATE            a folder of your own that all the machines share, for the results, the cluster file and the logs
#   TIDEWRIGHT_DATA  to keep the results on the machines' own disks instead. Only the same machines can then go on
#   TIDEWRIGHT_PORT  the first node's port; the others count up from it (default 7400)
#   TIDEWRIGHT       the program (default tidewright, on PATH)
set -euo pipefail
STATE=$(realpath -m "$1") job=$2 out=$3
shift 3
replacing=()
for option; do
  shift
  if [[ $option == --overwrite ]]; then replacing=(--overwrite); else set -- "$@" "$option"; fi
done
if [[ $out == */* && ${out%%/*} == *: ]]; then
  echo "OUT is a URL, and only local files can be written. Give a path, and upload the result." >&2
  exit 2
fi
export STATE TIDEWRIGHT=${TIDEWRIGHT:-tidewright}
if [[ " $* " == *" --trust-parents "* ]]; then export TIDEWRIGHT_TRUST_PARENTS=1; fi # `move` needs it too
(umask 077 && mkdir -p "$STATE" "$STATE/logs" "$STATE/allocations" "$STATE/data" "$STATE/submitted")

# The nodes get only a copy of the cluster file, so they cannot tell whose keys it holds.
for path in "$STATE"/{,logs,allocations,data,submitted,earlier,job,exported,machines,new,cluster.toml}; do
  if [[ -e $path || -L $path ]] && [[ -n $(find "$path" -maxdepth 0 ! -uid "$(id -u)" ! -uid 0) ]]; then
    echo "$path belongs to another user, who could then read and change your jobs. Give a STATE of your own." >&2
    exit 2
  fi
done

# Allocations take turns, and each turn is a link to Slurm's id. Making one needs no lock on any file system.
turn=0
while [[ -L $STATE/allocations/$((turn + 1)) ]]; do turn=$((turn + 1)); done
if ((turn > 0)); then
  holder=$(readlink "$STATE/allocations/$turn")
  unset "${!SQUEUE_@}" # a user's defaults would narrow the list
  active=$(squeue --all --noheader --user="$(id -u)" --states=running,suspended,stopped --format=%A)
  if [[ $holder != "$SLURM_JOB_ID" ]] && grep -qx "$holder" <<<"$active"; then turn=$((turn - 1)); fi
fi
export TURN=$STATE/allocations/$((turn + 1))
if ! ln -sT "$SLURM_JOB_ID" "$TURN"; then
  holder=$(readlink "$TURN")
  echo "Allocation $holder is using $STATE. To go on after it, give sbatch --dependency=afterany:$holder" >&2
  exit 2
fi

export FILLS=1
if [[ " $*" =~ \ --(threads|field-memory|particle-memory) ]]; then FILLS=0; fi

# One line for each node: Slurm's name for its machine, which need not be a name on the network, its address,
# and its folder. Slurm gives the machines' cores as in "128(x3),64".
scontrol --oneliner show node "$SLURM_JOB_NODELIST" |
  sed -E 's/^NodeName=(\S+).* NodeAddr=(\S+).*/\1 \2/' |
  awk -v port="${TIDEWRIGHT_PORT:-7400}" -v runs="$SLURM_JOB_CPUS_PER_NODE" -v fills=$FILLS -v own="${TIDEWRIGHT_DATA:+1}" '
    BEGIN {
      for (i = 1; i <= split(runs, run, ","); i++)
        for (left = split(run[i], part, /[(x)]+/) > 1 ? part[2] : 1; left > 0; left--) cores[++machines] = part[1]
    }
    {
      each = fills ? int((cores[NR] + 7) / 8) : 1
      while (each > 1 && each * machines > 4096) each--
      if (each * machines < 2) each = 2
      for (i = 0; i < each; i++) print $1, $2 ":" port++, own ? $1 (i ? "." i : "") : number++
    }' >"$TURN.nodes"

if [[ -n ${TIDEWRIGHT_DATA:-} ]]; then
  [[ -e $STATE/cluster.toml ]] || cp "$TURN.nodes" "$STATE/machines"
  names() { cut -d' ' -f1 "$1" | uniq | paste -sd,; }
  if [[ ! -e $STATE/machines ]]; then
    echo "The cluster in $STATE has its results in $STATE/data. Unset TIDEWRIGHT_DATA." >&2
    exit 2
  elif [[ $(names "$TURN.nodes") != "$(names "$STATE/machines")" ]]; then
    echo "The cluster in $STATE lives on other machines' disks. Give sbatch --nodelist=$(names "$STATE/machines")" >&2
    exit 2
  fi
  cp "$STATE/machines" "$TURN.nodes"
elif [[ -e $STATE/machines && -z $(ls "$STATE/data") ]]; then
  echo "The cluster in $STATE has no results in $STATE/data. Set TIDEWRIGHT_DATA as before, or give a new STATE." >&2
  exit 2
fi

count=$(wc -l <"$TURN.nodes")
etcd=$(awk -v most=$((SLURM_JOB_NUM_NODES < 3 ? 1 : 3)) '!seen[$1]++ && found++ < most { print $2 }' "$TURN.nodes" | paste -sd,)
moved_disks=
if [[ ! -e $STATE/cluster.toml ]]; then
  touch "$STATE/new" # until `begin`
  "$TIDEWRIGHT" init --cluster "$STATE/cluster.toml" --etcd "$etcd"
elif [[ -z ${TIDEWRIGHT_DATA:-} ]]; then
  rm -f "$STATE/machines" "$STATE/new" # the move lists the folders, which needs no `begin`
  (umask 077 && mkdir -p "$STATE/data/0") # in case no node has ever started
  # The last allocation's nodes may still be ending, and a file system takes a while to drop a dead one's locks.
  until "$TIDEWRIGHT" move --cluster "$STATE/cluster.toml" --etcd "$etcd" --nodes "$count" --data "$STATE/data"; do
    status=$?
    ((status == 1 && SECONDS < 180)) || exit $status
    sleep 5
  done
  moved_disks=$(printf '%s\n' "$STATE"/data/*/*.disk)
fi
# With a copy, a node that outlasts this allocation cannot get the next one's keys.
export TIDEWRIGHT_CLUSTER=$TURN.toml
(umask 077 && cp "$STATE/cluster.toml" "$TIDEWRIGHT_CLUSTER")
SECONDS=0

# The first three machines run etcd, and are all that a job needs.
FIRST=$(awk '!seen[$1]++ && found++ < 3 { print $1 }' "$TURN.nodes" | paste -sd' ')
export FIRST

# A node that crashes is started again. A lost task is done without, but on the first three machines.
keep_node_running() {
  local address=$1 folder=$2 status
  shift 2
  while true; do
    "$TIDEWRIGHT" node --data "${TIDEWRIGHT_DATA:-$STATE/data}/$folder" --listen "$address" --host "$SLURMD_NODENAME" \
      --log "$STATE/logs/$folder.log" "$@"
    status=$?
    ((status != 0 && status != 2)) || return $status
    sleep 1
  done
}
run_machine() {
  local own nth name address folder threads share=()
  mapfile -t own < <(awk -v name="$SLURMD_NODENAME" '$1 == name' "$TURN.nodes")
  for nth in "${!own[@]}"; do
    read -r name address folder <<<"${own[nth]}"
    threads=$(((SLURM_CPUS_ON_NODE + nth) / ${#own[@]}))
    if ((FILLS)); then share=(--threads $((threads > 0 ? threads : 1))); fi
    keep_node_running "$address" "${folder:-$name}" --nodes-here ${#own[@]} "${share[@]}" "$@" &
  done
  while [[ " $FIRST " == *" $SLURMD_NODENAME "* && -n $(jobs -r) ]]; do
    echo "$$ $SECONDS" >"$TURN.pulse.$SLURMD_NODENAME"
    sleep 1
  done
  wait
}
# Both counts are given, or srun would take those of `sbatch --ntasks`, and start several nodes on one folder.
start_tasks() {
  srun --export=ALL --nodes="$1" --ntasks="$1" --ntasks-per-node=1 --whole --overlap "${@:2}" \
    --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 \
    bash -c "$(declare -f keep_node_running run_machine); run_machine \"\$@\"" node "${options[@]}" &
}
options=("$@")
start_tasks "$SLURM_JOB_NUM_NODES"
nodes=$!
trap 'kill $nodes $(jobs -p) 2>/dev/null || true; wait' EXIT
trap 'exit 1' USR1

# If too many of them stay lost, the allocation ends.
keep_first_tasks_running() {
  local name pulse any_lost well_at=0
  local -A pulses silences steps
  trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
  while sleep 2 & wait $!; do
    any_lost=0
    for name in $FIRST; do
      pulse=$(cat "$TURN.pulse.$name" 2>/dev/null) || ((SECONDS > 120)) || continue
      [[ $pulse == "${pulses[$name]-none}" ]] || silences[$name]=0
      pulses[$name]=$pulse silences[$name]=$((${silences[$name]} + 1))
      ((${silences[$name]} > 5)) || continue
      any_lost=1
      if kill -0 "${steps[$name]:-}" 2>/dev/null; then continue; fi
      echo "The task on $name is lost, and is started again." >&2
      start_tasks 1 --nodelist="$name"
      steps[$name]=$!
    done
    if ((!any_lost)) || "$TIDEWRIGHT" status --json 2>/dev/null | grep '"trouble": *""' >/dev/null; then
      well_at=$SECONDS
    elif ((SECONDS - well_at > 300)); then
      echo "Too many machines are lost. Submit the same command again to go on." >&2
      kill -USR1 $$
    fi
    if ((any_lost)); then sleep 20 & wait $!; fi
  done
}
keep_first_tasks_running &

ready() { "$TIDEWRIGHT" status --json 2>/dev/null | grep -o '"ready": *true' | wc -l; }
await_nodes() {
  while (($(ready) < $1 && SECONDS < 120)); do
    kill -0 $nodes
    sleep 1
  done
}
await_nodes 2
if [[ -e $STATE/new ]]; then
  until "$TIDEWRIGHT" begin; do
    ((SECONDS < 240)) || exit 1
    sleep 1
  done
  rm "$STATE/new"
fi

# The new etcd of a move awaits every folder. A late one may have all that there is of a job, so only those that were
# removed from STATE/data are forgotten.
tell_at=30
until told=$("$TIDEWRIGHT" status --json 2>&1) && ! grep -Eq '"trouble": *"(etcd (is new|has lost jobs)|no )' <<<"$told"; do
  if ((SECONDS > tell_at)); then
    "$TIDEWRIGHT" status >&2 || true
    ((SECONDS < 600)) || { echo "The cluster has not formed in ten minutes. Submit the same command again." >&2; exit 1; }
    tell_at=600
  fi
  for disk in $(grep -o '"trouble": *"etcd is new[^"]*' <<<"$told" | grep -owE '[0-9a-f]{16}'); do
    if [[ -n $moved_disks && $moved_disks != *"/$disk."* ]]; then "$TIDEWRIGHT" forget "$disk" || true; fi
  done
  sleep 1
done

# STATE/submitted has the id of each job under its fingerprint, and STATE/job the id of this one.
# STATE/earlier has the ends of the jobs that `from` has named, since a fingerprint covers those.
# While nodes are late, the cluster may not have those jobs yet.
until present=$(ready || true) && fingerprint=$("$TIDEWRIGHT" fingerprint "$job" --keep-ends "$STATE/earlier"); do
  status=$?
  ((status == 1 && present < count && SECONDS < 240)) || exit $status
  sleep 1
done
known=$STATE/submitted/$fingerprint
id=$(cat "$known" 2>/dev/null) || true

# Whether the cluster denies the job, or it has ended without results.
is_gone() {
  local told status
  while status=0 && told=$("$TIDEWRIGHT" status --json "$id" 2>&1) || status=$?; ((status == 1 && SECONDS < 600)); do
    sleep 1
  done
  ((status == 2)) || grep -Eq '"state": *"(failed|cancelled)"' <<<"$told"
}
is_stuck() {
  "$TIDEWRIGHT" status --json "$id" 2>/dev/null |
    grep -E '"reason": *"(etcd has lost the job|no living node has part of the job|it was begun by Tidewright)' >/dev/null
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
  # The id is noted before the job is taken, since the allocation may end at any moment. `submit` takes its own
  # fingerprint for that, as the files may have changed.
  id=$("$TIDEWRIGHT" submit "$job" --keep-ends "$STATE/earlier" --note-id-in "$STATE/submitted")
  if [[ $(cat "$known" 2>/dev/null) != "$id" ]]; then
    echo "A file of $job has just changed, or its server does not say when it does." \
      "A later allocation may not know this job again, and will then trace it anew." >&2
  fi
fi
echo "$id" >"$STATE/job"
# Whoever has cancelled or deleted the job still waits for the nodes to note that on their disks, and to say so.
leave() {
  sleep 5
  exit "$1"
}
# `wait` gives up on a cluster that it has never reached, as when a task is lost just now.
until "$TIDEWRIGHT" wait "$id" & wait $!; do
  status=$?
  if ((status != 1)) || is_gone; then leave $status; fi
  sleep 1
done
# A job with a Python physics replaces no file unasked, and may have read an earlier job's OUT. So $STATE/exported
# vouches only for its own: by its stamp, or by its id alone if the name was free when its export began.
claim="$id $(realpath -m "$out")"
stamp() { echo "$claim $(stat -c '%s %y' "$out" 2>/dev/null)"; }
if [[ ! -e $out || $(cat "$STATE/exported" 2>/dev/null) == @("$claim"|"$(stamp)") ]]; then
  echo "$claim" >"$STATE/exported"
  replacing=(--overwrite)
fi
"$TIDEWRIGHT" export "$id" -o "$out" "${replacing[@]}" || leave $?
stamp >"$STATE/exported"
