# A function of an element returned a dangling reference

**Found by** a model's reading of the manual's caveats.

**How it showed.** `orders | views::transform([](const Order& o) -> const auto& { return o.name; })` gave references into ended copies.
So did a projection such as `[](const Point& p) { return std::tie(p.x, p.y); }`, with which `ranges::sort` compared dead stack slots.

**Cause.** Iterators give temporaries. A stand-in is also converted inside `std::invoke`, and that copy ends when `invoke` returns.

**Fix.** The specialisation of `transform_view` covers every function whose result, by its type, may refer into the element. A reference is copied.
A view, pointer or tuple of references does not compile. Nor does such a projection on a mutable sequence, since no code of ours runs between the call and its use.
The search covers iterators, structs and containers, and projections in `std::bind_front`, `std::bind` or `std::ref`. In a view, a function that passes its
element on gets a loaded copy, whose conversion lasts.

**Test.** `ElementRefTest.AViewCopiesWhatItsFunctionRefersTo`, `AViewLeavesOtherResultsAlone`, and `Refused.VIEW_OF_*`, `*_PROJECTION` and `TRANSFORMED_REFERENCE`.

**Cost.** Types cannot tell a `string_view` of the element's name from one of a static table, so both are refused if the element has characters in it.
[Two forms](reference-outlasts-a-temporary.md) are not seen. The standard does not sanction specialising `invoke_result`.

**Rejected.** Converting to a `const T&` into the stand-in would mend projections, but `for (const T& x : v)` would then dangle.
