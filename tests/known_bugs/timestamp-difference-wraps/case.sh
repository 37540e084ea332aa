# shellcheck shell=bash
# Promise: overflow throws unless wrapping() is asked for.
# Subtracting timestamps wraps silently: 2024-01-01 - Timestamp::min() is -9.2e12 s, not +9.2e12.
# Cause: kSecondsBetween subtracts modulo 2^64 before it converts (src/agents/kernels.cpp:312-316).
# It shows in every run. The control uses 1970 in place of Timestamp::min().
# seconds: 30
pool 64MiB 2
if triggered; then prog; else prog epoch; fi
status=$?
((status <= 1)) && exit $status
unclear "status $status"
