# Floating-point traps kill an append

**Found by** an independent, model-run test of the library beside a program's own settings.

**How it showed.** A program that traps overflows appended `DBL_MAX`, and died of `SIGFPE`.

**Cause.** The encoder multiplies each value, to see whether it is a decimal, and did so with the caller's traps.

**Fix.** That of [the rounding mode](rounding-mode-changes-hours-and-stored-floats.md).

**Test.** `CallersStateTest.NoFloatingPointExceptionReachesTheCaller`.

**Cost.** The same.
