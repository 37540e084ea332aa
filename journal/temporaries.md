# What a temporary may give out

[Proxies that work only unnamed](proxies.md) have replaced most of this design.

## The problem

Before C++23, `for (x : order->items)` ends the guard or stand-in behind `->` before the loop's first turn. `order->cents` makes the same calls, and
the library is not told which member is taken, or when the loop ends. So `->` must be refused for both, or keep its copy with no bound, which
[was tried](bugs/loop-over-member-of-element-reads-freed-memory.md).

## The choice

| Expression | Now | Why |
|---|---|---|
| `->`, where no part can be a range | As before | No loop can use it. |
| `->`, otherwise | Refused, unless loops keep temporaries | |
| `*` on a read guard or a map's iterator | A constant value | A loop keeps a prvalue, and so keeps `(*guard).items`. |
| `*` on a guard of a string or vector | A view that owns the pin | It copies nothing. |
| `*` on a write guard, or a flat value of over 16 KiB | An object that owns the pin, and takes operators | `auto& x = *p.write()` wrote to unpinned memory. A copy of a large value would overflow a task's stack. |
| `*orders[i]` | By value for a container, and refused for a struct with a range | See below. |

All 140 programs that testers had written against 0.4.0 and earlier still compile, as do the examples, but for the forms that show these bugs.
Two assign to an owner, and need `store`. In the tests, about two dozen lines changed, most for a struct with an array of padding.

## What failed, or was rejected

- **A `static_assert` in a helper** gave the advice once for each file, and hid the other sites. The `unavailable` attribute gives it at each.
- **`*` by value on every stand-in.** `std::invoke(&Order::name, *it)` is `(*standin).*member`, and would return a reference into a local. An overload cannot tell
  that xvalue from the prvalue in `(*orders[i]).items`. So `[]`, `front` and `back` give a derived type that refuses `*`, and iterators keep it for projections.
- **A pointer to `const volatile T`** would let scalars through and stop `begin()`. It would also stop every copy of a class member, with an error that cannot carry advice, and it misses plain arrays.
- **An iterator that keeps its copy**, for `it->name`. A reference from it would end at the next step, which forward iterators forbid.
- **A stand-in that derives from `T`** makes all of this right, but must fetch when it is made, so `v[i].prefetch()` and a blind write would wait.

## The view of a temporary guard

That view first derived from `string_view` or `span`, so `string_view s = *map.find(k)` copied the base and [left the pin behind](bugs/view-leaves-its-guard-behind.md).
A copy of a base cannot be refused, so it now wraps the view, and converts only as an lvalue. That also refuses `f(*map.find(k))`, which is safe but makes the same calls.
It took three edits in the benchmarks, and none in the examples. A function that takes `const auto&` needs none.

`span<const E> s(*p.read())` still compiled, since a span's constructor from any range is an exact match. libstdc++ turns that constructor off for what it takes to be a span, so the view
claims to be one, through the private `__is_span`, and its own conversions decide. The public ways cost more. An assertion in `enable_borrowed_range` also stops `ranges::copy(*p.read(), out)`, and iterators that are not contiguous lose `memmove`.

## Two proofs that were wrong

Each of these was said to make the same calls as a safe twin. They do, but the compiler knows more than the calls.

**`for (x : (**it).items)`** has the twin `std::invoke(&Order::items, *it)`, but the two apply `*` in different files. The operand of `*` now converts to a type whose default argument
is a `consteval` check of `__builtin_FILE()`, which passes only in the standard library. That also refuses `(**it).cents`, as `(*orders[i]).cents` already was.

- A private `*` with `std::__invoke_impl` as a friend works with GCC 12 and Clang 19. GCC 16 checks `invocable` in a built-in, which can be nobody's friend.
- Clang 19 and GCC 12 need different forms of that default argument, and give the declaration's own file for the other. That file passes, so a compiler that differs again refuses nothing.

**The projection `[](const auto& o) -> string_view { return name_of(o); }`** has the twin `return o->name`, but only the first converts its stand-in. So the body of a generic projection whose result may refer into a class
is compiled once more, for a stand-in that refuses to convert. That also refuses `return labels[rank_of(o)]`, as it is refused in a projection that is not generic. `*o` serves in both.
Numbers are left out, since `return weights[i]` converts too, and is far more likely than a function that returns a reference to its number.

A named stand-in that converts to a reference to a copy that it keeps would make that projection right. It was not built, since `const Order& o = std::max(v[0], v[1])`, which is right today, would dangle.

## What stays

These are [open](bugs/reference-outlasts-a-temporary.md). A reference or view that a program binds to a temporary makes the same calls as a use within the expression: `const auto& c = p->cents` against `f(p->cents)`,
and `string_view s = names.at(i)` against `f(names.at(i))`. Refusing those would refuse `->` and every copy.
Clang warns of the first through `lifetimebound`.

The proof is the same for each. The library runs code only up to the temporary's destructor, and until then the unsafe form and its safe twin select the same overloads with the same arguments.
Afterwards the program has a plain pointer, whose use runs no code of the library's. So a form can be refused only with its twin, and made right only by keeping every copy for ever.

| Unsafe | Its safe twin | What a refusal would take |
|---|---|---|
| `const auto& c = p->cents` | `f(p->cents)` | Every `->` |
| `string_view s = names.at(i)` | `f(names.at(i))` | A `std::string` from `at()`. The conversion is `std::string`'s own. A class derived from it could refuse that, but not `const std::string&` on the way, and it would break `std::max(names.at(0), text)`. |
| A `views::transform` that returns a class with a private view | One that returns a class with two private numbers | Every opaque class as a result. A search of its bytes for addresses would also find stale ones in its padding. |

Keeping copies within a bound does not help. A ring of the latest makes a short test pass, and a `vector<string_view>` of every name still dangle, where a sanitizer would have shown the first.
Keeping each until its element changes, and throwing at a bound, would make the safe `for (i...) f(names.at(i))` throw. And no copy lets `c` show a later write, as a reference would.

## A crash in a standard algorithm

The manual warned that a crash in `std::sort`, outside `rearrange`, can leave one element twice and another gone. That is within the promises.
A flush promises that each position has its flushed value or one written there since, and the program did write over the element that is gone. Until it
writes it elsewhere, that element exists only in the algorithm's local variable, and a flush by another thread at that instant has to save the vector without it.

The library sees the same calls from `std::sort` as from a loop of assignments, and is not told when either ends. Undoing all element writes since the last flush
would not help for that reason, and would break the promise that an evicted write is saved. Overloads in `std` would miss ranges and the program's own loops. `rearrange` is
the call that says where such a series ends.
