// Which types hold owning fields, and which hold them where the library could not reach them.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>

#include "farheap/field_codec.hpp"
#include "farheap/storable.hpp"

namespace farheap::detail {

/// An owning field lists itself.
template <class T>
concept ListsOwned = requires(const T& value) { value.for_each_owned([](const auto&) {}); };

/// `Outer` are the types that enclose `T`, which end the search in a recursive type.
template <class T, class... Outer>
consteval bool has_owning_fields() {
  using Plain = std::remove_cv_t<std::remove_all_extents_t<T>>;
  if constexpr (std::is_class_v<Plain> && !(std::is_same_v<Plain, Outer> || ...)) {
    if constexpr (ListsOwned<Plain>) {
      return true;
    } else if constexpr (kFormOf<Plain> != Form::kWhole) {
      return []<class... Types>(TypeList<Types...>) {
        return (has_owning_fields<Types, Plain, Outer...>() || ...);
      }(PartsOf<Plain>{});
    } else if constexpr (std::ranges::input_range<const Plain>) {
      return has_owning_fields<std::ranges::range_value_t<const Plain>, Plain, Outer...>();
    }
  }
  return false;
}

template <class T>
concept HoldsClaims = has_owning_fields<T>();

/// A base of every owning field. Two objects of one class never share an address, so a class with
/// one anywhere in it, private or not, cannot be laid over a row of them.
struct OwnerMark {};

/// An empty class of `kBytes`, with a mark at every `kStride`.
template <std::size_t kStride, std::size_t kBytes, int kWhich = 0>
struct RowOfMarks : RowOfMarks<kStride, kBytes / 2, 0>, RowOfMarks<kStride, kBytes / 2, 1> {};
template <std::size_t kStride, int kWhich>
struct alignas(kStride) RowOfMarks<kStride, kStride, kWhich> : OwnerMark {};

/// A longer row would take the compiler too long.
inline constexpr std::size_t kMostMarks = 4096;

template <class T, std::size_t kStride = std::min(alignof(T), alignof(ObjectId))>
struct OverMarks : RowOfMarks<kStride, std::min(std::bit_ceil(sizeof(T)), kMostMarks* kStride)> {
  T value;
};

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
template <class T>
inline constexpr bool kHasOwnerMark = __builtin_offsetof(OverMarks<T>, value) != 0;
#pragma GCC diagnostic pop

template <class T>
concept LeavesOwnedToCollect = requires { requires Codec<T>::kLeavesOwnedToCollect; };

/// Whether the type has an owning field that `for_each_owning_field` would not visit.
template <class T, class... Outer>
consteval bool hides_owning_field() {
  if constexpr (MayHaveParts<T> && !(std::is_same_v<T, Outer> || ...) && !ListsOwned<T> &&
                !LeavesOwnedToCollect<T>) {
    if constexpr (kFormOf<T> != Form::kWhole) {
      return []<class... Types>(TypeList<Types...>) {
        return (hides_owning_field<std::remove_cv_t<Types>, T, Outer...>() || ...);
      }(PartsOf<T>{});
    } else if constexpr (requires { requires sizeof(T) >= sizeof(ObjectId); }) {
      return kHasOwnerMark<T> && !HoldsClaims<T>;
    }
  }
  return false;
}

/// What a type says of owning fields in memory that its classes allocate, where no compiler looks.
/// Of two parts' answers, the later one here holds for the whole.
enum class Unlisted : std::uint8_t { kNone, kPossible, kAllowed };

template <class T, class... Outer>
consteval Unlisted unlisted_fields() {
  if constexpr (!MayHaveParts<T> || (std::is_same_v<T, Outer> || ...)) {
    return Unlisted::kNone;
  } else if constexpr (LeavesOwnedToCollect<T>) {
    return Unlisted::kAllowed;
  } else {
    Unlisted found = Unlisted::kNone;
    if constexpr (HasOwnCodec<T>) {
      if (may_hold_far_pointers<T>()) found = Unlisted::kPossible;
    }
    if constexpr (kFormOf<T> != Form::kWhole) {
      const Unlisted in_parts = []<class... Types>(TypeList<Types...>) {
        return std::max(
            {Unlisted::kNone, unlisted_fields<std::remove_cv_t<Types>, T, Outer...>()...});
      }(PartsOf<T>{});
      found = std::max(found, in_parts);
    }
    return ListsOwned<T> && found == Unlisted::kPossible ? Unlisted::kNone : found;
  }
}

/// Whether the bytes have a field that is yet to hand over its claim.
bool shows_loose_field(std::string_view bytes);
[[noreturn]] void throw_unlisted_field(const std::type_info& type);

/// Other parts can show a field that has left them, as an emptied `optional` in a struct does.
template <class T>
bool any_codec_shows_loose_field([[maybe_unused]] const T& value) {
  if constexpr (unlisted_fields<T>() != Unlisted::kPossible) {
    return false;
  } else if constexpr (HasOwnCodec<T>) {
    std::string bytes;
    encode_with_codec(value, bytes);
    return shows_loose_field(bytes);
  } else {
    bool is_shown = false;
    const auto enter = [&](const auto& part) { is_shown |= any_codec_shows_loose_field(part); };
    if constexpr (kFormOf<T> == Form::kCollection) {
      for (const auto& element : value) enter(element);
    } else {
      for_each_inline_part(value, enter);
    }
    return is_shown;
  }
}

/// owning_fields.hpp defines it, and comes with the fields.
template <class T, class Visit>
void for_each_owning_field(const T& value, const Visit& visit);

/// A store takes the tickets of all listed fields before it encodes, so any that is left is hidden.
template <class T>
void check_for_unlisted_fields([[maybe_unused]] const T& value,
                               [[maybe_unused]] std::string_view bytes) {
  if constexpr (unlisted_fields<T>() == Unlisted::kPossible) {
    bool is_only_copied = false;
    if constexpr (HoldsClaims<T>) {
      for_each_owning_field(
          value, [&](const auto& field) { is_only_copied |= *field.content != field.claim.id; });
    }
    if (!is_only_copied && shows_loose_field(bytes) && any_codec_shows_loose_field(value)) {
      throw_unlisted_field(typeid(T));
    }
  }
}

/// A base of each `Stored`.
template <class T>
struct ShowsOwningFields {
  static_assert(!hides_owning_field<std::remove_cv_t<T>>(),
                "a class in this type hides an owning field, whose object would never be freed. "
                "List its fields with `void for_each_owned(auto visit) const { visit(field_); }`");
};

}  // namespace farheap::detail
