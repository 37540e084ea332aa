// The published table of the readers' scenarios, and a reader that checks every byte of every
// answer against its version.
#pragma once

#include <cstdint>
#include <string>

#include "base/units.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/histogram.hpp"
#include "harness/scenario.hpp"
#include "job/zipf.hpp"

namespace farheap::bench::readers {

inline constexpr const char* kTableName = "table";
inline constexpr Duration kBetweenLooksForNewer = std::chrono::seconds(2);

struct Shape {
  void declare(Flags& flags);
  std::uint64_t key_count() const;

  unsigned readers = 300;
  double queries_per_s = 10;
  std::uint64_t data_bytes = 256 * kMiB;
  std::uint64_t budget_bytes = 16 * kMiB;
};

void fill_table(Heap& heap, const Shape& shape, std::uint64_t version);

/// One open version, and the tally of the answers that it and those before it have given.
class Reader {
 public:
  Reader(Heap heap, const Shape& shape, std::uint64_t seed);

  void query();
  /// For the time between two queries.
  void pause();
  /// Returns whether there was a newer version.
  bool switch_to_newer();

  /// A heap that is not published counts as the first.
  std::uint64_t version() const;
  std::uint64_t reads() const { return reads_; }
  std::uint64_t wrong() const { return wrong_; }
  Report report() const;

 private:
  using Table = HashMap<std::uint64_t, std::string>;

  Heap heap_;
  Table table_;
  double queries_per_s_;
  Zipf ranks_;
  Random random_;
  Histogram latency_;
  std::uint64_t reads_ = 0;
  std::uint64_t wrong_ = 0;
};

/// Adds one reader's report to that of all.
void add_reader(Report& all, const Report& reader);

}  // namespace farheap::bench::readers
