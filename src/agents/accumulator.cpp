#include "agents/accumulator.hpp"

#include <array>
#include <bit>
#include <functional>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::agents {
namespace {

/// Calls `visit(group, row)` for each row that is not null.
template <class Visit>
void for_each_value(const Column& values, Indices groups, Visit visit) {
  const std::size_t rows = values.size();
  const std::uint8_t* valid = values.valid.empty() ? nullptr : values.valid.data();
  const std::uint32_t* group = groups.empty() ? nullptr : groups.data();
  // So short a loop runs at half its speed if it happens to cross a cache line.
#pragma GCC unroll 4
  for (std::size_t row = 0; row < rows; ++row) {
    if (valid == nullptr || valid[row] != 0) visit(group == nullptr ? 0 : group[row], row);
  }
}

/// Integers must be known not to overflow.
template <class Sum, class T, class Value>
void add_up(const Column& values, Indices groups, std::vector<T>& sums, Value value) {
  T* sum = sums.data();
  const auto add = [sum](std::size_t group, Sum amount) {
    sum[group] = static_cast<T>(static_cast<Sum>(sum[group]) + amount);
  };
  if (!groups.empty()) {
    return for_each_value(values, groups, [=](std::size_t group, std::size_t row) {
      add(group, static_cast<Sum>(value(row)));
    });
  }
  // Separate running sums keep each addition from waiting for the last.
  constexpr std::size_t kLanes = 8;
  std::array<Sum, kLanes> lanes{};
  const std::size_t rows = values.size();
  const std::uint8_t* valid = values.valid.empty() ? nullptr : values.valid.data();
  const auto term = [=](std::size_t row) {
    return valid == nullptr || valid[row] != 0 ? static_cast<Sum>(value(row)) : Sum{};
  };
  std::size_t row = 0;
  for (; row + kLanes <= rows; row += kLanes) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) lanes[lane] += term(row + lane);
  }
  Sum total{};
  for (; row < rows; ++row) total += term(row);
  for (const Sum lane : lanes) total += lane;
  add(0, total);
}

void add_up_integers(const Column& values, Indices groups, std::vector<std::int64_t>& sums) {
  const std::int64_t* ints = values.ints.data();
  bool overflowed = false;
  if (groups.empty() &&
      magnitude_bits(values) + static_cast<int>(std::bit_width(values.size())) < 63) {
    const std::int64_t before = std::exchange(sums[0], 0);
    add_up<std::int64_t>(values, groups, sums, [=](std::size_t row) { return ints[row]; });
    overflowed = __builtin_add_overflow(before, sums[0], sums.data());
  } else {
    for_each_value(values, groups, [&, sum = sums.data()](std::size_t group, std::size_t row) {
      std::int64_t total = 0;
      overflowed |= __builtin_add_overflow(sum[group], ints[row], &total);
      sum[group] = total;
    });
  }
  if (overflowed) throw InvalidArgument("a sum overflows an int64; sum its to_float() instead");
}

template <class T, class Better>
void keep_best_numbers(const Column& values, const T* in, Indices groups, T* best,
                       std::uint8_t* seen, Better better) {
  if (groups.empty()) {
    return for_each_value(values, {}, [=](std::size_t /*group*/, std::size_t row) {
      if (*seen != 0 && !better(in[row], *best)) return;
      *best = in[row];
      *seen = 1;
    });
  }
  for_each_value(values, groups, [=](std::size_t group, std::size_t row) {
    // With many groups a branch here would be a toss-up, and would wait for a cache miss.
    const std::array<T, 2> choices = {best[group], in[row]};
    best[group] = choices[(seen[group] ^ 1) | static_cast<int>(better(choices[1], choices[0]))];
    seen[group] = 1;
  });
}

}  // namespace

Accumulator::Accumulator(Fold fold, ColumnType input)
    : fold_(fold), state_{.type = fold == Fold::kCount ? ColumnType::kInt64 : input} {}

void Accumulator::resize(std::size_t groups) {
  if (fold_ == Fold::kMin || fold_ == Fold::kMax) state_.valid.resize(groups);
  if (state_.type == ColumnType::kString) {
    texts_.resize(groups);
  } else if (state_.type == ColumnType::kFloat64) {
    state_.floats.resize(groups);
  } else {
    state_.ints.resize(groups);
  }
}

void Accumulator::fold(Fold fold, const Column& values, Indices groups) {
  const double* floats = values.floats.data();
  if (fold == Fold::kMin) {
    keep_best(values, groups, std::less());
  } else if (fold == Fold::kMax) {
    keep_best(values, groups, std::greater());
  } else if (fold == Fold::kCount) {
    add_up<std::uint64_t>(values, groups, state_.ints, [](std::size_t /*row*/) { return 1; });
  } else if (values.type == ColumnType::kFloat64) {
    add_up<double>(values, groups, state_.floats, [=](std::size_t row) { return floats[row]; });
  } else {
    add_up_integers(values, groups, state_.ints);
  }
}

template <class Better>
void Accumulator::keep_best(const Column& values, Indices groups, Better better) {
  std::uint8_t* seen = state_.valid.data();
  if (values.type == ColumnType::kFloat64) {
    keep_best_numbers(values, values.floats.data(), groups, state_.floats.data(), seen, better);
  } else if (values.type != ColumnType::kString) {
    keep_best_numbers(values, values.ints.data(), groups, state_.ints.data(), seen, better);
  } else {
    for_each_value(values, groups, [&](std::size_t group, std::size_t row) {
      std::string& best = texts_[group];
      if (seen[group] != 0 && !better(values.text(row), best)) return;
      text_bytes_ += values.text(row).size() - best.size();
      best = values.text(row);
      seen[group] = 1;
    });
  }
}

std::size_t Accumulator::memory_bytes() const {
  return state_.size() * sizeof(std::int64_t) + state_.valid.size() +
         texts_.size() * sizeof(std::string) + text_bytes_;
}

Column Accumulator::take() {
  Column state = std::exchange(state_, {.type = state_.type});
  for (const std::string& text : std::exchange(texts_, {})) {
    state.chars += text;
    state.ints.push_back(std::ssize(state.chars));
  }
  text_bytes_ = 0;
  return state;
}

}  // namespace farheap::agents
