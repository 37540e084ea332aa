# Equality of keys

**Problem.** A `HashMap` or `Cache` finds a key by its bytes, so it [missed](bugs/map-ignores-its-keys-own-equality.md) one that was equal only by its own `==`.
The bug stayed open on the argument that a defaulted `==` cannot be told from a written one, and that to refuse both refuses too much.

**Options.** The first three were tried on small types with GCC 12 and Clang 19.

| Option | Result |
|---|---|
| Ask whether `==` is `constexpr` and `noexcept` | A written, coarser `==` passes both tests. |
| Clang's `__is_trivially_equality_comparable` | It does tell the two apart for a struct of integers, so the argument was too strong. But it is false for a defaulted `==` over a string, and GCC has no such thing. A program would compile with only one of them. |
| Probe with keys that differ in each field | `a == o.a && (b == o.b \|\| a == 48271)` passes, and is the shape of a tagged key whose payload counts for only some tags. No set of probes finds every such rule. A probe also runs the program's code on values that it may never make. |
| Call `==` and `std::hash` (not built) | Servers find keys without the program's code. Each hash would need a bucket of entries, so a `put` would have to read first, and `std::hash` may change between builds. |
| Ask the program | Complete, and free at run time. It costs a line for each type with an `==`. |

**Chosen.** Ask the program. Keys with no `==` of the program's need nothing, and no example of any release has one.

There are two statements, because they are different facts. `FARHEAP_EXACT_EQUALITY` is about the `==`, and holds wherever the type lies. `kEncodesEqualKeysAlike` is about the `Codec`,
and is void inside a trivially copyable struct, where no codec runs. The first covers only its own type: a defaulted `==` over a field with a coarse one is still refused.

`AsBytes` and `kIsStableKey` were not reused. Every class with private fields in a root needs `AsBytes`, so a case-insensitive name would have passed with no thought of its `==`.

**Limits.** The statements are trusted. A specialised `std::equal_to` is seen by its base class, or by the `std::hash` that goes with it.
