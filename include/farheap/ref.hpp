// The interface that `Ptr` shares with the references that containers hand out.
#pragma once

#include <concepts>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/metered_access.hpp"
#include "farheap/detail/plain_reads.hpp"
#include "farheap/guards.hpp"
#include "farheap/object_space.hpp"

namespace farheap {

namespace detail {
[[noreturn]] void throw_no_object();
}

/// Calls that need the object throw `NotFound` if it has been freed or erased. All are thread-safe.
/// `Self` supplies `space()`, `key()` and `pin()`.
template <class Self, class T>
class Reference {  // NOLINT(bugprone-crtp-constructor-accessibility)
 public:
  ReadGuard<T> read(Access access = Access::kNormal) const {
    ReadGuard<T> guard([&] { return self().pin(access); });
    if (!guard) detail::throw_no_object();
    return guard;
  }
  FARHEAP_NO_ARROW const T* operator->() const;
  auto write(Access access = Access::kNormal) const {
    return WriteGuard<T>([&] { return pin_existing(access); });
  }

  detail::ConstCopy<T> load(Access access = Access::kNormal) const {
    static_assert(!detail::HoldsClaims<T> || std::is_move_constructible_v<T>,
                  "a copy of this type could not keep the objects of its owning fields; give it a "
                  "move constructor, or read it inside update()");
    const ReadPin pin = self().pin(access);
    if (!pin) detail::throw_no_object();
    return Stored<T>::load(pin.bytes());
  }
  /// A copy of one field.
  template <class Field, class Class>
  detail::FieldCopy<Field> load(Field Class::* field, Access access = Access::kNormal) const {
    return read(access).load(field);
  }
  template <class Value = T>
  void store(const Value& value) const {
    if constexpr (detail::HoldsClaims<T>) {
      WritePin pin = pin_existing(Access::kNormal);
      detail::assign_pinned<T>(pin, value);
    } else {
      const auto metered = detail::MeteredAccess::through<T>(self());
      std::string scratch;
      // One expression, since the bytes may be those of a temporary that `value` converts to.
      if (!self().space().replace(self().key(), Stored<T>::bytes(value, scratch)))
        detail::throw_no_object();
    }
  }
  template <std::same_as<T> Value>
    requires detail::HoldsClaims<Value>
  void store(Value&& value) const {  // NOLINT(*-missing-std-forward)
    store(*detail::Expiring(value));
  }
  /// Calls `change(T&)` atomically, and returns its result. The value may change size.
  /// It copies the whole value, as a write guard does once. So a large value is changed faster by
  /// `append`, or through one guard that is kept for many changes.
  template <class Change>
  auto update(Change&& change) const {
    WritePin pin = pin_existing(Access::kNormal);
    return detail::update_pinned<T>(pin, std::forward<Change>(change));
  }
  /// Adds to the end of a string or vector, atomically and without copying it.
  template <class Value = T>
    requires Appendable<Value>
  void append(detail::Appended<Value> elements) const {
    write().append(elements);
  }

  bool exists() const { return static_cast<bool>(self().pin(Access::kNormal)); }
  /// An object that is not local is saved.
  bool is_local() const { return self().space().is_local(self().key()); }
  /// Saves the object on two servers and drops it.
  void evict() const { self().space().evict(self().key()); }
  void prefetch(Access access = Access::kNormal) const {
    const auto held_key = self().key();
    const std::string_view key = held_key;
    self().space().prefetch({&key, 1}, access);
  }

 private:
  const Self& self() const { return static_cast<const Self&>(*this); }
  WritePin pin_existing(Access access) const {
    const auto metered = detail::MeteredAccess::through<T>(self());
    WritePin pin = self().space().write(self().key(), access);
    if (!pin.exists()) detail::throw_no_object();
    return pin;
  }
};

/// A reference to one entry of a container. Unlike a `Ptr`, it cannot be stored in a far object.
template <class T>
class Ref : public Reference<Ref<T>, T> {
 public:
  Ref(ObjectSpace space, std::string_view key) : space_(std::move(space)), key_(key) {}

  const ObjectSpace& space() const { return detail::once_cleared<T>(space_); }
  std::string_view key() const { return key_; }
  ReadPin pin(Access access) const { return detail::read_plainly(space(), key_, access); }

 private:
  ObjectSpace space_;
  std::string key_;
};

}  // namespace farheap
