// Shared ownership of a far object: `SharedPtr` in local memory, and `SharedField` in a far object.
//
// The count is kept in the heap. A crash can leave it too high, but never too low, and the object
// then waits for `Heap::collect`. As with `std::shared_ptr`, the program must break its own cycles.
// unique_ptr.hpp says how the library finds owning fields.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <utility>

#include "farheap/task.hpp"
#include "farheap/unique_ptr.hpp"

namespace farheap {

template <class T>
class SharedField;

/// Its copies count as one owner between them, so copying one is cheap and never waits. They
/// belong to one opening of the heap. If the last outlasts that, the object stays allocated, and
/// `Heap::close` says so.
template <class T>
class SharedPtr : public detail::Owner<SharedPtr<T>, T> {
 public:
  SharedPtr() = default;
  SharedPtr(std::nullptr_t) {}
  SharedPtr(UniquePtr<T> owner) {
    const bool alone = !owner.is_counted();
    hold(owner.release_counted(), alone);
  }
  SharedPtr(const SharedPtr&) = default;
  SharedPtr& operator=(const SharedPtr& other) {
    if (this != &other) *this = SharedPtr(other);
    return *this;
  }
  SharedPtr(SharedPtr&& other) noexcept { *this = std::move(other); }
  SharedPtr& operator=(SharedPtr&& other) noexcept {
    detail::forget_move_from(this->content());
    this->exchange_pointer(other.move_out());
    holder_ = std::move(other.holder_);
    return *this;
  }
  ~SharedPtr() { detail::forget_move_from(this->content()); }

  void reset() { *this = nullptr; }
  /// The fields that own the object, plus one for each family of local copies. `UINT64_MAX` means
  /// that a crash has left the number unknown.
  std::uint64_t owners() const {
    if (!holder_) return 0;
    return detail::count_owners(this->id());
  }

 private:
  friend class SharedField<T>;

  struct Holder {
    Holder(const detail::Claim& owned, bool only_owner)
        : id(owned.id), opening(owned.opening), alone(only_owner) {
      detail::count_unstored_claims(id, opening, 1);
    }
    Holder(const Holder&) = delete;
    Holder& operator=(const Holder&) = delete;
    ~Holder() {
      using enum detail::Sharing;
      if (id.number != 0) detail::count_unstored_claims(id, opening, -1);
      detail::give_up_quietly(detail::claim_on<T>(id, alone ? kAlone : kShared, opening));
    }

    ObjectId id;
    detail::Opening opening;
    /// No field has ever owned the object, so its count is known without asking the pool.
    bool alone;
    Mutex mutex;
  };

  // These two take over one count.
  SharedPtr(const detail::Claim& counted, bool alone) { hold(counted, alone); }
  void hold(const detail::Claim& counted, bool alone) {
    if (counted.id.number != 0) holder_ = std::make_shared<Holder>(counted, alone);
    this->content() = counted.id;
  }
  static void take_back(void* pointer, const detail::Claim& counted, const void* owner) {
    auto& self = *static_cast<SharedPtr*>(pointer);
    if (owner == nullptr) return self.hold(counted, /*alone=*/false);
    self.holder_ = static_cast<const SharedPtr*>(owner)->holder_;
    self.content() = counted.id;
  }
  Ptr<T> move_out() noexcept {
    if (*this)
      detail::note_move_from(this->content(), detail::MoveSource::kSharedPtr, {this, &take_back});
    return this->exchange_pointer(nullptr);
  }
  // Leaves it null, unless it throws.
  detail::Claim release_counted() {
    const detail::Claim counted = count_for_field();
    move_out();
    holder_.reset();
    return counted;
  }
  // Returns the object with one count for the caller, which is this one's if it has no copies.
  detail::Claim count_for_field() {
    if (!holder_) return {};
    const auto counted =
        detail::claim_on<T>(this->id(), detail::Sharing::kShared, holder_->opening);
    detail::check_not_void(counted);
    const std::lock_guard lock(holder_->mutex);
    if (holder_.use_count() == 1) {
      if (!holder_->alone) detail::prepare_for_field(this->id());
      detail::count_unstored_claims(std::exchange(holder_->id, {}), holder_->opening, -1);
      return counted;
    }
    detail::add_owner(this->id());
    holder_->alone = false;
    return counted;
  }

  std::shared_ptr<Holder> holder_;
};

template <Storable T, class... Arguments>
SharedPtr<T> make_shared(Heap& heap, Arguments&&... arguments) {
  return farheap::make_unique<T>(heap, std::forward<Arguments>(arguments)...);
}

/// 16 bytes. It moves, copies and ends as a `std::shared_ptr` does.
template <class T>
class SharedField : public detail::OwningField<SharedField<T>, T, detail::Sharing::kShared> {
 public:
  SharedField() = default;
  SharedField(const SharedField&) = default;
  SharedField(SharedField&&) noexcept = default;
  // Clang would not make these constexpr by itself, which detail/as_bytes.hpp needs.
  constexpr SharedField& operator=(const SharedField&) = default;
  constexpr SharedField& operator=(SharedField&&) noexcept = default;
  ~SharedField() = default;
  /// For a value that is about to be stored. If one throws, `owner` keeps its object.
  SharedField(SharedPtr<T>&& owner) { this->hold(owner.release_counted()); }
  SharedField(const SharedPtr<T>& owner) : SharedField(SharedPtr<T>(owner)) {}
  explicit SharedField(std::same_as<UniquePtr<T>> auto&& owner) {
    this->hold(owner.release_counted());
  }

  /// Becomes an owner of the new object, and stops being one of the old, when and if a
  /// `UniqueField` would free it.
  void reset(SharedPtr<T>&& owner = nullptr) { this->replace_with(std::move(owner)); }
  void reset(const SharedPtr<T>& owner) { this->replace_with(owner); }
  void reset(std::same_as<UniquePtr<T>> auto&& owner) {
    this->replace_with(std::forward<decltype(owner)>(owner));
  }
  /// A new owner of the object. If that has been freed, as by `Ptr::free`, it throws `NotFound`.
  SharedPtr<T> share() const {
    const detail::Claim claim = this->as_any_field().claim;
    if (*this) detail::add_local_owner(this->id());
    return SharedPtr<T>(claim, /*alone=*/false);
  }
  /// Throws `UsageError` if either is a copy of a field that is still stored.
  // NOLINTNEXTLINE(*-noexcept-swap): it may wait for the pool.
  friend void swap(SharedField& a, SharedField& b) { a.swap_fields(b); }
};

namespace detail::for_std {
/// As for a `UniqueField`.
template <class T>
void swap(SharedField<T>& a, SharedField<T>& b) noexcept {
  swap_claims(*a.as_any_field().content, *b.as_any_field().content, Sharing::kShared);
}
}  // namespace detail::for_std

}  // namespace farheap

namespace std {  // NOLINT(cert-dcl58-cpp)
using farheap::detail::for_std::swap;
}
