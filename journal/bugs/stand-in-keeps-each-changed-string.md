# A stand-in keeps each changed string

**Found by** the model that fixed [the wider bug](stand-in-keeps-every-copy-and-kills.md), of which this is the rest.

**How it showed.** A loop that changes an element's string, and reads it with `->` through one named stand-in, is killed at its memory cap.

**Cause.** The stand-in keeps each version that differs from the last in more than a struct's flat fields. For a type with a `Codec` or
bit-fields, or one that is no struct, that is every version.

**Fix.** [A proxy has no `->`](../proxies.md), and holds one value.

**Test.** `Refused.LOOP_IN_ELEMENT`.

**Cost.** Such a loop must read with `load`.

**Tried and failed.** One copy for each stand-in, as in 0.3.0, [frees what a loop is reading](second-arrow-frees-what-the-first-gave.md).
`->` gives a plain pointer, so the stand-in cannot tell when a version is out of use, and a limit on versions would do the same, only later.

**Not built.** Overwriting a string or vector in place, and keeping only the buffers that it outgrows, would bound the memory and free nothing. But 0.4.0's manual says that the old copy
is kept, so a loop over `order->items` that erases items and reads `order->total` is safe today, and would skip some.
