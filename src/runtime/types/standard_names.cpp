#include "runtime/types/standard_names.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

#include "base/demangled.hpp"

namespace farheap::runtime {

bool is_wholly_standard(const std::string& mangled) {
  static constexpr auto kKeywords = std::to_array<std::string_view>(
      {"bool", "char", "char8_t", "char16_t", "char32_t", "wchar_t", "short", "int", "long",
       "signed", "unsigned", "float", "double", "const", "true", "false"});
  const std::string spelling = demangled(mangled);
  const std::vector<std::string> words =
      absl::StrSplit(spelling, absl::ByAnyChar("<>,()*- "), absl::SkipEmpty());
  return spelling.starts_with("std::") && std::ranges::all_of(words, [](const std::string& word) {
           return word.starts_with("std::") || word.starts_with("__") ||
                  absl::ascii_isdigit(word[0]) || std::ranges::count(kKeywords, word) != 0;
         });
}

bool have_same_units(const std::string& mangled, const std::string& other) {
  const auto ratios_in = [](const std::string& spelling) {
    std::string ratios;
    if (!spelling.starts_with("std::")) return ratios;
    constexpr std::string_view kRatio = "std::ratio<";
    for (auto at = spelling.find(kRatio); at < spelling.size(); at = spelling.find(kRatio, at + 1))
      ratios += spelling.substr(at, spelling.find('>', at) - at);
    return ratios;
  };
  return ratios_in(demangled(mangled)) == ratios_in(demangled(other));
}

}  // namespace farheap::runtime
