# Own old server is refused after the upgrade

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** A disk of 0.5.0 is refused if every server that it knew has since been replaced, even if it holds nothing. Give it an empty `data_dir`.

**Cause,** from reading. 8219bbb8. Membership::admit_newcomer (src/coordinator/recovery/membership.cpp:62) looks only at the roll. In the control the other servers stay.

**Fix.** A server with a roll of 0.5 is let in if it holds no heap and the roll's number is below etcd's. Such a roll can never pass for the newest.

**Test.** `TwoPools.AnEmptyServerWithAnOldRollThatNamesNoPoolJoins`.

**Cost.** None.

**Tried and failed.** Nothing.
