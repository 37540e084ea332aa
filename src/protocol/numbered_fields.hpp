// How a control message lists its fields, each with a number by which a reader may skip it.
//
//   struct Watch {
//     std::uint64_t request = 0;
//     Ownership owner;
//     FARHEAP_MESSAGE(24, field<1>(request), field<2>(owner))
//   };
//
// A number that a release has used is never used for anything else. A field that the sender lacks
// keeps its default, so the default must be the safe reading of silence. A value above an enum's
// `kLast` makes the message malformed, so send a new value only to a peer whose release has it.
//
// A field is a bool, an unsigned integer, an enum, a string, a struct with numbered fields, or a
// stored struct with FARHEAP_FIELDS. It may also be an optional, vector, set or map of those, or a
// vector of such vectors.
#pragma once

#include <cstdint>
#include <tuple>

/// For a struct inside a message.
#define FARHEAP_NUMBERED_FIELDS(...)                              \
  auto numbered_fields() { return std::make_tuple(__VA_ARGS__); } \
  auto numbered_fields() const { return std::make_tuple(__VA_ARGS__); }

/// For a message. No other has its `kind`, which is at least `kFirstKind`.
#define FARHEAP_MESSAGE(kind, ...)             \
  static constexpr std::uint32_t kKind = kind; \
  FARHEAP_NUMBERED_FIELDS(__VA_ARGS__)

namespace farheap::protocol {

inline constexpr std::uint32_t kFirstKind = 16;
/// It stands for every kind that the reader lacks.
inline constexpr std::uint32_t kUnknownKind = 2047;

template <std::uint32_t Number, class T>
struct NumberedField {
  static constexpr std::uint32_t kNumber = Number;
  T& value;
};

template <std::uint32_t Number, class T>
NumberedField<Number, T> field(T& value) {
  static_assert(Number > 0);
  return {value};
}

template <class T>
concept HasNumberedFields = requires(const T& value) { value.numbered_fields(); };

}  // namespace farheap::protocol
