# Lowered quota is ignored just after a removal

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A quota that is lowered just after a heap's removal is briefly ignored.

**Promise.** SEC-3 (docs/operating/cli.md: at its quota, which counts both copies, a tenant's allocations throw PoolFull).
An operator removes a tenant's large heap and lowers its quota to 1 MiB. A program that starts after both commands have
returned stores tens of MiB in a new heap.
Cause (by reading): Allowances::divide_caps (src/coordinator/capacity/allowances.cpp) never sets a server's limit below its
last report, which still counts the removed heap. The server has freed that, and sells it again. follow_drops corrects for
this after a move, but nothing does after a removal.

**Fix to try.** Take a removed heap out of accounts_, and lower the tenant's rations, when it is removed.
The control waits 3 s between the two commands.

**Fix.** None yet.

**Test.** `tests/known_bugs/lowered-quota-is-ignored-just-after-a-removal`, which is expected to fail.
