# Secret from a pipe fails midway

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With the secret in a pipe, as in `--secret-file <(vault read ...)`, `status` and `heap list` work.
`tenant quota`, `verify`, `heap export` and `heap import` call the same secret "not a farheap key". So does `server
drain`, after it has started the drain. A key that comes in two writes is refused by every command and program.

**Cause**, with lines as in 0.3.0: each call loads the file again (apps/farheap/operator_session.cpp:35), and
Credentials::load reads only once (src/transport/credentials.cpp:85).

**Fix.** A command reads the secret once, and a key file is read to its end.

**Test.** `Operator.TheSecretMayComeThroughASlowPipe`.

**Cost.** None.

**Tried and failed.** Nothing.
