# The standard maps' calls, without references

Few everyday statements compiled on a far map. The rule for adding one was that it gives the standard container's answer, or does not compile.

| Question | Choice | What was rejected |
|---|---|---|
| When does `m[key]` read? | At once | A lazy stand-in makes `m[key] = x` blind. But `auto old = m[key]; m[key] = 5; return old;` moves `old`, which no overload can tell from a temporary, and would return 5. |
| When does it insert `V{}`? | When it is read | At the `[]`, other threads and a restart could see a value that was never written, and an assignment that throws would leave it. |
| May it have a name? | No | A vector's stand-ins may, at the price of [watching every write](named-elements.md). |
| What does `at` give for a string? | A copy that converts only to `V` | With a plain copy, `std::string_view s = m.at(key)` dangles, where it is sound on a standard map. |
| `m.find(key) != m.end()` on a `HashMap` | Refused | It is easily made true, but the next line is `it->second`, and on a guard of a pair that compiles and gives another field. |
| Iterators of two passes | They throw | Comparing keys makes `it != m.upper_bound(key)` work until another thread erases that entry, and the loop then runs past its end. |
| `erase_if` | It tests a copy, and erases if the bytes are still the same | A test under the entry's lock would fetch every entry, and could not use the map. |

`const V& x = m.at(key)` and `const V& x = m[key]` bind to a copy, as with any function that returns one. They are safe, and do not follow later writes.
