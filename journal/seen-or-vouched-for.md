# Seen whole, or vouched for

[The layout check](stored-types.md) compared what it could see, and the manual listed what it could not. Each item on that list was a silent
wrong answer: aliases, enumerators over 127, private fields, bit-fields, and addresses in unions. No trick ends the list in C++20. So a root now
refuses what it cannot see, and the program either describes the type or vouches for it.

## Where the check is

It is in `type_tag`, and at each far pointer of the layout's walk. Only roots and migrations reach those, so temporaries are exempt with no
further code. Putting it in `Storable` would have refused them too, although no other program ever reads them.

Hash keys are the exception. They are compared by their bytes, so a hidden address gives a wrong answer within one run.

## Listing enumerators

| Option | Verdict |
|---|---|
| Print more values | It never sees an alias, and no range covers flags. |
| A macro that lists the names of an existing enumeration | A forgotten name is the old bug again. |
| Declare the list again as variables that count | No limit on length, but a trailing comma does not compile, and `kMax = kMax` reads itself. Not built. |
| Declare the list again as an unscoped twin, and put an operand before each item that ignores its initialiser | Used. The compiler numbers the twin by its own rules. The preprocessor's recursion limits it to about 1,024. |

The list must be found from the type. A trait cannot be specialised inside a class, a function or another namespace, and a function for
argument-dependent lookup needs `friend` in a class and is impossible in a function. Moving a type changes its mangled name, and so its
root's. So the macro instantiates a template that defines a friend function, which works in every scope with GCC 12, GCC 16 and Clang 19.
`FARHEAP_AS_BYTES` vouches in the same way.

## Finding a private owning field

Vouching alone would have left such a class leaking, and would not reach temporaries. But the ABI gives two objects of one class different
addresses. Every owning field has an empty base, `OwnerMark`. An empty class can hold a mark at every eighth byte, and a member that is declared after it
is moved off offset zero only if it has a mark too. That sees through private members, arrays and unions, and changes no stored byte.
A row of 4,096 marks added about 0.2 s with Clang 19, and nothing measurable with GCC 12, in one run each.

Wrong guess: with the mark as the second base, GCC 12 no longer gave the field unique object representations. It is the first.

It cannot see a field in memory that the class allocates, such as a private vector. That class has a `Codec` of its own.
