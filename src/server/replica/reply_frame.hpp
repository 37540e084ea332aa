// A reply on its way out. The whole pages of a large value are not copied into it: it keeps them
// alive where they lie, so a read needs almost no memory.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "server/store/memory_budget.hpp"
#include "server/store/object.hpp"

namespace farheap::server {

class PagePool;

class ReplyFrame {
 public:
  ReplyFrame(std::string bytes = {}) : bytes_(std::move(bytes)) {}  // NOLINT(*-explicit-*)
  ReplyFrame(ReplyFrame&& other) noexcept = default;
  ReplyFrame& operator=(ReplyFrame&& other) noexcept;
  ~ReplyFrame() { release_pages(); }

  /// Its own bytes, to append to.
  std::string& bytes() { return bytes_; }
  /// The caller is inside its lane.
  void append_value(PagePool& pool, const Object& object);
  /// What was charged for making it, which must last until its sender has charged for it.
  std::vector<MemoryBudget::Charge>& charges() { return charges_; }

  std::size_t size() const { return bytes_.size() + borrowed_bytes_; }
  /// The memory that it takes outside the store.
  std::size_t own_bytes() const { return bytes_.capacity() + (pages_.capacity() * sizeof(Shared)); }
  /// The views last while it is neither changed nor moved.
  std::vector<std::string_view> parts() const;
  std::string joined() &&;

 private:
  struct Shared {
    std::size_t offset;  // Where it goes among the frame's own bytes.
    Piece* piece;
  };

  void release_pages();

  std::vector<MemoryBudget::Charge> charges_;
  std::string bytes_;
  PagePool* pool_ = nullptr;
  std::vector<Shared> pages_;
  std::size_t borrowed_bytes_ = 0;
};

}  // namespace farheap::server
