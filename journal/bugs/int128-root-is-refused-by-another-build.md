# Int128 root is refused by another build

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** gnu++20 and c++20 builds get TypeMismatch on one root.

**Cause.** libstdc++ counts 128-bit numbers as arithmetic only in its GNU modes, so other builds described them as opaque classes.

**Fix.** They are numbers in every build, and stored layouts are read so.

**Test.** `StricterLayouts.WideIntegersOpenWhicheverBuildStoredThem`.

**Cost.** None.

**Tried and failed.** Nothing.
