// Overlaps the misses of a list of keys or indices.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace farheap::detail {

/// Calls `visit(i)` for each item in order, and keeps `prefetch(items)` one to two batches ahead.
template <class Item>
void visit_behind_prefetch(std::span<const Item> items, std::size_t batch_items,
                           const auto& prefetch, const auto& visit) {
  for (std::size_t i = 0, asked = 0; i < items.size(); ++i) {
    for (; asked < items.size() && asked <= i + batch_items; asked += batch_items) {
      prefetch(items.subspan(asked, std::min(batch_items, items.size() - asked)));
    }
    visit(i);
  }
}

}  // namespace farheap::detail
