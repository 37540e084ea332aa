# Proxies that work only unnamed

## The problem

`v[i]` and `*it` gave a proxy that guessed whether its name stood for a value or a reference. C++ gives both one type.
After three rounds of patches ([names](named-elements.md), [temporaries](temporaries.md)), an independent, model-run test of ordinary C++ still found 16 ways to lose a write or get a wrong answer.

## The options

| Option | Result |
|---|---|
| Patch each case | Not built. Each earlier round had left siblings. |
| A sketch: reads give constants, proxies work only unnamed, iterators only read | Of 46 statements, most chosen as traps, 6 differed from the standard containers, against 23 in 0.5.0. |
| The sketch, with the changes below | Chosen |

With GCC 12 and Clang 19, 638 entries of `tests/statements` give the standard answer, 810 do not compile, and 9 are listed exceptions. GCC 16 in C++23 has 646, 802 and 9.

## The design

- **One `Slot` serves sequences and maps, and reads at once.** A lazy one would show a later write in `auto x = v[0]; v[0] = 9; return x;`. So `v[i] = x` now fetches first, and `store`, `update`, `prefetch` and the like are the container's own calls.
- **An iterator gives a struct as a plain constant.** The sketch wrapped it. But a wrapper converts to a temporary that ends inside `std::invoke`, so a projection that returns `std::tie` would dangle, and `x.name` in a loop would not compile.
  The price is that `string_view s = (*it).name` compiles, and dangles.
- **Strings and collections come as a derived class**, which binds to `const T&` with no conversion, and refuses views and iterators while it is unnamed.
- **Numbers are wrapped only by a mutable container's iterators.** A write through a constant one is not standard C++, so no ported program has one.
- **`at()` wraps whatever a view could point into**, since `string_view s = v.at(i).name` is common.
- **A map's iterator keeps `->`**, and keeps the last entry through one step. Without `->`, programs would write `string_view key = (*it).first`. To keep every entry would take memory with no bound.
- **`=` runs inside an update** unless the type's `operator=` is [known to be implicit](bugs/assigning-a-large-struct-exceeds-the-budget.md), or it is a collection.

## Wrong guesses

- A deleted constructor makes `ok ? v[i] : 0` ambiguous in GCC. Clang ignores it, and 60 entries of the table went wrong. An `unavailable` one works in both.
- `rearrange`'s slots were first unreadable once named. `std::stable_sort` passes one on by reference, so they are readable.
- A common reference that no projection accepts let `std::ranges::reverse` work in `rearrange`, and refused dangling projections. GCC 16 no longer checks that, and the table showed a wrong answer.
  "Replace the element proxies with ones that work only unnamed" has that design, and "Refuse a proxy in a conditional with Clang too" removes it.
- GCC 12 reports an `unavailable` function even inside a concept, so `std::sortable<Vector<int>::iterator>` is an error there, and not false.

## What stays

`const T& x = v[i]` binds to a copy, and misses later writes. A deleted conversion to `const T&` should refuse it, but also every `f(v[i])` and `push_back(v[i])`, which bind in the same way. It was not built.
A reference from a map's iterator changes at the second `++`. A reference runs no code when it is made or ends, so `const auto& first = *it` looks to the iterator like any turn of a loop.
To keep it right for n steps takes n entries of local memory, and a map is larger than that. A copy from `*it` would mend that one form, but `it->first` must give a pointer, and `string_view key = (*it).first` would then dangle at once.
[Views of a copy](bugs/reference-outlasts-a-temporary.md) can still dangle. `tests/statements/statements.txt` has the other exceptions.

The cost in speed was not measured.
