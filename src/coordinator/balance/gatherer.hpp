// Narrows heaps that failures, drains or full servers have widened, by bringing stray copies home.
//
// It may fill a home server past what is balanced. The balancer then makes room with moves that
// widen nothing, and so the strays only ever get fewer.
#pragma once

#include <string>
#include <utility>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class Gatherer {
 public:
  explicit Gatherer(Pool& pool) : pool_(pool) {}

  /// Looks at the next few hundred heaps.
  void run();

 private:
  Pool& pool_;
  std::pair<std::string, std::string> last_name_;
};

}  // namespace farheap::coordinator
