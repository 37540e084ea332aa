// The element types of the table. It comes before farheap's headers, as a program's own may.
#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <optional>
#include <ostream>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

/// Each of its operators disagrees with what could be made from the others.
struct Gauge {
  static constexpr std::size_t kFarheapFields = 2;

  Gauge(long start = 0) : level(start), peak(start) {}
  Gauge& operator=(long now) { return level = now, peak = std::max(peak, now), *this; }
  Gauge& operator+=(const Gauge& other) { return *this = level + other.level; }
  auto operator<=>(const Gauge&) const = default;
  bool operator!=(const Gauge& /*other*/) const { return false; }
  bool operator<=(const Gauge& /*other*/) const { return false; }
  bool operator>(const Gauge& other) const { return level % 3 > other.level % 3; }

  long level;
  long peak;
};

/// An assignment leaves its level alone, once that is set.
struct Named {
  Named& operator=(const Named& other) {
    return name = other.name, level = level != 0 ? level : other.level, *this;
  }
  auto operator<=>(const Named&) const = default;

  long level = 0;
  std::string name;
};

using Vote = std::optional<bool>;
using Row = std::vector<int>;

/// No number fits an `int`, and no text fits inside a `std::string`.
template <class T>
T make(int n) {
  const std::string text(40, static_cast<char>('a' + n));
  if constexpr (std::is_same_v<T, long>) return 5'000'000'000 + n;
  if constexpr (std::is_same_v<T, double>) return n + 0.75;
  if constexpr (std::is_same_v<T, std::string>) return text;
  if constexpr (std::is_same_v<T, Gauge>) return Gauge(n);
  if constexpr (std::is_same_v<T, Named>) return Named{n, text};
  if constexpr (std::is_same_v<T, Vote>) return n % 2 == 0;
  if constexpr (std::is_same_v<T, Row>) return Row(9, n);
}

inline std::ostream& operator<<(std::ostream& out, const Gauge& gauge) {
  return out << gauge.level << '^' << gauge.peak;
}
inline std::ostream& operator<<(std::ostream& out, const Named& named) {
  return out << named.level << named.name;
}
inline std::ostream& operator<<(std::ostream& out, const std::same_as<Vote> auto& vote) {
  return out << (vote ? *vote ? "aye" : "no" : "none");
}
inline std::ostream& operator<<(std::ostream& out, const std::same_as<Row> auto& row) {
  for (const int cell : row) out << cell;
  return out;
}

template <class Container>
void swap_in_an_early_template(Container& c) {
  std::swap(c[0], c[1]);
}
