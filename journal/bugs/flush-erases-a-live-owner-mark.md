# A flush erased a mark that was in use

**Found by** an independent, model-run test of the operator's tools and of crashes under load. 0.3.0 has it too.

**How it showed.** One thread moved owning values while another flushed. After a crash, erasing one of an object's two owners
freed it under the other.

**Cause.** A barrier starts a new period, takes the settled marks off its list, and then erases their keys. A mark that was made
and closed between the first two steps had the new period. A second change before the third step saved the same key, and the
barrier erased it.

**Fix.** A barrier leaves the marks of the period that it has just begun. So no key is used again once it is off the list.

**Test.** `OwnerMarksTest.AFlushErasesNoMarkThatAChangeBesideItNeeds`.

**Cost.** Such a mark stays until the next barrier.

**Tried and failed.** Nothing.
