#!/bin/bash
# lab.sh "VARIANT..." RATES SECONDS: the main job, with variants drawn at random.
LAB=$1 ${CPUS:+taskset -c $CPUS} "${BIN:-build/bin}/farheap-bench" main-job --skip-check --rate "$2" --seconds "$3" "${@:4}" 2>&1 >lab.out |
  sed -nE 's/^LAB //p; s/.*run: (.*) us, (.*) bad seconds.*/= \1 \2/p; /rror|wrong|^[0-9]-/p'
