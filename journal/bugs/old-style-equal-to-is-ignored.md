# Old style `equal_to` is ignored

**Found by** an independent, model-run test of the client library.

**How it showed.** With a `std::equal_to` that has `first_argument_type`, a map compiled, and missed equal keys.

**Cause.** That typedef was taken as proof of the standard's own template.

**Fix.** The check asks for the standard one's base class. A specialisation that itself derives from the deprecated `std::binary_function` passes that. But it is of use only beside a `std::hash`, so a key with one of those must now vouch for its equality too.

**Test.** `Refused.KEY_WITH_OLD_STYLE_EQUAL_TO` and `Refused.KEY_WITH_BINARY_FUNCTION`.

**Cost.** A key with a `std::hash` and no `==` needs `FARHEAP_EXACT_EQUALITY`.

**Tried and failed.** Nothing.
