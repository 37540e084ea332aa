# shellcheck shell=bash
# Promise: answers are pandas' with nullable types.
# floor() of an int64 column goes through a double, so 9007199254740993 becomes 9007199254740992,
# with no error. In pandas 3, numpy.floor of an Int64 column is the same Int64 column. No
# floating-point operand is involved.
# Cause: floor's only signature is float to float (src/agents/program.cpp:23), so the binder
# converts (src/containers/frame/binder.cpp:97-101). It shows in every run. The control uses a value
# under 2^53.
# seconds: 30
pool 256MiB 3
if triggered; then value=9007199254740993; else value=9007199254740991; fi
out=$(prog $value) || unclear "it failed: $out"
[[ $out == "$value" || $out == refused ]] && holds "floor($value) is $out" || bug "floor($value) is $out"
