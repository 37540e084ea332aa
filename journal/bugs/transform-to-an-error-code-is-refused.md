# A transform to an error code is refused

**Found by** an independent, model-run test of the [refusal of private views](reference-outlasts-a-temporary.md). No release had it.

**How it showed.** A `views::transform` over a `Vector<std::string>` did not compile if it returned a `std::error_code`, or a class with a private `std::optional<long>`.

**Cause.** A `bit_cast` at compile time fails alike for a view, any other pointer and a union.

**Fix.** The standard library's classes are no longer searched. There is none for a program's own class, which `FARHEAP_HOLDS_NO_VIEW` vouches for. The refusal stays as [a limit](../limits.md), since the old bug read freed memory.

**Test.** `Refused.VIEW_OF_PRIVATE_OPTIONALS`, and `KeptReferencesTest.ATransformMayReturnValuesAndWhatIsVouchedFor`.
