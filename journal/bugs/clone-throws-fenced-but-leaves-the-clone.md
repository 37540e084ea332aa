# A clone threw `Fenced`, and existed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A program waited for a clone, and opened it with `ask_for_handover`. In 5 to 8 runs of 10, `Heap::clone` threw `Fenced` though the clone was whole.

**Cause.** Since [the wait for servers to hold the name](finished-import-is-deleted-after-etcd-is-lost.md), the maker repeats its request after the heap has been renamed. Each repeat first checked that it was still the owner.

**Fix.** A heap that has the name already needs no owner's word. An import's last step never had that check.

**Test.** `Removal.AClonesMakerHearsThatItIsNamedThoughAProgramHasTakenItOver`.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
