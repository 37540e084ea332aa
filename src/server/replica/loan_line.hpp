// The heaps that borrow a server's room, or wait to, in the order that they asked. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "protocol/loan.hpp"
#include "protocol/object.hpp"

namespace farheap::server {

class LoanLine {
 public:
  /// With neither, the bytes do not fit, and no loan's end would change that.
  struct Answer {
    bool is_lent = false;
    std::optional<protocol::LoanWait> wait;
  };

  Answer ask(protocol::HeapId heap, std::int64_t bytes, std::int64_t free_bytes, Instant now);
  void leave(protocol::HeapId heap);
  std::int64_t lent_bytes() const;

 private:
  struct Place {
    protocol::HeapId heap = 0;
    std::int64_t lent_bytes = 0;
    std::int64_t awaited_bytes = 0;
    Instant asked_at;
  };

  std::vector<Place> places_;
};

}  // namespace farheap::server
