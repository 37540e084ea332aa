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

A constant stand-in that is read as an rvalue throws if its own task has written the element since, and the value differs. Each task keeps its last 16 writes for that, and past those it assumes the worst.
A record for each thread would make `v[i] + v[j]` throw when another task wrote during the first miss.

## Other threads' writes

If another thread changed the element, `const auto before = v[0]` [gave the new value](bugs/constant-copy-shows-another-threads-write.md).
In each of the three programs below, another thread writes the element after the stand-in is made and before it is read.

| Program | The right answer |
|---|---|
| `const auto x = v[0]; writer.join(); use(x);` | The old value |
| `const auto& x = v[0]; writer.join(); use(x);` | The new value |
| `f(v[0])`, where `f` takes `const auto&`, beside a writer that nobody joins | Either value, and no exception |

The first copy is elided, so each makes one constructor call, at an address in the caller's frame, and one read of a constant lvalue. The join is a call to the system, or a load of the
program's own atomic, and the library sees neither. So all three must get one answer. The old value is wrong for the second, and the new one for the first.

This was first taken to show that no fix exists, since an exception is unwelcome in the third. But an exception is no wrong answer, and with a standard container the third is a data race.
So a constant lvalue now gives its first value if the element still has it or is gone, and throws otherwise. The line's version, or a watch that no writer has served, spares most reads the comparison.
The price is that `for (const auto& x : v)` and `EXPECT_EQ(v[i], 3)` can throw if that very element is written between the making and the read.

## The limit

The same three programs can be written with rvalues: `return before`, `std::forward<X>(x)` under a lock, and `T x = v[0]` beside a writer. An exception in the third would end
the promise that elements can be read beside writers, so an rvalue gives the new value, which is wrong for the first.

| Option, not built | Why not |
|---|---|
| Give `[]` an argument whose destructor tells the stand-in that its expression has ended | It would catch `return before` after `v[0]`, but not after `*it`, which a reverse iterator also returns, nor for a by-value parameter. And it gives out the stand-in's address on the hit path. |
| Give `volatile` stand-ins, so that `auto`, `const auto` and a temporary have three types | `const auto&` cannot bind to one. |
| Throw after the library's own `join` of a task | It misses threads, futures and atomics. |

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

Throwing for other threads' writes was timed in the same way, in three alternate runs on a machine that was busier still. An rvalue's hit path did not change.

| | Before | After |
|---|---|---|
| `v[i]` in order | 4.0 to 6.7 | 4.1 to 6.6 |
| `for (const auto& x : v)` | 4.4 to 7.7 | 3.9 to 6.5 |
| The same over short strings | 115 to 156 | 262 to 272 |

A string is now read through its watch, with its container held, as that of an `auto x` is.
