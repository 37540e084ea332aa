// A local value that owns objects through its fields, and frees them unless it has been stored.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/temporaries.hpp"

#define FARHEAP_STILL_OWNED                                                                       \
  FARHEAP_REFUSED(                                                                                \
      "a value that is moved from here would lose its objects when the Owned ends. Take it with " \
      "`*std::move(owned)`, or reach it with `->` or get()")

namespace farheap {
namespace detail {
/// The caller has the claims of the value's fields, which have no tickets yet.
struct JustTaken {};
}  // namespace detail

/// `->` and `get()` reach the value. `*`, `value()` and `value_or()` need an rvalue. They move the
/// value out and hand over what it owns, which the caller must then store, or give to another
/// `Owned`. It frees nothing once its heap has closed. If the program gives it a field that it
/// cannot tell from a stored copy, it leaves that object to `Heap::collect`. That takes thousands
/// of moves or shares: see docs/reference/owning-pointers.md.
template <class T>
class [[nodiscard]] Owned {
 public:
  Owned() = default;
  /// Takes over what the value's unstored fields own.
  explicit Owned(std::optional<T> value) : Owned(boxed(std::move(value))) {
    for_each_field([this](const detail::AnyOwningField& field) {
      if (detail::has_ticket(*field.content)) watched_.push_back(detail::watch(field));
    });
  }
  /// For the library's own use.
  Owned(std::optional<T> value, detail::JustTaken /*tag*/) : Owned(boxed(std::move(value))) {
    for_each_field([this](const detail::AnyOwningField& field) {
      watched_.push_back(detail::make_watched(field));
    });
  }
  Owned(Owned&& other) noexcept = default;
  Owned& operator=(Owned&& other) noexcept {
    Owned old(std::move(other));
    old.value_.swap(value_);
    old.watched_.swap(watched_);
    return *this;
  }
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() { reset(); }

  bool has_value() const { return value_ != nullptr; }
  explicit operator bool() const { return has_value(); }
  bool operator==(std::nullopt_t /*none*/) const { return !has_value(); }

  T* operator->() & { return value_.get(); }
  const T* operator->() const& { return value_.get(); }
  T* operator->() && { return value_.get(); }
  FARHEAP_NOT_ON_A_TEMPORARY T* operator->() &&
    requires detail::LoopMayDangleIn<T>;
  /// Null if there is none. Whatever is copied or moved from there, this still owns the objects.
  T* get() & { return value_.get(); }
  const T* get() const& { return value_.get(); }
  void get() const&& = delete;
  FARHEAP_STILL_OWNED T& operator*() const&;
  FARHEAP_STILL_OWNED T& value() const&;

  T operator*() && { return *release(); }
  T value() && { return release().value(); }
  T value_or(T fallback) && { return release().value_or(std::move(fallback)); }
  FARHEAP_REFUSED("an optional would never free what the value owns. Keep the Owned, with `auto`")
  operator std::optional<T>() const;  // NOLINT(google-explicit-constructor)

  void reset() noexcept {
    end_watches(
        [](detail::WatchedField watched, const detail::AnyOwningField& field) {
          return detail::try_drop_watched(watched, field.claim);
        },
        &detail::drop_if_surely_loose);
    value_.reset();
  }

 private:
  explicit Owned(std::unique_ptr<T> value) : value_(std::move(value)) {}
  static std::unique_ptr<T> boxed(std::optional<T> value) {
    return value ? std::make_unique<T>(std::move(*value)) : nullptr;
  }

  void for_each_field(const auto& visit) const {
    if (value_) detail::for_each_owning_field(*value_, visit);
  }
  std::optional<T> release() {
    end_watches(&detail::try_hand_over, [](const detail::AnyOwningField&) {});
    const std::unique_ptr<T> value = std::move(value_);
    return value ? std::optional<T>(std::in_place, std::move(*value)) : std::nullopt;
  }

  // Fields may have moved, come and gone, so each is matched by its ticket.
  void end_watches(auto try_end, auto visit_added) noexcept {
    constexpr auto kTicket = &detail::WatchedField::ticket;
    std::ranges::sort(watched_, {}, kTicket);
    for_each_field([&](const detail::AnyOwningField& field) {
      const auto same = std::ranges::equal_range(watched_, *field.content, {}, kTicket);
      if (same.empty()) return visit_added(field);
      for (detail::WatchedField& watched : same) {
        const ObjectId* const place = std::exchange(watched.place, nullptr);
        if (place != nullptr && try_end({watched.ticket, place}, field)) return;
      }
    });
    for (const detail::WatchedField& watched : watched_) {
      if (watched.place != nullptr) detail::stop_watching(watched);
    }
    watched_.clear();
  }

  /// It stays in one place, by which `reset()` on one of its fields is told from that on a copy.
  std::unique_ptr<T> value_;
  /// The fields that the value came with.
  std::vector<detail::WatchedField> watched_;
};

/// What a container returns when it removes a value and hands it over.
template <class T>
using Taken = std::conditional_t<detail::HoldsClaims<T>, Owned<T>, std::optional<T>>;

}  // namespace farheap
