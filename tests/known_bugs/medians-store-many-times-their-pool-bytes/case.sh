# shellcheck shell=bash
# Kind: other.
# Promise: DF-17 (a query throws PoolFull rather than store more than pool_bytes).
# One aggregate with the medians of 30 columns stores about five times its pool_bytes, and succeeds.
# Cause: RankedGrouping::prepare (src/frame/query/ranked_aggregates.cpp) runs a group-by and a sort
# for each input and keeps them all, and resolve (job.cpp) gives each a PoolAllowance of its own.
# The control asks for one median.
# timing
python=${PYTHON:-python3}
"$python" -c "import farheap, numpy" 2>/dev/null || unclear "$python lacks farheap or numpy"
pool
"$python" "$CASE/medians.py" 2>errors
code=$?
((code == 0)) && exit 0
((code == 10)) && exit 1
unclear "the program ended with $code: $(tail -n 1 errors)"
