# Timestamp difference wraps

**Found by** an independent, model-run test of the dataframes.

**How it showed.** Subtracting timestamps wraps silently: 2024-01-01 - Timestamp::min() is -9.2e12 s, not +9.2e12.

**Cause**, with lines as in 0.3.0: kSecondsBetween subtracts modulo 2^64 before it converts
(src/agents/kernels.cpp:312-316).

**Fix.** None yet.

**Test.** `tests/known_bugs/timestamp-difference-wraps`, which is expected to fail.
