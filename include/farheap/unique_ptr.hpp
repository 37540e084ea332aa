// Sole ownership of a far object: `UniquePtr` in local memory, and `UniqueField` in a far object.
//
// Far objects run no destructors. The library instead finds the owning fields of each value that it
// stores, and frees their objects when the value is overwritten, erased or freed:
//
//   struct Tree {
//     farheap::UniqueField<Tree> left, right;
//   };
//
// It sees into plain structs, arrays and the standard containers. Any other class, such as one with
// private members, a base class with members or a union, must list them:
//
//   void for_each_owned(auto visit) const { visit(left_), visit(right_); }
#pragma once

#include <cstddef>
#include <utility>

#include "farheap/detail/ownership.hpp"
#include "farheap/heap.hpp"

namespace farheap {

template <class T>
class UniqueField;
template <class T>
class SharedPtr;
template <class T>
class SharedField;

/// It belongs to one opening of its heap. If it outlasts that, the object stays allocated, as after
/// a crash, for `Heap::collect` to free, and `Heap::close` says so.
template <class T>
class UniquePtr : public detail::Owner<UniquePtr<T>, T> {
 public:
  UniquePtr() = default;
  UniquePtr(std::nullptr_t) {}
  explicit UniquePtr(Ptr<T> adopted) : UniquePtr(adopted, detail::opening_of(adopted.id().heap)) {
    count(1);
  }
  UniquePtr(UniquePtr&& other) noexcept
      : UniquePtr(other.move_out(), other.opening_, other.sharing_) {}
  UniquePtr& operator=(UniquePtr&& other) noexcept {
    detail::forget_move_from(this->content());
    const UniquePtr old(this->exchange_pointer(other.move_out()),
                        std::exchange(opening_, other.opening_),
                        std::exchange(sharing_, other.sharing_));
    return *this;
  }
  UniquePtr(const UniquePtr&) = delete;
  UniquePtr& operator=(const UniquePtr&) = delete;
  ~UniquePtr() {
    detail::forget_move_from(this->content());
    count(-1);
    if (*this) detail::give_up_quietly(claim());
  }

  /// Gives up ownership without freeing the object.
  [[nodiscard]] Ptr<T> release() noexcept {
    count(-1);
    return this->exchange_pointer(nullptr);
  }
  /// Unlike the destructor, it reports a failure to free the object, and then still owns it.
  void reset() {
    detail::give_up(claim());
    (void)release();
  }

 private:
  friend class UniqueField<T>;
  friend class SharedPtr<T>;
  friend class SharedField<T>;

  UniquePtr(Ptr<T> adopted, detail::Opening opening,
            detail::Sharing sharing = detail::Sharing::kUnique)
      : opening_(opening), sharing_(sharing) {
    this->exchange_pointer(adopted);
  }
  static void take_back(void* pointer, const detail::Claim& claim, const void* /*owner*/) {
    auto& self = *static_cast<UniquePtr*>(pointer);
    self.content() = claim.id;
    self.opening_ = claim.opening;
    self.sharing_ = claim.sharing;
    self.count(1);
  }
  Ptr<T> move_out() noexcept {
    if (*this)
      detail::note_move_from(this->content(), detail::MoveSource::kUniquePtr, {this, &take_back});
    return this->exchange_pointer(nullptr);
  }
  void count(int change) const noexcept {
    if (*this) detail::count_unstored_claims(this->id(), opening_, change);
  }
  detail::Claim claim() const { return detail::claim_on<T>(this->id(), sharing_, opening_); }
  bool is_counted() const { return *this && sharing_ == detail::Sharing::kShared; }
  // If one of these three throws, it still owns its object.
  void prepare_to_release() {
    detail::check_not_void(claim());
    if (is_counted()) detail::end_count(this->id());
    sharing_ = detail::Sharing::kUnique;
  }
  detail::Claim release_claim() {
    prepare_to_release();
    count(-1);
    return detail::claim_on<T>(move_out().id(), detail::Sharing::kUnique, opening_);
  }
  detail::Claim release_counted() {
    detail::check_not_void(claim());
    if (!is_counted()) detail::start_count(this->id());
    count(-1);
    return detail::claim_on<T>(move_out().id(), detail::Sharing::kShared, opening_);
  }

  detail::Opening opening_ = detail::kNotOpen;
  /// `kShared` if the object has come back from a `SharedField`, and so has a count.
  detail::Sharing sharing_ = detail::Sharing::kUnique;
};

template <Storable T, class... Arguments>
UniquePtr<T> make_unique(Heap& heap, Arguments&&... arguments) {
  UniquePtr<T> made(heap.make<T>(std::forward<Arguments>(arguments)...));
  detail::note_new_claim(made.id());
  return made;
}

/// 16 bytes. It moves and ends as a `std::unique_ptr` does. It can also be copied, and the object
/// lives while any copy does. Only one of them can be stored at a time.
template <class T>
class UniqueField : public detail::OwningField<UniqueField<T>, T, detail::Sharing::kUnique> {
 public:
  UniqueField() = default;
  UniqueField(const UniqueField&) = default;
  UniqueField(UniqueField&&) noexcept = default;
  // Clang would not make these constexpr by itself, which detail/as_bytes.hpp needs.
  constexpr UniqueField& operator=(const UniqueField&) = default;
  constexpr UniqueField& operator=(UniqueField&&) noexcept = default;
  ~UniqueField() = default;
  /// For a value that is about to be stored.
  UniqueField(UniquePtr<T>&& owner) { this->hold(owner.release_claim()); }

  /// Takes the new object. If this field owned the old one, that is freed when the caller's writes
  /// end, unless an `update` that made this call throws.
  void reset(UniquePtr<T>&& owner = nullptr) { this->replace_with(std::move(owner)); }
  /// Takes the new object, and hands over the old one, which may go straight into another field.
  /// Throws `UsageError` if another field owns it. If it throws, `owner` keeps its object.
  [[nodiscard]] UniquePtr<T> exchange(UniquePtr<T>&& owner) {
    owner.prepare_to_release();
    detail::prepare_to_store(owner.id());
    const detail::Claim taken = this->take();
    UniquePtr<T> old(Ptr<T>(taken.id), taken.opening);
    old.count(1);
    this->hold(owner.release_claim());
    return old;
  }
  /// Throws `UsageError` if either is a copy of a field that is still stored.
  // NOLINTNEXTLINE(*-noexcept-swap): it may wait for the pool.
  friend void swap(UniqueField& a, UniqueField& b) { a.swap_fields(b); }
};

namespace detail::for_std {
/// The standard one assigns to both, so an update that then threw would give neither its object.
template <class T>
void swap(UniqueField<T>& a, UniqueField<T>& b) noexcept {
  swap_claims(*a.as_any_field().content, *b.as_any_field().content, Sharing::kUnique);
}
}  // namespace detail::for_std

}  // namespace farheap

namespace std {  // NOLINT(cert-dcl58-cpp)
using farheap::detail::for_std::swap;
}
