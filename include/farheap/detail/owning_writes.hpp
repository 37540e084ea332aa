// The writes that containers make, with the accounting that values with owning fields need.
#pragma once

#include <algorithm>
#include <exception>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/codec.hpp"
#include "farheap/detail/local_claims.hpp"
#include "farheap/detail/owning_fields.hpp"
#include "farheap/object_space.hpp"

namespace farheap::detail {

/// From `begin` until it ends, a removal of the container waits for it.
class OwningStore {
 public:
  OwningStore() = default;
  explicit OwningStore(const ObjectSpace& holder);
  explicit OwningStore(const WritePin& holder);
  /// A new object is in no container.
  explicit OwningStore(runtime::OpenHeap& /*holder*/) {}

  /// Throws `UsageError` if the container is being removed.
  void begin();

 private:
  const runtime::Space* holder_ = nullptr;
  std::shared_ptr<void> begun_;
};

/// Whether the program says where some of its fields are, and so may have left one out.
template <class T, class... Outer>
consteval bool may_omit_fields() {
  if constexpr ((std::is_same_v<T, Outer> || ...) || !HoldsClaims<T> || IsOwningField<T>) {
    return false;
  } else if constexpr (ListsOwned<T> || HasOwnCodec<T> || kFormOf<T> == Form::kWhole) {
    return true;
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (may_omit_fields<std::remove_cv_t<Types>, T, Outer...>() || ...);
    }(PartsOf<T>{});
  }
}

/// For a value whose listed fields have no local claims left.
template <class T>
void refuse_omitted_fields(const T& value) {
  if constexpr (std::ranges::borrowed_range<T> && !ListsOwned<T>) {  // A span of packed elements
    for (const auto& element : value) refuse_omitted_fields(element);
  } else if constexpr (may_omit_fields<T>()) {
    const CodecCall call(CodecStep::kEncodeUnlisted);
    std::string scratch;
    refuse_unlisted_fields(Stored<T>::bytes(value, scratch));
  }
}

/// What a `ValueChange` does, for all the fields of a `T`. For a type with none, it is nothing.
template <class T, bool kOwns = HoldsClaims<T>>
class OwningChange {
 public:
  OwningChange() = default;
  explicit OwningChange(const auto& /*holder*/) {}

  void replaces(std::string_view /*old_value*/) {}
  void adopt(T& /*value*/) {}
  void commit() {}
};

template <class T>
class OwningChange<T, true> {
 public:
  OwningChange() = default;
  explicit OwningChange(auto& holder) : change_(holder), store_(holder) {}

  void replaces(std::string_view old_value) { change_.replaces(old_value, &list_claims<T>); }
  void lend(T& value) {
    change_.begin_update();
    is_lent_ = true;
    for_each_claiming_field(value, [&](const AnyOwningField& field) { change_.lend(field); });
  }
  void give_back(T& value) noexcept {
    end_loan(value);
    for_each_owning_field(value, [&](const AnyOwningField& field) { change_.give_back(field); });
  }
  void adopt(T& value) {
    end_loan(value);
    store_.begin();
    for_each_owning_field(value, [&](const AnyOwningField& field) { change_.adopt(field); });
    refuse_omitted_fields(value);
    change_.check_may_disown();
  }
  void fail_update() { change_.fail_update(); }
  bool may_wait_to_commit() const { return change_.may_wait_to_commit(); }
  void commit() { change_.commit(); }

 private:
  void end_loan(const T& value) noexcept {
    // No destructor runs in a span of packed elements.
    if constexpr (requires { std::as_bytes(value); }) forget_moves_from(std::as_bytes(value));
    if (!std::exchange(is_lent_, false)) return;
    walk_all_owning_fields(value, [&](const auto& typed, bool is_left_to_collect) {
      AnyOwningField field = typed.as_any_field();
      field.is_left_to_collect = is_left_to_collect;
      change_.note_left_in_value(field);
    });
  }

  ValueChange change_;
  OwningStore store_;
  bool is_lent_ = false;
};

template <class T>
void leave_claims(const T& value) noexcept {
  for_each_owning_field(value, [](const AnyOwningField& field) { leave_claim(*field.content); });
}

/// Calls `change(value)` and adopts the result, or else gives back what `change` put in it.
template <class T, class Change>
auto change_and_adopt(OwningChange<T>& claims, T& value, Change&& change) {
  if constexpr (!HoldsClaims<T>) {
    return std::forward<Change>(change)(value);
  } else {
    try {
      claims.lend(value);
      if constexpr (std::is_void_v<std::invoke_result_t<Change, T&>>) {
        std::forward<Change>(change)(value);
        claims.adopt(value);
      } else {
        auto result = std::forward<Change>(change)(value);
        claims.adopt(value);
        return result;
      }
    } catch (...) {
      claims.give_back(value);
      throw;
    }
  }
}

