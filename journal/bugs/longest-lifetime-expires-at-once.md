# The longest lifetime expires at once

**Found by** an independent, model-run test of 0.4.0.

**How it showed.** A cache entry with a lifetime of `seconds::max()` had expired when it was stored. `sleep_for(hours::max())` returned at once,
and such a timeout was refused as negative.

**Cause.** The implicit conversion to the parameter's unit overflowed in the caller, before the library saw the value.

**Fix.** Those parameters are a `Saturating` duration, which does the conversion itself. `sleep_until` and `Expr` take any unit and
saturate too. The CLI takes over ten years as ten. A `Timestamp` or `Cell` is a standard type, so making one from a coarser time remains
the standard's own conversion.

**Test.** `DurationTest.*`, `UnitsTest.ParsesAndPrintsDurations`.

**Cost.** `std::max(options.timeout, 5000ms)` needs its type named. Overloads would have avoided that, but cannot serve a field.
