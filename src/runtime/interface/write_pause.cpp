#include "runtime/interface/write_pause.hpp"

#include <utility>

#include "farheap/task.hpp"

namespace farheap::runtime {

void WritePause::wait_slowly(Stage stage) const {
  if (!is_own_thread() && !Caller::current().is_mid_change())
    wait_until([&] { return stage_ < stage || is_sealed(); });
  if (is_sealed()) std::rethrow_exception(refusal_);
}

bool WritePause::try_admit(bool is_mid_change) {
  if (is_own_thread()) return !is_sealed();
  return (is_mid_change || stage_ < Stage::kAllWrites) && admitted_++ < kSealed;
}

void WritePause::admit() {
  if (!try_admit(true)) std::rethrow_exception(refusal_);
}

void WritePause::set_stage(Stage stage) {
  own_thread_ = std::this_thread::get_id();
  stage_ = stage;
}

bool WritePause::try_seal(std::uint64_t admitted, std::exception_ptr refusal) {
  refusal_ = std::move(refusal);
  return admitted_.compare_exchange_strong(admitted, kSealed);
}

}  // namespace farheap::runtime
