# shellcheck shell=bash
# Kind: broken promise.
# Promise: a views::transform may return a value (docs/reference/elements.md).
# One over a Vector<std::string> that returns a class with a private std::optional<long> does not compile. It did on 0.5.0.
# Cause: the search for a hidden view cannot tell one from a union, or from any other pointer. The control returns a bool.
# seconds: 5
result=$(triggered && echo 'Parsed(s.size())' || echo '!s.empty()')
builds prog "-DRESULT=$result" && holds "it compiles"
grep -q 'may point into a copy' prog.errors || unclear "another error"
bug "$result is refused"