/// Calls `update()`, which changes a value and stores it. If that fails, no older object is freed.
template <class T, class Update>
[[gnu::always_inline]] inline auto run_update(OwningChange<T>& claims, const Update& update) {
  if constexpr (!HoldsClaims<T>) {
    return update();
  } else {
    try {
      return update();
    } catch (...) {
      claims.fail_update();
      throw;
    }
  }
}

template <class T>
void add_claims(const T& from, ClaimsInTransit& claims) {
  for_each_owning_field(from, [&](const AnyOwningField& field) { claims.add(*field.content); });
}
template <class T>
void give_claims(ClaimsInTransit& claims, const T& to) {
  for_each_owning_field(to, [&](const AnyOwningField& field) { claims.give(*field.content); });
}

/// A copy whose fields share the value's local claims.
template <class T>
T copy_of(typename Stored<T>::In value) {
  if constexpr (std::is_constructible_v<T, typename Stored<T>::In>) {
    return T(value);
  } else {
    std::string scratch;
    T copy = Stored<T>::load(Stored<T>::bytes(value, scratch));
    ClaimsInTransit claims;
    add_claims(value, claims);
    give_claims(claims, copy);
    return copy;
  }
}

/// Calls `store(bytes)`, which adds the value where there was none, or throws.
template <class T, class Store>
void add_value([[maybe_unused]] auto& holder, typename Stored<T>::In value, Store store) {
  std::string scratch;
  if constexpr (HoldsClaims<T>) {
    OwningChange<T> claims(holder);
    T stored = copy_of<T>(value);
    claims.adopt(stored);
    store(Stored<T>::bytes(stored, scratch));
    claims.commit();
  } else {
    store(Stored<T>::bytes(value, scratch));
  }
}

template <class T>
void assign_pinned(WritePin& pin, typename Stored<T>::In value) {
  OwningChange<T> claims(pin);
  if (pin.exists()) claims.replaces(pin.view());
  T stored = copy_of<T>(value);
  claims.adopt(stored);
  std::string scratch;
  pin.assign(Stored<T>::bytes(stored, scratch));
  claims.commit();
}

/// Erases the pinned object, which has this value, and ends the value's claims.
void erase_owner(WritePin& pin, std::string_view value, ListClaims list);

template <class T>
void erase_pinned(WritePin& pin) {
  HoldsClaims<T> ? erase_owner(pin, pin.view(), claims_lister<T>()) : pin.erase();
}

/// The frees of this many values are made together, so that their fetches share packets.
inline constexpr std::size_t kDropsPerBatch = 64;

/// Holds back the frees of the values that are dropped while it lasts.
class DropBatch {
 public:
  DropBatch();
  /// Counts one more value, unless it has enough values or frees.
  bool try_add();

 private:
  ValueChange change_;
  std::size_t earlier_frees_;
  std::size_t drops_ = 0;
};

/// Erases every object of a container whose objects are its values, and ends their claims.
void erase_each_owner(const ObjectSpace& space, ListClaims list);
/// The same, but once it has erased one it does not throw, and leaves the rest to the background.
void clear_owners(const ObjectSpace& space, ListClaims list);
void await_clear_of_owners(const ObjectSpace& space);

/// Every use of such a container goes through this, so that none sees a part of a clear.
template <class T>
const ObjectSpace& once_cleared(const ObjectSpace& space) {
  if constexpr (HoldsClaims<T>) await_clear_of_owners(space);
  return space;  // NOLINT(bugprone-return-const-ref-from-parameter)
}

/// Calls `lend(take)`, and starts to move the claims of each value whose bytes that passes to
/// `take`. The last is left in `value`. `lend` holds what others may want to read, so it is left,
/// and called again, for a wait for the pool, unless it keeps finding other values. The caller has
/// a `ValueChange` open. `receivers` are those of the values that the claims go straight into.
template <class T, class Lend>
void start_moves(std::optional<T>& value, Lend lend,
                 std::initializer_list<const ValueChange*> receivers = {}) {
  const auto announce = [&](ObjectId id) {
    for (const ValueChange* receiver : receivers) receiver->record_holder_of(id);
  };
  struct MustWait : std::exception {};
  constexpr int kMostRestarts = 4;
  for (int restarts = 0;; ++restarts) {
    try {
      return lend([&](std::string_view bytes) {
        for_each_claiming_field(
            value.emplace(load_unnamed<T>(bytes)), [&](const AnyOwningField& field) {
              if (restarts < kMostRestarts && !can_start_move_at_once(field.claim.id))
                throw MustWait();
              announce(field.claim.id);
              start_move(field.claim.id, std::max<std::size_t>(receivers.size(), 1));
            });
      });
    } catch (const MustWait&) {  // NOLINT(bugprone-empty-catch): the wait follows.
    }
    for_each_claiming_field(value, [&](const AnyOwningField& field) {
      announce(field.claim.id);
      prepare_move(field.claim.id);
    });
    value.reset();
  }
}

