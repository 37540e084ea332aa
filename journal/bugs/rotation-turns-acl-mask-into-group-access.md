# Rotation turns acl mask into group access

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `key rotate` on a file with an ACL lets its group read the secret, and shuts out the named user.

**Cause,** from reading. PoolKeys::replace (src/transport/pool_keys.cpp:108-109) copies st_mode to a new file, but not the ACL. With an ACL, the group bits of st_mode are its mask.

**Fix.** None yet. One to try: Copy the ACL, or refuse.

**Test.** `tests/known_bugs/rotation-turns-acl-mask-into-group-access`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
