# A map ignores its key's own equality

**Found by** the model that wrote the checks of keys, and shown by an independent, model-run test.

**How it showed.** A key's `operator==` compared one of its two fields. A `HashMap` missed an entry whose key was equal by that. A `Cache` finds its keys in the same way.

**Cause.** Servers find a key by its bytes. The manual asks that equal keys have equal bytes, but did not say that `==` is never called.

**Fix.** Such a map no longer compiles. A key's type that has an `==` must say that it is exact, or have a `Codec` that says it gives equal keys equal bytes.
[Equality of keys](../equality-of-keys.md) has the options.

**Test.** `Refused.KEY_IGNORES_A_FIELD` and the other cases of `tests/refused/key_equality`, and `KeyEqualityTest.*`.
