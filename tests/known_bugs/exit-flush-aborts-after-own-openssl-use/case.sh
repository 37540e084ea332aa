# shellcheck shell=bash
# Promise: exit(0) flushes; one server may die; the program's own use of OpenSSL.
# A program that used OpenSSL before its first Heap::open (here one SHA256) has OPENSSL_cleanup
# among its exit handlers, and that runs before farheap's flush. If the flush then has to dial,
# SSL_new fails: the process aborts with std::bad_alloc and loses its writes. Here one server has
# died. It was also seen with no fault, with 350 MB in a pool of 14 servers of 100 MiB, where a
# growing heap is given more servers.
# Cause: src/transport/openssl.hpp:12 (NO_ATEXIT counts only for OpenSSL's first user), and the
# flush is registered first, so runs last (src/runtime/api/process_heaps.cpp:80). It shows in nearly
# every run. The control leaves out the hash.
# seconds: 30
# timing
pool 256MiB 4
if triggered; then mode=hash-and-write; else mode=write; fi
prog $mode "${server_at[7501]}" 2>errors; status=$?
keys=$(prog read) || unclear "the reader failed"
((status == 0 && keys == 50000)) && holds "exit(0) saved all 50000 keys"
bug "exit(0) ended with status $status and saved $keys of 50000 keys: $(tr '\n' ' ' <errors)"
