# A refused `append` leaks what its range owns

**Found by** the model that fixed the owning containers.

**How it showed.** `jobs.append(std::vector{make_job()})` throws, and the job's object stays allocated until `Heap::collect`. A refused `push_back(make_job())` frees it.

**Cause.** `append` treats a temporary range like a named one, whose caller can still store or reset its elements.

**Fix.** None yet, and none was tried.

**Test.** `tests/known_bugs/refused-append-leaks-what-its-range-owns`, which is expected to fail.
