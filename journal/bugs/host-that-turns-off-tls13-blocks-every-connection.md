# A host's other spelling of a TLS limit blocked every connection

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With `Protocol = ALL,-TLSv1.3` in `openssl.cnf`, every command and open fails with "not a farheap peer".

**Cause.** The context inherited the host's options, as it had its highest version. So it did `VerifyMode` and `RecordPadding`.

**Fix.** It resets all three. The host's security level still applies, and level 4 rules out farheap's cipher.

**Test.** `OwnOpenSslTest.ItsSettingsMayStopAtAnOlderTls`.

**Cost.** None.

**Tried and failed.** Nothing.
