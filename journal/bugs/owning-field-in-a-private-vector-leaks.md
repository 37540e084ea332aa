# An owning field in a private vector leaks

**Found by** the model that refused classes which hide owning fields, and shown by an independent, model-run test.

**How it showed.** A class with a `Codec` kept its owning fields in a private `std::vector`, and had no `for_each_owned`. It compiled, and erasing its value left the objects.
Nothing is lost: `Heap::collect` frees those, and keeps the ones that a stored value still names.

**Cause.** The compiler finds a hidden field by the class's layout, and a vector's elements are not in that.

**Fix.** The store throws `UsageError` if the codec of a class with no list copies the bytes of an unstored field, or asks for its object. Fields now have [a real move and a destructor](../fields-that-move.md), so the hidden one would otherwise free a stored object.
A field that a codec makes while it decodes owns nothing.

**Test.** `UnstoredFieldsTest.OneThatACodecHidesIsRefused` and `UnstoredFieldsTest.OneThatACodecMakesFromAStoredIdFreesNothing`.

**Cost.** In a process that has made an owning field, each such encoding is searched for one byte. Not measured. A codec that copies uninitialised bytes could be refused by chance.

**Tried and failed.** To refuse every class with a `Codec` and private members would refuse nearly every use of a `Codec`. Adopting the fields that are found would free live objects of a program that stores copies in several places.
d093f1a0 searched each encoding for a ticket, and was reverted: it turned a mere leak into an exception, it took an emptied `optional` for a field, and a local `put` went from 0.29 to 0.97 µs at 4 KiB. A field's destructor now clears its flag.
