# A map ignores its key's own equality

**Found by** the model that wrote the checks of keys, and shown by an independent, model-run test.

**How it showed.** A key's `operator==` compared one of its two fields. A `HashMap` missed an entry whose key was equal by that. A `Cache` finds its keys in the same way.

**Cause.** Servers find a key by its bytes. The manual asks that equal keys have equal bytes, but did not say that `==` is never called.

**Fix.** None. The manual now says so. Give such a key a `Codec` that writes only what `==` compares.

**Test.** `ChangedKeysTest.KnownBugAMapIgnoresItsKeysOwnEquality`.

**Rejected.** C++20 cannot ask whether an operator is defaulted. `constexpr` and `noexcept` are only hints: a written operator may have both, and a defaulted one over a vector is not `noexcept`.
To refuse every key with an `==` would refuse most structs that were keys of a standard map. No call sees both of two equal keys, so nothing can be checked as the program runs.
