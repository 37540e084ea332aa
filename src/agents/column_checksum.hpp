// The checksum of one column of a row group: the low half of XXH3.
//
// It is not a CRC, which takes three times as long on a processor with no wide carry-less multiply.
#pragma once

#include <cstddef>
#include <cstdint>

namespace farheap::agents {

/// XXH3 chooses its vectors when it is compiled, so this has a file and a compiler flag of its own.
/// On x86-64 it needs AVX2.
std::uint32_t wide_column_checksum(const char* bytes, std::size_t size);

}  // namespace farheap::agents
