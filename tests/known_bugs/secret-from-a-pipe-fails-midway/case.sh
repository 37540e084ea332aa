# shellcheck shell=bash
# Promise: exit code 3 is for a wrong setting or key, a refusal, or no answer.
# With the secret in a pipe, as in `--secret-file <(vault read ...)`, `status` and `heap list` work.
# `tenant quota`, `verify`, `heap export` and `heap import` call the same secret "not a farheap
# key". So does `server drain`, after it has started the drain. A key that comes in two writes is
# refused by every command and program.
# Cause: each call loads the file again (apps/farheap/operator_session.cpp:35), and
# Credentials::load reads only once (src/transport/credentials.cpp:85). Shows every time. Control:
# the secret is in a plain file.
# seconds: 30
# timing
pool 256MiB 3
with_secret() {
  if triggered; then farheap "$@" --secret-file <(cat secret); else farheap "$@" --secret-file secret; fi
}
with_secret heap list >/dev/null || unclear "even heap list fails"
with_secret tenant quota default 1GiB >out 2>&1 || bug "tenant quota: $(cat out)"
if triggered; then
  farheap heap list --secret-file <(head -c 30 secret; sleep 0.3; tail -c +31 secret) >out 2>&1 || bug "a slow pipe: $(cat out)"
fi
holds "every command took the secret"
