# shellcheck shell=bash
# Promise: farheap has an OpenSSL library context of its own; errors are thrown, and say what to do.
# A program loads the "null" provider into OpenSSL's default context, as OSSL_PROVIDER-null(7)
# advises for programs that use their own contexts. Heap::open then aborts the process with
# "internal error". So it does with only the "legacy" provider, and with fips=yes but no FIPS
# provider.
# Cause: HMAC() at src/transport/credentials.cpp:44 and src/transport/sealing.cpp:21 uses the
# default context, and a failure is a FARHEAP_CHECK. It shows in every run. The control loads the
# "default" provider.
# seconds: 30
pool 256MiB 2
if triggered; then provider=null; else provider=default; fi
got=$(prog $provider 2>&1); status=$?
((status == 0)) && holds "$got"
((status == 134)) && bug "Heap::open aborted the process: ${got/ at *\/src/ at src}"
unclear "status $status: $got"
