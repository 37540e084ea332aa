# Exit flush aborts after own openssl use

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed.** A program that used OpenSSL before its first Heap::open (here one SHA256) has OPENSSL_cleanup among
its exit handlers, and that runs before farheap's flush. If the flush then has to dial, SSL_new fails: the process
aborts with std::bad_alloc and loses its writes. Here one server has died. It was also seen with no fault, with 350 MB
in a pool of 14 servers of 100 MiB, where a growing heap is given more servers.

**Cause**, with lines as in 0.3.0: src/transport/openssl.hpp:12 (NO_ATEXIT counts only for OpenSSL's first user), and
the flush is registered first, so runs last (src/runtime/api/process_heaps.cpp:80).

**Fix.** The library declines OpenSSL's exit handler when it is loaded, before any of the program's code runs. A handler
that an earlier shared library has added runs after the last flush.

**Test.** `OwnOpenSslTest.AProgramThatUsedItFirstCanStillDialAsItExits`.

**Cost.** OpenSSL has allocated before `main`, so `CRYPTO_set_mem_functions` fails there. Its state is not freed at
exit.

**Tried and failed.** Nothing was built. Flushing from a later handler would leave the background thread and static
heaps to dial after the cleanup, and `OPENSSL_atexit` handlers run once OpenSSL has stopped.
