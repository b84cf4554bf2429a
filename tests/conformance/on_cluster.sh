#!/bin/bash
# on_cluster.sh PROGRAM [ARGUMENT...]
# Runs build/bin/conformance or build/bin/differential against a fresh cluster of three nodes.
set -eu
program=$1
shift
keyspan=$(dirname "$(realpath "$program")")/keyspan
directory=$(mktemp -d)
chmod 755 "$directory"  # Some cases run as other users.
trap '"$keyspan" down --dir "$directory/cluster"; rm -rf "$directory"' EXIT
"$keyspan" up --nodes 3 --dir "$directory/cluster"
"$program" --launcher "'$keyspan' run --dir '$directory/cluster' --node \$NODE --" "$@"
