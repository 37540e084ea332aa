// Sorts rows by one 64-bit word each.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace farheap::agents {

struct RowWord {
  std::uint64_t word;
  std::uint32_t row;
};

/// Equal words end up in any order. `scratch` is reused from call to call.
void sort_by_word(std::span<RowWord> entries, std::vector<RowWord>& scratch);

}  // namespace farheap::agents
