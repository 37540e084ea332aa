// Memory for tables, index nodes and logs. It comes from the store's pages, so it is counted
// exactly, and what it frees serves objects. Nothing in it ever moves. Thread-safe.
#pragma once

#include <map>
#include <memory_resource>

#include "server/store/arena.hpp"
#include "server/store/memory_budget.hpp"

namespace farheap::server {

class MetadataHeap final : public std::pmr::memory_resource {
 public:
  MetadataHeap(PagePool& pages, MemoryBudget& budget)
      : pages_(pages), budget_(budget), arena_(pages, Arena::Slots::kFixed) {}

 private:
  /// For what is larger than a page.
  struct Block {
    Mapping memory;
    MemoryBudget::Charge charge;
  };

  void* do_allocate(std::size_t bytes, std::size_t alignment) override;
  void do_deallocate(void* memory, std::size_t bytes, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  PagePool& pages_;
  MemoryBudget& budget_;
  Arena arena_;
  std::mutex blocks_mutex_;
  std::map<void*, Block> blocks_;
};

}  // namespace farheap::server
