# shellcheck shell=bash
# Promise: frees work in a full pool; a join may throw when it is read.
# While any thread holds a join that has not run, remove_root of one of its sides runs the join and
# throws the join's error. If the join is too large for the pool, each attempt fills the pool again
# and throws PoolFull, so the frame cannot be freed. An overflow in a side gives InvalidArgument
# likewise.
# Cause: AppendState::before_removal lets the error out (src/containers/frame/appender.cpp:18,
# called from src/runtime/heap/catalog.cpp:280). It shows in every run. The control drops the join
# first.
# seconds: 30
# timing
pool 32MiB 3
if triggered; then prog; else prog drop; fi
status=$?
((status <= 1)) && exit $status
unclear "status $status"
