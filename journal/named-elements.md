# What `auto x = v[i]` means

[Proxies that work only unnamed](proxies.md) have replaced this design.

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

## Moves

The same three programs can be written with rvalues: `return before`, `std::forward<X>(x)` under a lock, and `T x = v[0]` beside a writer. An exception in the third would end
the promise that elements can be read beside writers, so an rvalue gave the new value, which is wrong for the first.

But the third is read before its full expression ends. So in e1c2b65a, `[]`, `*`, `front` and `back` take a temporary argument, whose destructor tells a stand-in that is still alive that it has a name.
One that is copied or moved from another, such as a lambda's capture, has one too. Those throw when they are moved, as when they are read.

A reverse iterator or a view returns its `*it`, so `T x = *rit` would throw beside a writer. `*` therefore learns its caller's file from a default argument, and ignores expressions in the standard library.
The argument and the stand-in point to each other without a lock, so `new auto(v[0])` must not be handed to another thread within that same expression.

Nanoseconds for an element of a resident `Vector<long>`, the best of 61 passes in seven or nine alternate runs, from a loop that was not kept. Each cell has GCC 12 and then Clang 19, at `-O2`.
The first row's figures moved by up to 0.3 from one series to the next.

| | `v[i]` | `for (long x : v)` | `for (const auto& x : v)` | `std::accumulate` | `as_const(v)` |
|---|---|---|---|---|---|
| Before | 3.7, 3.7 | 3.4, 3.4 | 3.6, 3.6 | 3.4, 3.3 | 0.9, 1.0 |
| The argument holds the index or iterator too, which puts that in memory | 4.5, 4.7 | 4.6, 4.3 | 4.0, 4.0 | 3.6, 3.9 | 1.0, 1.1 |
| It is a temporary of its own | 4.0, 4.1 | 3.8, 3.8 | 3.8, 3.9 | 3.3, 3.6 | 0.9, 1.0 |
| As committed: also two stores fewer in `FirstValue`, which gained nothing that showed | 4.1, 4.3 | 3.7, 4.0 | 3.6, 4.1 | 3.3, 3.7 | 1.0, 1.1 |

**It was reverted,** since a stand-in that any function returns has outlived its expression too. A model that had not written it found four correct reads that threw `UsageError` beside a writer,
with GCC 12 and Clang 19: `(v | views::take(3))[2]`, `subrange(first, last)[2]`, `*boost::make_reverse_iterator(v.end())`, and a program's `reference at(int i) { return v[i]; }`.
No list of files can cover the last. `NamedElementTest.ATemporaryThatAProgramsFunctionReturnsShowsAnotherThreadsWrite` holds that case.

## The limit

A moved `const auto` passes for a temporary. Even with that change, two kinds would still pass for a temporary. Each makes the calls of its twin, in the same order, and the twin must not throw beside a writer.

| Needs the old value | Its twin | Also its twin, and needs the new value |
|---|---|---|
| `f(v[0])`, where `f` moves its `const auto` parameter after a join | `T x = v[0]` | The same `f` with an `auto&&` parameter |
| `const auto x = *v.rbegin()`, moved after a join | `T x = *v.rbegin()` | `auto&& x = *v.rbegin()`, which `return x` also moves |

| Option, not built | Why not |
|---|---|
| Heed the standard library's expressions too | It ends the second row, but `for (T x : v \| views::reverse)` could throw beside a writer. |
| Return a reference to a made-up address that encodes the element, so that each `auto` runs a copy constructor | It tells copies from references exactly. But `auto&& order` would have nowhere to keep what `->` gives, and a life and a position do not fit in an address. |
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
