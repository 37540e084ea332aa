#include "abi.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <type_traits>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::cli {
namespace {

template <class T>
AbiTrait trait_of(std::string name) {
  std::string value = fmt::format("{} bytes aligned to {}", sizeof(T), alignof(T));
  if constexpr (std::is_integral_v<T>) value += std::is_signed_v<T> ? ", signed" : ", unsigned";
  if constexpr (std::is_floating_point_v<T>)
    value += fmt::format(", with {} bits of precision", std::numeric_limits<T>::digits);
  return {std::move(name), std::move(value)};
}

}  // namespace

std::vector<AbiTrait> own_abi() {
  return {{"byte order", std::endian::native == std::endian::little ? "little" : "big"},
          trait_of<bool>("bool"),
          trait_of<char>("char"),
          trait_of<wchar_t>("wchar_t"),
          trait_of<short>("short"),
          trait_of<int>("int"),
          trait_of<long>("long"),
          trait_of<long long>("long long"),
          trait_of<void*>("a pointer"),
          trait_of<float>("float"),
          trait_of<double>("double"),
          trait_of<long double>("long double")};
}

void check_abi(const std::vector<AbiTrait>& written_with, std::string_view file) {
  const std::vector<AbiTrait> own = own_abi();
  std::vector<std::string> differences;
  for (const AbiTrait& theirs : written_with) {
    const auto ours = std::ranges::find(own, theirs.name, &AbiTrait::name);
    if (ours != own.end() && ours->value == theirs.value) continue;
    differences.push_back(fmt::format("{} is {} there, and {} here", theirs.name, theirs.value,
                                      ours != own.end() ? ours->value : "unknown"));
  }
  if (differences.empty()) return;
  throw Error(fmt::format(
      "{} is from a machine with another ABI, so its values could be misread: {}. Give "
      "--ignore-abi if the heap stores none of these, or its programs still run on that kind of "
      "machine",
      file, fmt::join(differences, "; ")));
}

}  // namespace farheap::cli
