// Where a struct's bit-fields lie. They have no address, so each bit of a specimen is set in turn,
// to see which field it belongs to.
#pragma once

#include <array>
#include <climits>
#include <cstddef>
#include <memory>
#include <new>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/addresses.hpp"
#include "farheap/detail/field_names.hpp"

namespace farheap::detail {

struct BitRange {
  std::size_t first = 0;
  /// Zero for a field that is not narrower than its type.
  std::size_t width = 0;
};

template <class Field>
constexpr bool is_nonzero_number(const Field& field) {
  if constexpr (AnyNumber<Field> || std::is_enum_v<Field>) return field != Field{};
  return false;
}

/// No bit-field lies in an array, which may have millions of bits.
template <class T, std::size_t kIndex, class Field>
BitRange bits_of_array() {
  const auto location = locate_field<T, kIndex>();
  if (kFormOf<Field> != Form::kArray || std::is_empty_v<Field> || !location) return {};
  return {location->offset * CHAR_BIT, sizeof(Field) * CHAR_BIT};
}

/// One for each field, or none if they cannot be seen.
template <class T, class... Fields>
std::vector<BitRange> locate_bit_fields(TypeList<Fields...> /*types*/) {
  if constexpr (SpecimenHasValues<T> && !(std::is_volatile_v<Fields> || ...)) {
    std::vector<BitRange> ranges(sizeof...(Fields));
    struct alignas(T) Specimen : ByteArray<sizeof(T)> {};
    const auto zeros = std::make_unique<Specimen>();
    unsigned char* const bytes = zeros->bytes;
    const auto note_owner_of = [&]<std::size_t... kIndex>(std::size_t bit,
                                                          std::index_sequence<kIndex...>) {
      const auto note = [&]<std::size_t kField>(const auto* field) {
        if constexpr (!requires { typename Printed<field_address<T, kField>()>; }) {
          if (is_nonzero_number(*field) && ranges[kField].width++ == 0) ranges[kField].first = bit;
        }
      };
      Arity<sizeof...(Fields)>::bind(*std::launder(reinterpret_cast<const T*>(bytes)),
                                     [&](auto /*types*/, auto /*addressable*/, auto*... fields) {
                                       (note.template operator()<kIndex>(fields), ...);
                                     });
    };
    const auto arrays = []<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      return std::array{bits_of_array<T, kIndex, Fields>()...};
    }(std::index_sequence_for<Fields...>{});
    for (std::size_t bit = 0;; ++bit) {
      for (const BitRange& array : arrays) bit += bit == array.first ? array.width : 0;
      if (bit >= sizeof(T) * CHAR_BIT) break;
      bytes[bit / CHAR_BIT] = static_cast<unsigned char>(1U << (bit % CHAR_BIT));
      note_owner_of(bit, std::index_sequence_for<Fields...>{});
      bytes[bit / CHAR_BIT] = 0;
    }
    std::size_t index = 0;
    for (const std::size_t type_bits : {sizeof(Fields) * CHAR_BIT...}) {
      if (ranges[index].width == type_bits) ranges[index] = {};
      ++index;
    }
    return ranges;
  }
  return {};
}

}  // namespace farheap::detail
