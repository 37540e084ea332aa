# shellcheck shell=bash disable=SC2154
# Promise: P4 (when the pool is full, allocation throws PoolFull), and frees still work.
# The pool is full. A program runs several times, and each time grows one value to 3 MB while another thread reads the key. Each update
# returns and is saved, out of the repair headroom. Once that is used up, no flush ends, even after the value is erased.
# Cause: the bound of 4 MiB counts only overdrafts that are still unsaved (credit_book.cpp), and a new owner does not know
# that the pool is full (credit_waiters.cpp). It overdraws unless a server refuses within the reader's 1 ms.
# It shows in every run. CONTROL=1 leaves out the reader.
# seconds: 15
export FARHEAP_BUDGET=128MiB
pool 128MiB 2
prog fill || unclear "the pool was not filled"
rules "from=client to=server-* delay=3ms"
for key in {1..12}; do
  saw=$(FARHEAP_NAME=client prog "$(triggered && echo read || echo alone)" "$key")
  code=$?
  ((code <= 1)) || unclear "the program ended with $code"
  ((code == 0)) || bug "in run $key, $saw; $(farheap status | grep ^Space)"
done
holds "$saw"
