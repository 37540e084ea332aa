# A program built with `-ffast-math` makes the library store NaN

**Found by** an independent, model-run test of the library beside a program's own settings.

**How it showed.** In a debug build with that flag, `append_arrow` stored a NaN as a value.

**Cause.** `Column::push_float` is inline. The program's copy had lost its test for NaN, and the linker gave that copy to the library too.

**Fix.** It is always inlined, so no copy is shared. `append(batch)` already looks for NaN in what a program has pushed.

**Test.** `FastMathProgram.ImportsNanAsNull`. It fails on 0.7.0 as GCC builds it. Clang had inlined the call already.

**Cost.** None.
