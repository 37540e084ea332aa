# shellcheck shell=bash
# Kind: crash or hang.
# Promise: queries stay within their memory, a quarter of the budget, `view_of` a vector offers every query,
# and the default budget keeps a process within its cgroup. No fault.
# A Vector<std::string> has 300 documents of 2 MB. With a cap of 256 MiB and the default budget, `write_csv` of
# `view_of(documents, field<std::string>("text"))` gets the process killed, with its unflushed writes.
# Cause: a vector's rows are taken to have 8 B a column, whatever they hold (src/containers/frame/remote.cpp:41). So a batch
# has up to 64 elements (`batch_parts` in row_scan.cpp), and each thread holds several batches outside the budget.
# Shows every time. The control has the same documents in a DataFrame.
# A fix to try: For a whole-string field, cut batches by the bytes that were read, and size threads and fetches by the
# longest element seen.
# seconds: 10
# timing
pool 768MiB
mode=$(triggered && echo trigger || echo control)
prog "$mode" load || unclear "the load failed"
unset FARHEAP_BUDGET
capped $((256 << 20)) prog "$mode" query
case $? in 0) holds "300 rows were written" ;; 137) bug "the query was killed at a cap of 256 MiB" ;; *) unclear "the query failed" ;; esac
