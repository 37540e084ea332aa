# A refused `append` leaks what its range owns

**Found by** the model that fixed the owning containers.

**How it showed.** `jobs.append(std::vector{make_job()})` throws, and the job's object stays allocated until `Heap::collect`. A refused `push_back(make_job())` frees it.

**Cause.** `append` treats a temporary range like a named one, whose caller can still store or reset its elements.

**Fix.** If `append` throws, it frees what the unstored elements of a temporary container own. A view, a span or a list in braces may stand for
values that the caller still has, so those are left alone.

**Test.** `UnstoredFieldsTest.AnAppendFreesWhatItRefusesOfATemporaryContainer`.

**Cost.** A program that tries again after `append(std::move(batch))` has thrown must pass `batch` by name, as it must for `push_back`.

**Tried and failed.** Nothing.
