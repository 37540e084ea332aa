# Own old server is refused after the upgrade

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** A disk of 0.5.0 is refused if every server that it knew has since been replaced, even if it holds nothing. Give it an empty `data_dir`.

**Cause,** from reading. 8219bbb8. Membership::admit_newcomer (src/coordinator/membership.cpp:62) looks only at the roll. In the control the other servers stay.

**Fix.** None yet. One to try: If its heartbeat lists no heap, advise only an empty `data_dir`, or take it in without its roll.

**Test.** `tests/known_bugs/own-old-server-is-refused-after-the-upgrade`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
