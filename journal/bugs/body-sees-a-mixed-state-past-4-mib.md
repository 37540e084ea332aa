# A body sees a mixed state past 4 MiB

**Found by** an independent, model-run test of e1a0cff0, which keeps a body's plain reads from throwing.

**How it showed.** With no fault, a body summed 2,000 accounts of 16 KB with `map.get()` beside transfers. In 21 of 27 runs it got a sum that never existed. Those runs were repeated, so `atomically` returned the right one.
With accounts of 1 KB, none did.

**Cause.** An overtaken body reads old values, of which 4 MiB are kept. Past that the read tries to start the body again. `try_read_through` swallows the exception, and the read gives the newest value.

**Fix.** None yet. The guide had promised that no body sees a mix, and now lists exceptions, which is no fix. To try: keep the old values within the budget, or hold writers off. To throw again would abort a `noexcept` reader.

**Test.** `tests/known_bugs/body-sees-a-mixed-state-past-4-mib`, which is expected to fail.
