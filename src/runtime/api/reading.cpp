#include "runtime/api/reading.hpp"

#include <exception>
#include <mutex>

#include "base/random_id.hpp"
#include "farheap/errors.hpp"
#include "protocol/unfinished_name.hpp"

namespace farheap::runtime {

ObjectSpace Reading::lend_temporary() {
  const std::lock_guard lock(mutex_);
  if (has_ended_) throw UsageError("this published heap has been closed");
  try {
    if (scratch_) return scratch_->temporary_space();
  } catch (const Fenced&) {
    destroy_scratch();  // This process was silent for too long.
  }
  HeapOptions options = options_;
  options.metrics_listen.clear();
  return scratch_.emplace(Heap::open(protocol::unfinished_name(random_id()), options))
      .temporary_space();
}

void Reading::end() noexcept {
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
  destroy_scratch();
}

void Reading::destroy_scratch() noexcept {
  try {
    if (scratch_) scratch_->destroy();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the pool removes it instead.
  }
  scratch_.reset();
}

}  // namespace farheap::runtime
