// A far double-ended queue, and so also a stack. Any number of threads may push and pop.
//
// detail/indexed.hpp has the calls that it shares with `Vector`. A restart sees the queue's ends as
// they were at the last flush or later, so elements that were popped since may come back.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/indexed.hpp"

namespace farheap {

template <Storable T>
class Queue : public detail::Indexed<T> {
 public:
  /// An empty handle, to assign to. Its calls throw `UsageError`.
  Queue() = default;
  FARHEAP_CONTAINER_HANDLE(Queue)  // Pass a reference, or share(), which shares the data.
  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit Queue(ObjectSpace space) : detail::Indexed<T>(std::move(space), kOrigin) {}
  static void drop_values(const ObjectSpace& space)
    requires detail::HoldsClaims<T>
  {
    Queue(space).drop_each();
  }
  static std::string type_tag() { return "Queue<" + farheap::type_tag<T>() + ">"; }

  // These hide a vector's, which rely on a front that never moves.
  typename detail::Indexed<T>::reference operator[](std::uint64_t index) {
    return this->reference_from_front(index);
  }
  detail::ElementCopy<T> operator[](std::uint64_t index) const { return at(index); }
  detail::ElementCopy<T> at(std::uint64_t index) const {
    return this->nth(detail::End::kFront, index);
  }

  void push_front(typename Stored<T>::In value) {
    detail::add_value<T>(this->space(), value,
                         [&](std::string_view bytes) { this->sequence().push_front(bytes); });
  }
  void push_front(T&& value)
    requires detail::HoldsClaims<T>
  {
    push_front(*detail::Expiring(value));
  }
  template <detail::MovedIn<T> Given>
  void push_front(Given&& value) {  // NOLINT(*-missing-std-forward)
    push_front(value);
    detail::leave_moved_from(value);
  }
  /// Removes the first element and returns it, or returns nothing if there is none.
  Taken<T> pop_front() { return this->pop(detail::End::kFront); }

 private:
  // Room for 2^62 pushes in either direction.
  static constexpr std::uint64_t kOrigin = std::uint64_t{1} << 62;
};

}  // namespace farheap
