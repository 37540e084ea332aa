# An owning field in a private vector leaks

**Found by** the model that refused classes which hide owning fields, and shown by an independent, model-run test.

**How it showed.** A class with a `Codec` kept its owning fields in a private `std::vector`, and had no `for_each_owned`. It compiled, and erasing its value left the objects.
Nothing is lost: `Heap::collect` frees those, and keeps the ones that a stored value still names.

**Cause.** The compiler finds a hidden field by the class's layout, and a vector's elements are not in that.

**Fix.** None. Give the class `for_each_owned`.

**Test.** `UnstoredFieldsTest.KnownBugOneInAPrivateVectorIsFreedOnlyByCollect`.

**Rejected.** To refuse every class with a `Codec` and private members would refuse nearly every use of a `Codec`.
Adopting fields that are found in the encoded bytes would free live objects of a program that stores copies in several places.

**Tried and reverted.** d093f1a0 searched each encoding for a good ticket, and threw `UsageError` if it found one.

- It turned a leak that `Heap::collect` mends, and that 0.4's manual allowed, into an exception at run time.
- It could refuse correct values, since stale bytes can hold a ticket. 291615e9 mended one such case, an emptied `optional`.
- In one run on a busy machine, a local `put` went from 0.29 to 0.97 µs at 4 KiB, and from 85 to 169 µs at 1 MiB.
