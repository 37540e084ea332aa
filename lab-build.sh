#!/bin/bash
# Builds the main job alone.
t=$SECONDS; scripts/install-packages build run >/dev/null; echo "packages $((SECONDS - t))"
find apps/farheap-bench/scenarios -name '*.cpp' ! -path '*main_job*' -delete
cmake -S . -B build -G Ninja -DFARHEAP_BUILD_TESTS=OFF -DCMAKE_CXX_FLAGS=-g0 >/dev/null && ninja -C build farheap-bench farheap_cli | grep -E 'error|FAILED|undefined' | head -n 20
test -x build/bin/farheap-bench
