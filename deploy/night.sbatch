#!/bin/bash
# Usage: sbatch --nodelist='node[01-40]' night.sbatch CLUSTER_FILE SPEC OUTPUT_DIRECTORY
# The cluster file must name the nodes of the allocation, and give the sequencer role to one that has the tape.
#SBATCH --job-name=lomond
#SBATCH --exclusive
#SBATCH --ntasks-per-node=1
set -eu
srun bash -c 'exec lomond node --cluster "$0" --name "$SLURMD_NODENAME" --data-directory /var/tmp/lomond' "$1" &
trap "kill $!" EXIT
lomond run "$2" --cluster "$1" --output "$3"
