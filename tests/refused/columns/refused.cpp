// With GNU extensions this counts as an integer, but no column can hold it.
#include <farheap/record_field.hpp>

__extension__ using Wide = __int128;

#ifdef WIDE_INTEGER_FIELD
const auto kBalance = farheap::field<Wide>("balance");
#endif
