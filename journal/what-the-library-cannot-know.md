# Which of the manual's caveats can the library not remove?

Each of these can lose data, answer wrongly or hang. They were reasoned about, and no fix was built. This is the list as of 0.6.0: [a later review](limits.md) has what stands.
The argument for [a `collect` that fails midway](bugs/failed-collect-leaves-dangling-fields.md) proved wrong.

| Caveat | Why it stays | What would narrow it |
|---|---|---|
| `collect` frees an object whose only pointer is in a file, in another heap or a bare number | The heap's bytes are the same whether or not such a pointer exists, and a `Ptr` is copied with no call. `keep` is how a program says so. | Demand `keep` for heaps that 0.4 wrote, and search each stored value for other heaps' pointers |
| A `Codec` or a vouched type changes its meaning | Two programs can map the same bytes to values and back, and mean cents and euros. So even a stored sample's round trip passes. | A version number, which a program can forget to raise just as it forgets to rename |
| `kShowsPointers` is wrong about values that an older codec stored | The old bytes do not say whether they hide a pointer. | Refuse to collect until each such root has been rewritten, even where the codec never hid any |
| `Ptr<T>(id)` reads any object of that size | Objects that releases have stored have no type, and must still open. | A tag in each new object, which is a new heap format |
| Coroutines count as their thread, and so read under its write guard | A read by the coroutine that has the guard, and one by another on that thread, are the same call. C++ has no hook for a switch. | Refuse reads under one's own write guard, which the manual allows |
| Frees wait while a thread's write guards overlap | For the same reason, any open guard of the thread may be about to store the dropped field. | Wait only for the guards that were open at the drop |
