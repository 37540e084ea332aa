// Sole ownership of a far object: `UniquePtr` in local memory, and `UniqueField` in a far object.
//
// Far objects run no destructors. A type with owning fields lists them, and then freeing it through
// an owner frees what they own as well:
//
//   struct Tree {
//     farheap::UniqueField<Tree> left, right;
//     void for_each_owned(auto visit) const { visit(left), visit(right); }
//   };
#pragma once

#include <cstddef>
#include <utility>

#include "farheap/detail/ownership.hpp"
#include "farheap/heap.hpp"

namespace farheap {

/// It must go before its heap closes, or the object stays allocated. So does a crash leave it.
template <class T>
class UniquePtr : public detail::Owner<UniquePtr<T>, T> {
 public:
  UniquePtr() = default;
  UniquePtr(std::nullptr_t) {}
  explicit UniquePtr(Ptr<T> adopted) { this->exchange_pointer(adopted); }
  UniquePtr(UniquePtr&& other) noexcept : UniquePtr(other.release()) {}
  UniquePtr& operator=(UniquePtr&& other) noexcept {
    const UniquePtr old(this->exchange_pointer(other.release()));
    return *this;
  }
  UniquePtr(const UniquePtr&) = delete;
  UniquePtr& operator=(const UniquePtr&) = delete;
  ~UniquePtr() {
    if (*this) detail::give_up_quietly(detail::claim_on(release(), detail::Sharing::kUnique));
  }

  /// Gives up ownership without freeing the object.
  [[nodiscard]] Ptr<T> release() noexcept { return this->exchange_pointer(nullptr); }
  /// Frees the object now. Unlike the destructor, it reports a failure.
  void reset() { detail::give_up(detail::claim_on(release(), detail::Sharing::kUnique)); }
};

template <Storable T, class... Arguments>
UniquePtr<T> make_unique(Heap& heap, Arguments&&... arguments) {
  return UniquePtr<T>(heap.make<T>(std::forward<Arguments>(arguments)...));
}

/// 16 bytes and trivially copyable. A copy can read the object, but only the stored field owns it,
/// so change that in place, under its holder's write guard or in its `update`.
template <class T>
class UniqueField : public detail::Owner<UniqueField<T>, T> {
 public:
  UniqueField() = default;
  /// For a value that is about to be stored.
  UniqueField(UniquePtr<T> owner) { this->exchange_pointer(owner.release()); }

  /// Takes the new object. The old one is freed when the caller's write guards end, unless an
  /// `update` that made this call throws. If it cannot be freed then, it leaks.
  void reset(UniquePtr<T> owner = nullptr) {
    detail::give_up_from_field(std::exchange(*this, UniqueField(std::move(owner))).claim());
  }
  /// Takes the new object, and hands over the old one, which may go straight into another field.
  [[nodiscard]] UniquePtr<T> exchange(UniquePtr<T> owner) {
    detail::start_move(this->id());
    return UniquePtr<T>(this->exchange_pointer(owner.release()));
  }
  /// Call it as `swap(a, b)`: `std::swap` copies the bytes, which a crash can catch halfway.
  // NOLINTNEXTLINE(*-noexcept-swap): it may wait for the pool.
  friend void swap(UniqueField& a, UniqueField& b) { a.swap_fields(b); }

  void for_each_owned(auto visit) const { visit(*this); }
  /// For the library's own use.
  detail::Claim claim() const { return detail::claim_on(this->get(), detail::Sharing::kUnique); }
};

}  // namespace farheap
