// Records that are each a chain of far objects, and the checks on every one that is reached.
//
// A node's content follows from its place and the count of writes to it. That count is read and
// advanced only under the node's guard, so a stale, torn or misplaced node is always noticed.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "farheap/heap.hpp"
#include "farheap/ptr.hpp"
#include "job/crew.hpp"

namespace farheap::bench {

class Records {
 public:
  static constexpr std::size_t kNodes = 4;
  static constexpr std::size_t kNodeBytes = 256;

  static std::uint64_t count_for(std::uint64_t data_bytes) {
    return data_bytes / kNodes / kNodeBytes;
  }
  static std::uint64_t bookkeeping_bytes(std::uint64_t data_bytes) {
    return count_for(data_bytes) * sizeof(Record);
  }

  /// Make it before the heap, whose budget is what the rest leaves.
  explicit Records(std::uint64_t data_bytes) : records_(count_for(data_bytes)) {}

  std::uint64_t count() const { return records_.size(); }
  /// If `apart`, every record's last node is made first, then every one's last but one, and so on.
  void make(Heap& heap, const Crew& crew, bool apart);
  /// Follows the chain with plain dereferences, and rewrites the nodes whose bits are set. Records
  /// of neighbouring ranks were made far apart. Thread-safe.
  void follow(std::uint64_t rank, unsigned write_bits);
  void check_all(const Crew& crew);
  std::uint64_t wrong() const { return wrong_; }

 private:
  struct Node {
    Ptr<Node> next;
    std::array<char, kNodeBytes - sizeof(ObjectId)> content;
  };
  struct Record {
    std::uint64_t first_node = 0;
    std::array<std::uint16_t, kNodes> writes{};
  };

  Ptr<Node> first_of(std::uint64_t index) const;
  std::uint64_t seed_of(std::uint64_t index, std::size_t depth) const;
  void prepend(Heap& heap, std::uint64_t index, std::size_t depth);
  void follow_at(std::uint64_t index, unsigned write_bits);
  void for_each_index(const Crew& crew, FunctionRef<void(std::uint64_t)> visit) const;

  std::vector<Record> records_;
  std::uint64_t heap_id_ = 0;
  std::atomic<std::uint64_t> wrong_{0};
};

}  // namespace farheap::bench
