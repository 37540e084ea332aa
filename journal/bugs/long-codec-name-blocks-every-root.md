# A codec with a long name kept a program from making anything

**Found by** an independent, model-run test of the client library.

**How it showed.** A program with a `Codec` for a class whose mangled name was over 1,024 bytes got `InvalidArgument`
from every first allocation.

**Cause.** The heap's list of codecs, added for `collect`, used the name as a key.

**Fix.** Such a name is cut, and ends in its hash.

**Test.** `HiddenPointersTest.ACodecsTypeMayHaveANameThatIsLongerThanAKey`.

**Cost.** None.

**Tried and failed.** Nothing.
