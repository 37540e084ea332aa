// The pool's credit for writing a sequence's elements again, when they vary in size.
//
// They can take more room halfway than at the start or the end, and other heaps would buy what they
// free on the way. So all of them are paid for before the first is written. A pool that has no room
// for that pays with the elements' own: they are erased, and the heap keeps the credit.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "runtime/interface/space.hpp"

namespace farheap::containers {

class RewriteCredit {
 public:
  /// `bytes` is the footprint of all the elements.
  RewriteCredit(runtime::Space& space, std::uint64_t bytes);
  RewriteCredit(const RewriteCredit&) = delete;
  RewriteCredit& operator=(const RewriteCredit&) = delete;
  /// What was written with no `release` must be saved by then.
  ~RewriteCredit();

  /// Throws `PoolFull`.
  void buy();
  /// Puts one element's credit where its put will find it.
  void release(std::string_view key, std::size_t value_bytes);

  /// For a full pool: call the first before the elements are erased, and the second once that is
  /// saved. It throws `PoolFull` if they had less room than they need, and no loan makes up for it.
  void keep_what_is_freed();
  void cover();
  bool keeps_what_is_freed() const { return keeps_what_is_freed_; }

 private:
  void give_back();

  runtime::Space& space_;
  const std::uint64_t bytes_per_shard_;
  /// By shard.
  std::vector<std::uint64_t> held_;
  bool keeps_what_is_freed_ = false;
  int open_covers_ = 0;
};

}  // namespace farheap::containers
