# Open aborts if program chose openssl providers

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed.** A program loads the "null" provider into OpenSSL's default context, as OSSL_PROVIDER-null(7) advises
for programs that use their own contexts. Heap::open then aborts the process with "internal error". So it does with only
the "legacy" provider, and with fips=yes but no FIPS provider.

**Cause**, with lines as in 0.3.0: HMAC() at src/transport/credentials.cpp:44 and src/transport/sealing.cpp:21 uses the
default context, and a failure is a FARHEAP_CHECK.

**Fix.** None yet.

**Test.** `tests/known_bugs/open-aborts-if-program-chose-openssl-providers`, which is expected to fail.
