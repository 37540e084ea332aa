#include "runtime/memory/changes_in_progress.hpp"

namespace farheap::runtime {

ChangesInProgress::ChangesInProgress() {
  ThreadHazards::any([this](const ThreadHazards& thread, std::uint32_t slot, Entry* /*entry*/) {
    if (slot == ThreadHazards::kLookupSlot) looking_up_.push_back(&thread);
    return false;
  });
}

bool ChangesInProgress::have_ended() {
  std::erase_if(looking_up_, [](const ThreadHazards* thread) {
    return thread->slots[ThreadHazards::kLookupSlot] == nullptr;
  });
  if (!looking_up_.empty()) return false;
  if (!changing_) changing_ = PinTable::all();
  std::erase_if(*changing_, [](const auto& table) { return !table->is_mid_change(); });
  return changing_->empty();
}

}  // namespace farheap::runtime
