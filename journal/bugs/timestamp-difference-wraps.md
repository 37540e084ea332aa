# Timestamp difference wraps

**Found by** an independent, model-run test of the dataframes.

**How it showed.** Subtracting timestamps wraps silently: 2024-01-01 - Timestamp::min() is -9.2e12 s, not +9.2e12.

**Cause**, with lines as in 0.3.0: kSecondsBetween subtracts modulo 2^64 before it converts
(src/agents/kernels.cpp:312-316).

**Fix.** The kernel subtracts the earlier time from the later as unsigned numbers, which always fits, and then gives the
sign.

**Test.** `QueryTest.ADifferenceOfDistantTimesKeepsItsSign`.

**Cost.** A few more instructions for each row, not measured. A server of 0.3.0 still wraps until it is upgraded.

**Tried and failed.** Nothing.
