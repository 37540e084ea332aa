# An undone rearrange changed a named copy

**Found by** an independent, model-run test of named elements.

**How it showed.** A stand-in that was copied out of a `rearrange` showed the restored element once that had thrown.

**Cause.** The undo wrote elements without `before_writing`.

**Fix.** It calls that first. So that an outage costs a writer one timeout and not one for each stand-in, the first `Unavailable` now stands for the rest.

**Test.** `NamedElementTest.AutoKeepsItsValueWhenARearrangeIsUndone` and `ElementWatch.AWriterMeetsAnOutageOnceHoweverManyElementsAreNamed`.
