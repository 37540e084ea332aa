// The untyped core of the owning pointers.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "farheap/ptr.hpp"

namespace farheap::detail {

enum class Sharing : std::uint8_t {
  kUnique,
  /// A shared object that is known to have no other owner, so its count need not be read.
  kAlone,
  kShared,
};

/// One owner's claim on an object.
struct Claim {
  ObjectId id;
  Sharing sharing = Sharing::kUnique;
  /// Adds the claims that the object itself holds. Null if its type holds none.
  void (*add_held)(ObjectId id, std::vector<Claim>& claims) = nullptr;
};

/// Ends a claim. If it was the last, frees the object and ends the claims that that holds.
void give_up(Claim claim);
/// For destructors. If it fails, the objects stay allocated.
void give_up_quietly(Claim claim) noexcept;
/// For a field that has let go. Under a write pin it acts quietly when the caller's pins end, and
/// not at all if the write is undone.
void give_up_from_field(Claim claim);
/// Call it before a claim leaves a far object other than by being given up. Until the caller's open
/// writes are saved, a crash makes the object one that is never freed by itself.
void start_move(ObjectId id);
/// Pays for the count of an object that has one owner, so that a full pool cannot stop a change.
void start_count(ObjectId id);
void add_owner(ObjectId id);
/// `UINT64_MAX` if a crash has left the number unknown.
std::uint64_t count_owners(ObjectId id);

template <class T>
concept HoldsClaims = requires(const T& value) { value.for_each_owned([](const auto&) {}); };

template <class T>
void start_moves_of(const T& value) {
  if constexpr (HoldsClaims<T>)
    value.for_each_owned([](const auto& field) { start_move(field.id()); });
}

template <class T>
Claim claim_on(Ptr<T> pointer, Sharing sharing) {
  Claim claim{pointer.id(), sharing};
  if constexpr (HoldsClaims<T>) {
    claim.add_held = [](ObjectId id, std::vector<Claim>& claims) {
      const Ptr<T> holder(id);
      const ReadGuard<T> value(holder.space().read(holder.key(), Access::kOnce));
      if (value) value->for_each_owned([&](const auto& field) { claims.push_back(field.claim()); });
    };
  }
  return claim;
}

/// Gives an owner the calls of `Ptr`, except `free()`.
template <class Self, class T>
class Owner : public Reference<Self, T> {  // NOLINT(bugprone-crtp-constructor-accessibility)
 public:
  Ptr<T> get() const { return pointer_; }
  explicit operator bool() const { return static_cast<bool>(pointer_); }
  ObjectId id() const { return pointer_.id(); }
  friend bool operator==(const Owner& a, const Owner& b) { return a.pointer_ == b.pointer_; }
  friend bool operator==(const Owner& a, std::nullptr_t) { return !a; }

  ObjectSpace space() const { return pointer_.space(); }
  ReadPin pin(Access access) const { return get().pin(access); }
  std::string_view key() const { return pointer_.key(); }

 protected:
  Ptr<T> exchange_pointer(Ptr<T> pointer) { return std::exchange(pointer_, pointer); }
  void swap_fields(Owner& other) {
    start_move(id());
    start_move(other.id());
    std::swap(pointer_, other.pointer_);
  }

 private:
  Ptr<T> pointer_;
};

}  // namespace farheap::detail
