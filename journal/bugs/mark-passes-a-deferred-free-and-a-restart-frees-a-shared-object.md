# A mark passes a deferred free, and a restart frees a shared object

**Found by** an independent, model-run test of [deferred frees](../deferred-frees.md), which brought it in. No release had it.

**How it showed.** 40,000 sessions were owned by local `UniquePtr`s, and listed in a map of plain pointers. Each shared a profile with a stored user. The program freed one unrelated `Ptr`, ended the sessions, and crashed.
The restart freed the sessions that the list still led to. That freed 35,617 of the profiles, under live stored fields.

**Cause,** from reading. `Barrier::shorten` deferred the sessions' erasures, and let the profiles' marks go ahead of them. It held marks back only behind a plain free of an object with owning fields, and an owner's free is not plain.

**Fix.** The deferred frees were taken out.

**Test.** None, since the code is gone.

**Cost.** The two bugs that they had narrowed are as wide as before.
