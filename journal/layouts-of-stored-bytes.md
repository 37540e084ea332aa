# Layouts describe the stored bytes

## The problem

A layout had two cases: inside a flat type, and not. The encoder has three. A trivially copyable optional is stored as its bytes when it is a whole
value, and part by part when it is a field beside a string. The layout took the first for both, and so
[hid a codec](bugs/new-codec-inside-an-optional-passes-the-type-check.md). It also [left out the formats](bugs/heap-does-not-record-its-abi.md) that an ABI decides.

Roots of 0.7 must open, and programs of 0.7 must open what later ones store. The options were weighed by reading 0.7's comparison, and only the chosen ones were built.

## Codecs in optionals

| Option | Outcome |
|---|---|
| Describe the part as it is stored, in place | A program of 0.7 compares itself with every stored view, and would refuse its own unchanged type. The text for a part with no codec would also be that of 0.7, which may hide one. |
| Store the optional as its bytes, as the layout says | It changes stored data, and puts unused bytes into keys. |
| Refuse every such root of 0.7 until it is confirmed | It is sound, but stops each program that has an optional struct, to catch those that change a codec in the very build that upgrades. |
| **Keep 0.7's rows, and name a second description in the details** | 0.7 compares details only if both sides have some, and ignores rows that it does not reach. |

Every optional, variant, pair and tuple that is a part gets the note, even if it names its own row. Otherwise `heap get` could not tell an exact
layout from one of 0.7: a layout does not say whether a pair is trivially copyable.

The first plan marked the elements of every vector. But a vector of flat optionals behind a `Ptr` is stored as its bytes, and adding a codec there must stay allowed.

## The ABI

| Option | Outcome |
|---|---|
| One record for the heap, as an export has | It refuses a mixed fleet that stores only fixed-width types. It also describes the library's build, and `-funsigned-char` is the program's. |
| Give a whole `char` or `long double` a layout | 0.7 skips the whole comparison when the numbers of layouts differ, and splits views by that number. |
| **Details in the layout, and a record of its own for whole numbers** | Only roots that store such a number are affected, and 0.7 sees neither. |

## Beside 0.7

One program was built against 0.7.0 and against this library. Its map had `char` keys, and values with a codec in an optional and in a map, a variant and a
`long double`. The builds opened one heap in turn, three times, in both orders, and each read the right values.
