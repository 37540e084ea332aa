// What a scenario says: lines for people as it goes, and one JSON object at the end.
#pragma once

#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace farheap::bench {

/// Prints one line of progress to standard error.
void note(std::string_view line);

/// A JSON object whose fields keep their order. Setting a name again replaces its value.
class Report {
 public:
  static Report parse(std::string_view json);

  /// Fractions are rounded to five significant digits, or to a whole number if that is longer.
  Report& set(std::string_view name, double value);
  template <std::integral Integer>
  Report& set(std::string_view name, Integer value) {
    if constexpr (std::same_as<Integer, bool>) {
      return set_encoded(name, value ? "true" : "false");
    } else {
      return set_encoded(name, std::to_string(value));
    }
  }
  Report& set(std::string_view name, std::string_view text);
  Report& set(std::string_view name, const Report& object);
  Report& set(std::string_view name, const std::vector<double>& values);
  Report& set(std::string_view name, const std::vector<Report>& objects);
  Report& merge(const Report& other);

  /// Zero if the field is missing. `true` counts as one.
  double number(std::string_view name) const;
  std::string json() const;

 private:
  Report& set_encoded(std::string_view name, std::string json);

  std::vector<std::pair<std::string, std::string>> fields_;  // Names, and values as JSON.
};

}  // namespace farheap::bench
