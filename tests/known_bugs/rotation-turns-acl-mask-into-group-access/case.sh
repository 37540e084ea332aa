# shellcheck shell=bash
# Kind: security.
# security.md: a key file "is created for its owner alone". deploying.md wants the secret "readable only by the user farheap".
# The secret has mode 0600, and an ACL that lets the nodes' user read it, as `setfacl -m u:farheap:r` gives. After `farheap key rotate`
# the file's whole group can read the new secret, and the nodes' user cannot.
# Cause: PoolKeys::replace (src/transport/pool_keys.cpp:108-109) copies st_mode to a new file, but not the ACL. With an ACL, the group
# bits of st_mode are its mask. Shows every time. It needs root. The control sets no ACL.
# A fix to try: Copy the ACL, or refuse.
# seconds: 1
# timing
pool 128MiB 2
wait_for 30 healthy
chmod 711 .; chown 0:4000 secret || unclear "this needs root"
reads() { setpriv --reuid "$1" --regid "$2" --clear-groups cat secret >/dev/null 2>&1 && echo yes || echo no; }
if triggered; then
  python3 "$CASE/allow.py" secret 4001 || unclear "this file system has no ACLs"
  [[ $(reads 4001 4001) == yes ]] || unclear "the ACL has no effect"
fi
[[ $(reads 4002 4000) == no ]] || unclear "the group could read the secret from the start"
out=$(farheap key rotate 2>&1) || holds "the rotation was refused: $out"
[[ $(reads 4002 4000) == no ]] && holds "the group still cannot read the secret"
bug "the file's group can now read the secret (mode $(stat -c %a secret)); the user that the ACL named can: $(reads 4001 4001)"
