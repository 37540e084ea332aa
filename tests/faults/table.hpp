// A map of numbered, self-checking values, for tests that ask which version of each a read finds.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "farheap/farheap.hpp"
#include "workload/value.hpp"

namespace farheap::faults {

using Version = chaos::Token;
using chaos::kAbsent;
/// What `Table::read` gives in place of these two exceptions.
inline constexpr Version kLost = chaos::kNever - 2;
inline constexpr Version kUnreachable = chaos::kNever - 3;

/// How many keys were found at each version.
using Tally = std::map<Version, std::size_t>;

struct Keys {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  std::size_t size() const { return end - begin; }
};

inline constexpr std::size_t kBudgetBytes = 8 * kMiB;

/// With a runtime of its own, at the smallest budget.
Heap open_heap(HeapOptions options = {}, std::string_view name = "test");

class Table {
 public:
  explicit Table(Heap& heap, std::size_t value_bytes = 500);

  std::string value(std::uint32_t key, Version version) const;
  /// `kAbsent` erases. Neither fetches the old value.
  void write(Keys keys, Version version);
  /// Writes new keys until the pool is full, and returns the keys that fitted.
  Keys fill_pool(Version version, std::uint32_t first = 0);
  /// Flushes, and drops the keys, so that the next reads go to the pool.
  void push_out(Keys keys);
  std::size_t count_local(Keys keys) const;

  Version read(std::uint32_t key) const;
  std::vector<Version> read(Keys keys) const;
  Tally tally(Keys keys) const;

  HashMap<std::uint32_t, std::string>& map() { return map_; }

 private:
  Heap& heap_;
  std::size_t value_bytes_;
  HashMap<std::uint32_t, std::string> map_;
};

}  // namespace farheap::faults
