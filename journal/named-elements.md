# What `auto x = v[i]` means

## The problem

`auto first = v[0]; v[0] = v[1]; v[1] = first;` [lost an element](bugs/swap-through-auto-loses-an-element.md). The copy is elided, so no code runs when a stand-in gets a name.
Stand-ins are given as constants, so `auto x` can be told from the rest by its type. `const auto x` and `auto&& x` cannot be told apart.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse to read a stand-in that is not constant | It refuses `for (auto x : v)` and `ranges::rotate`, and misses `const auto`. |
| Read when the stand-in is made | `v[i].prefetch()`, `is_local()` and a blind write would fetch. |
| Throw if the line's version has risen | A neighbour's write raises it too, so loops would throw beside other threads. |
| A list of live stand-ins for each thread | It misses `auto before = v[0]` across a join, and stand-ins change threads. |
| A shared list of all | Two locks for a read that takes 2 ns. |
| Give `const volatile` stand-ins, to tell `const auto` | `const auto& x` cannot bind to one. |
| Copy the element if it is in the line cache, and otherwise join a shared list that writers serve first | Chosen. The copy is the read that nearly always follows, and the list is paid for only beside a pin. |

A constant stand-in throws if its own task has written the element since, and the value differs. Each task keeps its last 16 writes for that, and past those it assumes the worst.
A record for each thread would make `v[i] + v[j]` throw when another task wrote during the first miss.

## The limit

If another thread changes the element, `const auto before = v[0]` [gives the new value](bugs/constant-copy-shows-another-threads-write.md). Throwing there would make `for (const auto& x : v)` throw beside a writer,
which the containers promise to allow, and the old value would be wrong for a reference that is read after a join.

No rule separates these. In each of the three programs below, another thread writes the element after the stand-in is made and before it is read.

| Program | The right answer |
|---|---|
| `const auto x = v[0]; writer.join(); use(x);` | The old value |
| `const auto& x = v[0]; writer.join(); use(x);` | The new value |
| `f(v[0])`, where `f` takes `const auto&`, beside a writer that nobody joins | Either value, and no exception |

The first copy is elided, so each makes one constructor call, at an address in the caller's frame, and one read of a constant lvalue. The join is a call to the system, or a load of the
program's own atomic, and the library sees neither. So all three must get one answer. The old value is wrong for the second, the new one for the first, and an exception for the third,
which is the form of every `EXPECT_EQ(v[i], 3)` and every generic lambda. To refuse that read at compile time refuses all three. An `auto x` that is passed as `const auto&` makes the same two calls.

Only a read of an rvalue, as in `v[i] == 3`, can be told apart. The library could also see its own `join` of a task, and throw after that. This was not built: it would turn the second program's right answer into an
exception, and leave the first wrong for threads, futures and atomics.

## The cost

Nanoseconds of CPU for an element of a resident `Vector<long>`, the best of 21 passes on a busy machine, from a loop that was not kept. The loop had GCC 12 `-O2`, and the library Clang `-O1`.

| | Before | First version | Kept |
|---|---|---|---|
| `v[i]` in order | 2.8 | 6.9 | 3.4 |
| Iterator | 2.5 | 5.5 | 2.8 |
| `v[i]` at random | 199 | 268 | 236 |
| Write in order | 53 | 112 | 82 |
| `std::sort` | 756 | 982 | 911 |
| A queue's push and pop | 23 | 30 | 32 |

The first version, which had 7 passes, held a `shared_ptr` and passed `this` to its slow paths, so the stand-in lived in memory. `scan()`, spans, `at()` and constant iterators make no stand-in.
