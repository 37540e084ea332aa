// What the owning pointers and fields have in common.
#pragma once

#include <cstddef>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/codec_calls.hpp"
#include "farheap/detail/local_claims.hpp"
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
  ObjectId id() const {
    if (may_have_claim(content_)) refuse_if_unlisted(content_);
    return object_of(content_);
  }
  friend bool operator==(const Owner& a, const Owner& b) { return a.id() == b.id(); }
  friend bool operator==(const Owner& a, std::nullptr_t) { return !a; }

  bool exists() const { return get().exists(); }
  ObjectSpace space() const { return get().space(); }
  ReadPin pin(Access access) const { return get().pin(access); }
  KeyOf key() const { return {id()}; }

 protected:
  Ptr<T> exchange_pointer(Ptr<T> pointer) { return Ptr<T>(std::exchange(content_, pointer.id())); }
  // NOLINTNEXTLINE(*-const-cast)
  constexpr ObjectId& content() const { return const_cast<ObjectId&>(content_); }

 private:
  ObjectId content_;
};

template <class Self, class T, Sharing kSharing>
class OwningField : public OwnerMark, public Owner<Self, T> {
 public:
  // NOLINTBEGIN(bugprone-crtp-constructor-accessibility)
  OwningField() = default;
  constexpr OwningField(const OwningField& other) noexcept : OwnerMark(), Owner<Self, T>() {
    copy_from(other.content());
  }
  constexpr OwningField(OwningField&& other) noexcept { move_from(other.content()); }
  // NOLINTEND(bugprone-crtp-constructor-accessibility)
  /// Under a write guard, it throws `UsageError` for a copy that could not be stored.
  constexpr OwningField& operator=(const OwningField& other) {
    if (this == &other) return *this;
    if (other.content().number != 0) check_assignment(other.content(), this->content(), kSharing);
    leave();
    copy_from(other.content());
    return *this;
  }
  constexpr OwningField& operator=(OwningField&& other) noexcept {
    if (this == &other) return *this;
    leave();
    move_from(other.content());
    return *this;
  }
  constexpr ~OwningField() { leave(); }

  /// For the library's own use.
  AnyOwningField as_any_field() const {
    return {&this->content(), claim_on<T>(this->id(), kSharing, opening_of(this->id().heap))};
  }
  void name_own_object() const { name_object(this->content()); }
  void for_each_owned(auto visit) const { visit(static_cast<const Self&>(*this)); }

 protected:
  /// Takes over the caller's claim. The field must be null.
  void hold(const Claim& claim) { hold_claim(claim, this->content()); }
  /// If it refuses, the caller still has the owner.
  template <class NewOwner>
  void replace_with(NewOwner&& owner) {
    prepare_to_store(owner.id());
    *this = Self(std::forward<NewOwner>(owner));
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
    swap_claims(this->content(), other.content(), kSharing);
  }

 private:
  constexpr void copy_from(const ObjectId& other) {
    this->content() = other;
    if (other.number != 0) copy_claim(other, this->content());
  }
  constexpr void move_from(ObjectId& other) {
    this->content() = other;
    if (other.number != 0) move_claim(other, this->content(), kSharing);
  }
  constexpr void leave() {
    if (!std::is_constant_evaluated()) forget_move_from(this->content());
    if (may_have_claim(this->content())) leave_claim(this->content());
  }
};

}  // namespace farheap::detail
