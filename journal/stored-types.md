# Seeing inside stored types

A root remembered its type's mangled name and size. A new binary that swapped two fields, added one in the
padding, or grew the `Item` of a `Ptr<std::vector<Item>>` read garbage with no error. A key with a
`string_view` in it compiled, and was compared by address. And half the lines of a port were codecs. All
three need the same thing, a view of a struct's fields, which C++20 does not offer.

## What GCC 12 and Clang 19 can be made to tell

Public headers take no third-party library, so Boost.PFR was out.

| Trick | Gives | Verdict |
|---|---|---|
| Count initialisers that convert to anything | The number of fields | An array takes one for each element, so a `char[100000]` is hopeless. Kept, with parentheses as a check, for structs with a field that has no default. |
| Count pairs of empty braces | The same, with an array as one | Used. It cannot be expanded from a pack, hence the macros of `field_arity.hpp`. |
| A structured binding inside `requires` | The count for classes with constructors too | A hard error in GCC. Such classes give their count in `kFarheapFields`. |
| Print a field's address as a template argument | Names, so swaps of same-typed fields show | Used. It works on a union's inactive member, so no object is made. |
| Evaluate an initialiser that notes its target's type | Field types of derived structs | Used. GCC crashes if the target is an anonymous union, which is skipped. |
| `bit_cast` from bytes at compile time | Whether any member, private or not, is a pointer, reference or union | Used for classes that cannot be taken apart. |
| Cast there and back, and read each byte | Which bytes are padding | Used for the same classes. The compilers disagree on `long double`. |
| Set each bit of a specimen, and see which field changes | The width and place of each bit-field | Used. GCC has no way to give their names. |
| Print the values 0 to 127 as one list of template arguments | Enumerators | Used. Only one that has moved is an error, so they may be added or renamed. A closing `kCount` looks just like one that was pushed along, and is refused too. |

Wrong guesses:

- A deleted conversion was meant to stop brace elision. It does in GCC, but Clang goes on to the field's first
  field. A private conversion stops both.
- GCC refuses the cast for a class with no constexpr constructor, which is just the usual key that wraps a
  view. A zero-length array of it satisfies only Clang, and a union around it only GCC, so each has its own.
- Comparing the two compilers' text for 56 odd types found four faults that the first tests had missed. The
  worst was the `long double`, with which one compiler would have refused the other's heap. Five of those types
  are still seen more fully by one compiler, so the comparison skips what either side cannot see.

The cast cannot tell a pointer from a union, so a class with a constructor and a `std::optional` is refused
although it is safe. That breaks some programs, with a one-line cure. The other choice was to let every view
behind a constructor through, and that fails only at run time.

## Where the layout lives

A hash in the root's tag would be smaller, but it cannot name the difference, skip what one side cannot see,
or match a renamed struct. So the layout is text.

Putting it in the root's record needs a new format, and locks the last release out. It is a record of its own
instead: old heaps need no conversion, and a program can go back to 0.2. The price is one more miss when a root
of structs is opened, and a few hundred bytes that leak if a crash falls between the two records. A root with no
layout takes that of its next opener, since nothing else could know it.

The layout travels inside `type_tag<T>()`, so every container has it, users' own included, with no change.

A type with a `Codec` is known by name, because a codec that handles its own versions must stay free to add a
field. The targets of its `Ptr`s are compared, since it cannot version those.

## Migration takes a version

The first design had none: convert if the root has the old layout. That fails when both layouts look the same,
as when cents become mills, or fields move inside a class that cannot be seen into. Each start would convert
again. It also cannot order two steps. A number in the layout record settles both.

## Cost

Compile time at `-O2`, the best of three on a busy machine, in seconds of CPU:

| File | GCC before | after | Clang before | after |
|---|---|---|---|---|
| Only `#include <farheap/farheap.hpp>` | 1.53 | 1.72 | 1.97 | 2.20 |
| `examples/orders.cpp` | 2.01 | 2.00 | 2.33 | 2.09 |
| 20 roots, each of a struct with 10 fields | 2.61 | 3.84 | 2.54 | 3.33 |

So the headers add about 0.2 s, which is near the noise, and a root's struct 30 to 50 ms. Types that were stored
before have the same bytes, and the same code on each access.

## Appending through `update`

`update` hands out a real `std::string&` or `std::vector&`, and must undo the change if the callback throws. So it
copies the value out and back, and appending through it is quadratic. The plan was to keep the copy between
calls. But something must still find what the callback changed, and one `memcmp` of the value is the floor for
that. It was measured before anything was built. Single runs on a busy machine, in seconds:

| Appends | Budget | `update` | One `memcmp` each | Guard, before | `append` |
|---|---|---|---|---|---|
| 100,000 of 8 B | 1 GiB | 1.46 | 0.89 | 0.014 | 0.012 |
| 16,000 of 1 kB | 1 GiB | 10.9 | 3.9 | 0.063 | 0.013 |
| 200 of 1 kB, to 40 MiB | 1 GiB | 6.6 | 0.72 | 1.16 | 0.001 |
| 1,000 of 1 kB, to 8 MiB | 128 MiB | 0.55 | 0.28 | 0.78 | 0.015 |

A kept copy would gain two or three times, or nine where each copy is a fresh mapping. It would stay quadratic,
and hold memory outside the budget. Tracking writes by page faults needs a signal handler in the host program.
So `update` is unchanged, and `append` says what the caller means.

The last two rows showed that guards were quadratic too: a value got room to grow only up to a 32nd of the budget,
and 32 MiB. The limit is now an eighth. Beyond it each append still moves the value, because the spare room could
turn a value that fits the budget into one that does not.
