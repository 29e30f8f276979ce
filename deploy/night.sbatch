#!/bin/bash
# Usage: sbatch --nodes=40 --nodelist='worker[01-40]' night.sbatch CLUSTER_FILE SPEC OUTPUT_DIRECTORY
# The cluster file must name the nodes of the allocation, and give the sequencer role to one that has the tape.
#SBATCH --job-name=lomond
#SBATCH --exclusive
#SBATCH --ntasks-per-node=1
# Requests all memory of each node, which --exclusive does not.
#SBATCH --mem=0
# The run survives the loss of a node, so the job and its step must too.
#SBATCH --no-kill
set -eu
cluster_file=$1 spec=$2 output_directory=$3
data_directory=${LOMOND_DATA_DIRECTORY:-/var/tmp/lomond-$(id -u)}

srun --no-kill --kill-on-bad-exit=0 --wait=0 bash -ec '
  mkdir -p -m 700 "$1"
  [[ -O $1 && ! -L $1 ]] || { echo "$1 is not a directory that this user owns" >&2; exit 2; }
  exec lomond node --cluster "$0" --name "$SLURMD_NODENAME" --data-directory "$1"' "$cluster_file" "$data_directory" &
step_pid=$!
# At the time limit, Slurm sends SIGTERM to every process, and kills the rest when this shell exits. It must therefore
# wait until the run has written its summary. A second signal would cut the run's verdicts short, so the shell forwards
# only one that the sentinel process did not get, as after `scancel --batch --signal=TERM`.
sleep infinity &
sentinel_pid=$!
trap 'kill $step_pid $sentinel_pid 2>/dev/null || true' EXIT
is_signalled=false collect_deadline=60
trap 'is_signalled=true collect_deadline=0' TERM

# A finished run with status 1 or 3 also has a journal to examine, and the nodes end with the job. A stopped run cannot
# be collected; submit it to the same nodes again.
status=0
lomond run "$spec" --cluster "$cluster_file" --output "$output_directory" &
run_pid=$!
# It polls, because Bash can lose a child's exit if a signal interrupts `wait` at that moment.
while kill -0 $run_pid 2>/dev/null; do
  sleep 0.5 || true
  $is_signalled || continue
  is_signalled=false
  if sleep 1 && kill -0 $sentinel_pid 2>/dev/null; then kill $run_pid 2>/dev/null || true; fi
done
wait $run_pid || status=$?

# A run that had already finished has not waited for its nodes, so they get the same 60 s from the start of the job here.
collect_status=0
while ((status != 2)); do
  lomond collect "$output_directory" && collect_status=0 || collect_status=$?
  ((collect_status == 3 && SECONDS < collect_deadline)) || break
  sleep 1 || break
done
if ((collect_status != 0 && status == 0)); then status=3; fi
exit $status
