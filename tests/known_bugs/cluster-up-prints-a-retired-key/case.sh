# shellcheck shell=bash
# Kind: broken promise.
# Promise: `cluster up` starts a kept pool again, and prints the variables that a program needs
# (docs/operating/cli.md).
# The tenant's key is rotated by the recipe, and the program is given the new file. After `cluster down` and `cluster up`, the printed
# FARHEAP_KEY_FILE has the retired key, and a program gets `AccessDenied`.
# Cause: LocalCluster::tenant_key_file (src/cluster/local_cluster.cpp) works out the current key, but writes it only if no file exists.
# In the control no key is rotated.
# A fix to try: Replace the file if the pool no longer accepts its key.
# seconds: 5
# timing
unset FARHEAP_POOL FARHEAP_SECRET_FILE FARHEAP_KEY_FILE
eval "$(farheap cluster up --disk)"
if triggered; then
  { farheap tenant rotate default && farheap key reload && farheap tenant key default new.key &&
    farheap tenant retire default && farheap key reload; } || unclear "the rotation failed"
  export FARHEAP_KEY_FILE=$PWD/new.key
fi
store || unclear "the heap was not stored"
farheap cluster down
eval "$(farheap cluster up)"
store 2>store.log || bug "$(tail -n 1 store.log)"
holds "the printed key opens the heap"
