// What the owning pointers and fields have in common.
#pragma once

#include <cstddef>
#include <string_view>
#include <utility>

#include "farheap/detail/owning_fields.hpp"
#include "farheap/ptr.hpp"

namespace farheap::detail {

/// An object's key, held by value.
struct KeyOf {
  ObjectId id;

  operator std::string_view() const { return id.key(); }  // NOLINT(google-explicit-constructor)
};

/// Gives an owner the calls of `Ptr`, except `free()`.
template <class Self, class T>
class Owner : public Reference<Self, T> {  // NOLINT(bugprone-crtp-constructor-accessibility)
 public:
  Ptr<T> get() const { return Ptr<T>(id()); }
  explicit operator bool() const { return content_.number != 0; }
  ObjectId id() const { return without_ticket(content_); }
  friend bool operator==(const Owner& a, const Owner& b) { return a.id() == b.id(); }
  friend bool operator==(const Owner& a, std::nullptr_t) { return !a; }

  bool exists() const { return get().exists(); }
  ObjectSpace space() const { return get().space(); }
  ReadPin pin(Access access) const { return get().pin(access); }
  KeyOf key() const { return {id()}; }

 protected:
  Ptr<T> exchange_pointer(Ptr<T> pointer) {
    return Ptr<T>(without_ticket(std::exchange(content_, pointer.id())));
  }
  ObjectId& content() const { return const_cast<ObjectId&>(content_); }  // NOLINT(*-const-cast)

 private:
  ObjectId content_;
};

template <class Self, class T, Sharing kSharing>
// NOLINTNEXTLINE(bugprone-crtp-constructor-accessibility)
class OwningField : public OwnerMark, public Owner<Self, T> {
 public:
  /// For the library's own use.
  AnyOwningField as_any_field() const {
    return {&this->content(), claim_on<T>(this->id(), kSharing, opening_of(this->id().heap))};
  }
  void for_each_owned(auto visit) const { visit(static_cast<const Self&>(*this)); }

 protected:
  /// Takes over the caller's claim.
  void hold(const Claim& claim) { this->content() = make_loose(claim); }
  /// If it refuses, the caller still has the owner.
  template <class NewOwner>
  void replace_with(NewOwner&& owner) {
    const bool has_claim = has_claim_to_reset(as_any_field());
    prepare_to_store(owner.id());
    const Self old = std::exchange(static_cast<Self&>(*this), Self(std::forward<NewOwner>(owner)));
    const AnyOwningField field = old.as_any_field();
    if (has_claim && !try_drop_watched({*field.content, &this->content()}, field.claim))
      drop_if_surely_loose(field);
  }
  /// Leaves the field null, and the caller with its claim.
  Claim take() {
    const AnyOwningField field = as_any_field();
    take_claim(field);
    this->content() = {};
    return field.claim;
  }
  void swap_fields(OwningField& other) {
    hold(take());  // If the other is a copy, this one must not be left null.
    other.hold(other.take());
    std::swap(this->content(), other.content());
  }
};

}  // namespace farheap::detail
