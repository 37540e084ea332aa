# A put under a read guard frees what the guard shows

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** One thread, and no fault: `old = find(k); put(k, ...)` freed the flushed object that `old`'s field named.

**Cause.** A guard shows a flat value in place, so its fields are not local and name nothing. It counted on its pin to stop removals. But its holder's writes pass the pin, and a guard taken in an update or a group's body has only a copy.

**Fix.** Such a guard has a `ShowingPin`. One on a copy names its objects at once. Any other is listed by its holder, and names them when that holder begins to change the same value. [The options](../fields-in-guards-and-groups.md).

**Test.** `ShownFieldsTest.APutUnderAReadGuardFreesNothingThatItShows`, and the five after it.

**Cost.** A read guard on a value with owning fields takes an allocation and two short locks. It was not timed. Other types pay nothing.
