#!/bin/bash
# planted_bugs.sh DIFFERENTIAL LIBRARY
# Checks that each bug of planted_bugs.c is caught, and shrunk to a few steps.
set -u
for bug in undo_ignored bound_excluded wrong_errno never_sleeps remove_drops_mode; do
  output=$("$1" --launcher "env PLANTED_BUG=$bug 'LD_PRELOAD=$2'" --calls 200000 --jobs 1 --patience 2)
  status=$?
  echo "== $bug"$'\n'"$output"
  [[ $status == 1 && $output =~ shrunk\ to\ ([0-9]+) ]] && ((BASH_REMATCH[1] <= 8)) || exit 1
done
