# shellcheck shell=bash
# Promise: an export is a backup, which can be restored where it came from. No fault.
# A heap fills its tenant's quota, and is exported and removed. The import is then refused under that same quota.
# Cause: an imported heap has a few more records than its original, and lies on the servers differently.
# The control raises the quota by a quarter before the import.
# timing
# seconds: 10
pool
farheap tenant quota default 32MiB || unclear "no quota was set"
# One run stops a little short of the quota.
for _ in 1 2 3; do prog || unclear "the load failed"; done
farheap heap export orders backup || unclear "the export failed"
farheap heap remove orders || unclear "the removal failed"
triggered || farheap tenant quota default 40MiB
# The removed heap's bytes count until the servers have reported.
wait_for 2 farheap heap import backup && holds "the backup was imported"
out=$(farheap heap import backup 2>&1) && holds "the backup was imported"
[[ $out == *quota* ]] || unclear "the import failed: $out"
bug "$(tail -n 1 <<<"$out")"
