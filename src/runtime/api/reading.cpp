#include "runtime/api/reading.hpp"

#include <exception>
#include <mutex>
#include <string>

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
  return scratch_.emplace(make_scratch()).temporary_space();
}

Heap Reading::make_scratch() const try {
  HeapOptions options = options_;
  options.metrics_listen.clear();
  if (!options.scratch_key_file.empty()) options.key_file = options.scratch_key_file;
  return Heap::open(protocol::unfinished_name(random_id()), options);
} catch (const AccessDenied& refusal) {
  throw AccessDenied(std::string("a reader's temporaries need a tenant's key, in "
                                 "HeapOptions::scratch_key_file: ") +
                     refusal.what());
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
