# Open aborts if program chose openssl providers

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed.** A program loads the "null" provider into OpenSSL's default context, as OSSL_PROVIDER-null(7) advises
for programs that use their own contexts. Heap::open then aborts the process with "internal error". So it does with only
the "legacy" provider, and with fips=yes but no FIPS provider.

**Cause**, with lines as in 0.3.0: HMAC() at src/transport/credentials.cpp:44 and src/transport/sealing.cpp:21 uses the
default context, and a failure is a FARHEAP_CHECK.

**Fix.** TLS, HMAC and the datagram cipher all come from one library context of farheap's own, in every build. Without
ipsec-mb, that context takes its providers from the host's `openssl.cnf`. A missing algorithm throws `Error`.

**Test.** `OwnOpenSslTest.TheDefaultContextMayHaveNoAlgorithms`, which also checks that the default context is left
alone.

**Cost.** Without ipsec-mb, providers that the program loads by its own calls no longer serve farheap.

**Tried and failed.** Nothing.
