// Releases up to 0.3 stored a key's empty parts and unnamed bit-fields as they lay in memory. A
// lookup now spells such a key in one way, so a map moves its entries there when it is first
// opened. If that leaves two for one key, only a migration may open it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "farheap/detail/map_parts.hpp"
#include "farheap/object_space.hpp"

namespace farheap::detail {

/// `Enclosing` are the types that are being examined, as for `can_store_parts`.
template <class T, class... Enclosing>
bool may_have_stray_bytes() {
  if constexpr ((std::is_same_v<T, Enclosing> || ...) || HasOwnCodec<T>) {
    return false;
  } else if constexpr (CopiedWhole<T>) {
    return std::is_empty_v<T> || has_unnamed_bits<T>();
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (may_have_stray_bytes<std::remove_const_t<Types>, T, Enclosing...>() || ...);
    }(PartsOf<T>{});
  }
}

/// Gives the bytes that a lookup of a stored key would use.
using Respell = std::string (*)(std::string_view stored);
/// It reads all the keys of a root, unless some owner has done so. Returns how many entries are
/// left where no lookup finds them.
std::uint64_t respell_keys_once(const ObjectSpace& space, Respell respell);
[[noreturn]] void throw_doubled_keys(const ObjectSpace& space, std::uint64_t count);

template <class K>
std::uint64_t respell_stray_keys(const ObjectSpace& space) {
  if (!may_have_stray_bytes<K>()) return 0;
  return respell_keys_once(space, [](std::string_view stored) {
    const K key = Stored<K>::load(stored);
    std::string scratch;
    return std::string(bytes_of_key<K>(key, scratch));
  });
}

}  // namespace farheap::detail
