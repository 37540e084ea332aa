# A view left its guard behind

**Found by** the model that made a temporary guard's view own its pin.

**How it showed.** `std::string_view s = *map.find(k)` read unpinned memory, as did a `span`. The first fix also made C++23's `std::format` take the view for a range.

**Cause.** The view derived from `string_view`, so the base was copied and the pin ended with the expression.

**Fix.** It wraps the view, and converts only when it is named. It has a `std::formatter`.

**Test.** `Refused.STRING_VIEW_FROM_GUARD`, `Refused.*SPAN_FROM_*`, and `TemporariesTest.AGuardsViewReadsLikeTextAndConvertsOnceItIsNamed`.

**Cost.** `f(*map.find(k))` needs a name too, if `f` takes a view. So does `fmt::format`, which needs the `string_view` itself.

**What stays.** `std::span<const E> s(*p.read())`, in brackets, uses the constructor that a `span` has for any temporary range.
