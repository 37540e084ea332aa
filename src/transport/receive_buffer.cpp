#include "transport/receive_buffer.hpp"

#include <atomic>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"

namespace farheap::transport {
namespace {

// Up to this many, threads that meet get a buffer each, which then stays in its core's cache.
constexpr std::size_t kMostToKeepThreadsApart = 32;

}  // namespace

/// None is ever destroyed.
struct alignas(kCacheLineBytes) ReceiveBuffer::Pooled {
  static Pooled* take() {
    static constinit thread_local Pooled* last = nullptr;
    if (last == nullptr || !last->lock.try_lock()) [[unlikely]]
      last = take_another(last != nullptr);
    return last;
  }

  static Pooled* take_another(bool has_met_another_thread) {
    static constinit std::atomic<Pooled*> newest{nullptr};
    static constinit std::atomic<std::size_t> count{0};
    if (!has_met_another_thread || count >= kMostToKeepThreadsApart) {
      for (Pooled* each = newest; each != nullptr; each = each->older) {
        if (each->lock.try_lock()) return each;
      }
    }
    auto* const added = new Pooled;
    added->lock.lock();
    while (!newest.compare_exchange_weak(added->older, added)) {
    }
    ++count;
    return added;
  }

  SpinLock lock;
  Pooled* older = nullptr;
  const Mapping memory{kSlots * kSlotBytes, Mapping::Pages::kSmall};
};

ReceiveBuffer::ReceiveBuffer() : pooled_(Pooled::take()) {}

ReceiveBuffer::~ReceiveBuffer() { pooled_->lock.unlock(); }

char* ReceiveBuffer::slot(std::size_t number) const {
  return pooled_->memory.data() + (number * kSlotBytes);
}

}  // namespace farheap::transport
