// Incompressible bytes that follow from a seed, and can be checked without a stored copy.
//
// Every aligned eight bytes are a bijection of the seed, so a value that mixes two seeds' bytes
// matches neither.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace farheap::bench {

void fill_content(std::span<char> value, std::uint64_t seed);
bool content_matches(std::string_view value, std::uint64_t seed);
/// Reads every byte, and changes it by the difference between the two seeds' contents, so that any
/// damage stays in the value. Returns whether it was `from`'s content.
bool advance_content(std::span<char> value, std::uint64_t from, std::uint64_t to);

}  // namespace farheap::bench
