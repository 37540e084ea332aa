// Tells a heap that serves metrics the type of each object that a pointer reaches. Until some heap
// does, this costs one test.
#pragma once

#include <atomic>
#include <typeinfo>

#include "farheap/object_id.hpp"
#include "farheap/storable.hpp"  // It says what to do without RTTI.

namespace farheap::detail {

/// Lasts for as long as one access may wait for its object.
class MeteredAccess {
 public:
  static inline constinit std::atomic<bool> is_ever_wanted{false};

  /// It counts nothing for a reference into a container.
  template <class T, class Reference>
  static MeteredAccess through([[maybe_unused]] const Reference& reference) {
    if constexpr (requires { reference.id(); }) {
      if (is_ever_wanted.load(std::memory_order_relaxed)) [[unlikely]]
        return MeteredAccess(begin(reference.id(), typeid(T), true));
    }
    return MeteredAccess(nullptr);
  }
  template <class T>
  static void note_made(ObjectId id) {
    if (is_ever_wanted.load(std::memory_order_relaxed)) [[unlikely]]
      begin(id, typeid(T), false);
  }
  MeteredAccess(const MeteredAccess&) = delete;
  MeteredAccess& operator=(const MeteredAccess&) = delete;
  ~MeteredAccess() {
    if (miss_ != nullptr) [[unlikely]]
      end(miss_);
  }

 private:
  struct Miss;

  explicit MeteredAccess(Miss* miss) : miss_(miss) {}
  /// Null unless it is an access, and will miss.
  static Miss* begin(ObjectId id, const std::type_info& type, bool is_access) noexcept;
  static void end(Miss* miss) noexcept;

  Miss* const miss_;
};

}  // namespace farheap::detail
