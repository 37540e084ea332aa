# shellcheck shell=bash
# Kind: wrong answer.
# Promise: groups are serializable "with single calls outside groups", and "plain readers never see a part of a group"
# (docs/guides/groups.md). No fault.
# One thread makes transfers in groups. One call, `view_of(accounts).aggregate(sum)`, gives a total that the accounts never
# had. docs/reference/agents.md says that "writes that overlap a call may or may not be seen", which can be read as
# allowing this, but no page says that a query splits a group. `size()`, which also asks the servers, counts whole groups.
# Cause: the query saves the map once, and then reads the shards one after another while later groups are saved
# (src/runtime/catalog/agent_calls.cpp:300).
# Shows in most queries. The control keeps groups out of each query, with a mutex.
# A fix to try: Have the servers read at one snapshot, as they do for an export. Or hold back the map's groups while it runs.
# seconds: 14
# timing
pool
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
