# shellcheck shell=bash
# Kind: other. Under a memory limit it would be a kill.
# Promise: docs/guides/python.md (an append "stays within the budget"); a row may take 64 MiB.
# Rows of 15 MB, on a budget of 64 MiB, raise the resident memory by over twice the budget.
# Cause (by reading): append_stream tells `memory->expect` of slices of the usual size only, and a large
# row is held several times over (imported, encoded, stored) by each of the threads that take one.
# The control appends as many bytes in rows of 100 kB.
# timing
python=${PYTHON:-python3}
"$python" -c "import farheap" 2>/dev/null || unclear "$python lacks one of farheap"
pool
"$python" "$CASE/large_rows.py" 2>errors
code=$?
((code == 0)) && exit 0
((code == 10)) && exit 1
unclear "the program ended with $code: $(tail -n 1 errors)"