/// Gives a copy the claims of the value that the caller is writing.
template <class T>
void take_claims(T& copy) {
  for_each_claiming_field(copy, [](const AnyOwningField& field) {
    take_claim(field);
    hold_claim(field.claim, *field.content);
  });
}

template <class T>
void clear_fields(T& value) noexcept {
  for_each_owning_field(value, [](const AnyOwningField& field) {
    leave_claim(*field.content);
    *field.content = {};
  });
}

/// One that must not be moved into a temporary, which would free its objects if the call failed.
template <class T, class... Arguments>
concept OneOwningRvalue =
    sizeof...(Arguments) == 1 && (std::is_same_v<Arguments, T> && ...) && HoldsClaims<T>;

/// For an rvalue that is passed to a container. If the call stores it, its fields are null at the
/// end of the full expression. Otherwise it keeps what it owns.
template <class T>
class Expiring {
 public:
  explicit Expiring(T& value) : value_(value) {}
  Expiring(const Expiring&) = delete;
  Expiring& operator=(const Expiring&) = delete;
  ~Expiring() {
    if (!is_refused_ && std::uncaught_exceptions() <= exceptions_) clear_fields(value_);
  }

  const T& operator*() const { return value_; }
  /// Returns its argument.
  bool note_stored(bool is_stored) {
    is_refused_ = !is_stored;
    return is_stored;
  }

 private:
  T& value_;
  const int exceptions_ = std::uncaught_exceptions();
  bool is_refused_ = false;
};

/// Calls `store(build())`, where `build` makes a `T` from a call's arguments. If the store refuses
/// that rvalue, they get back what they owned.
template <class T>
auto store_built(const auto& build, const auto& store) {
  if constexpr (HoldsClaims<T>) {
    ValueBuild moves;
    T&& value = build();
    moves.note_built();
    const auto give_back = [&](const T* left) {
      for_each_owning_field(*left, [&](const AnyOwningField& field) { moves.give_back(field); });
    };
    const std::unique_ptr<T, decltype(give_back)> at_the_end(std::addressof(value), give_back);
    return store(std::move(value));
  } else {
    return store(build());
  }
}

/// The pin of a write guard on a value with owning fields. The change is committed as it ends.
template <class T>
class OwningPin : public WritePin {
 public:
  OwningPin() = default;
  explicit OwningPin(WritePin pin) : WritePin(std::move(pin)) {
    if (is_held()) change_.emplace(static_cast<const WritePin&>(*this));
    if (!exists()) return;
    change_->replaces(view(), &list_claims<T>);
    change_->check_may_disown();  // Its end can refuse nothing.
  }
  OwningPin(OwningPin&& other) noexcept { *this = std::move(other); }
  OwningPin& operator=(OwningPin&& other) noexcept {
    reset();
    change_ = std::exchange(other.change_, std::nullopt);
    WritePin::operator=(std::move(other));
    return *this;
  }
  OwningPin(const OwningPin&) = delete;
  OwningPin& operator=(const OwningPin&) = delete;
  ~OwningPin() { reset(); }

  std::span<char> undoable_bytes() {
    const std::span<char> bytes = WritePin::undoable_bytes();
    if (change_) change_->is_changed_in(bytes);
    return bytes;
  }
  void assign(typename Stored<T>::In value) {
    if (change_) for_each_claiming_field(value, [&](const auto& field) { change_->check(field); });
    if constexpr (may_omit_fields<T>()) {
      T copy = copy_of<T>(value);
      leave_claims(copy);
      refuse_omitted_fields(copy);
    }
    ClaimsInTransit old;
    ClaimsInTransit fresh;
    add_claims(value, fresh);
    std::string scratch;
    replace_bytes(old, fresh, [&] { WritePin::assign(Stored<T>::bytes(value, scratch)); });
  }
  void resize(std::size_t bytes) {
    ClaimsInTransit claims;
    replace_bytes(claims, claims, [&] { WritePin::resize(bytes); });
  }
  void reset() noexcept {
    if (change_ && exists()) {
      for_each_owning_field(Stored<T>::view(view()),
                            [&](const AnyOwningField& field) { change_->adopt_in_place(field); });
      change_->commit();
    }
    change_.reset();
    WritePin::reset();
  }

 private:
  // The bytes may move, and no field's constructor or destructor runs.
  void replace_bytes(ClaimsInTransit& old, ClaimsInTransit& fresh, const auto& replace) {
    if (change_) change_->is_changed_in({});
    if (exists()) {
      add_claims(Stored<T>::view(view()), old);
      leave_claims(Stored<T>::view(view()));
    }
    try {
      replace();
    } catch (...) {
      if (exists()) give_claims(old, Stored<T>::view(view()));
      throw;
    }
    give_claims(fresh, Stored<T>::view(view()));
  }

  std::optional<ValueChange> change_;
};

}  // namespace farheap::detail
