// What the main job asks of a table. Every call is thread-safe, and every value that a store finds
// goes to the checker while the store still guards it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "farheap/stats.hpp"
#include "job/checker.hpp"
#include "job/query_line.hpp"

namespace farheap::bench {

/// Accesses that a store may make in any order, unless it is to fetch them in turn.
struct Batch {
  static constexpr std::size_t kMaxKeys = 64;
  enum class Fetch : std::uint8_t {
    kTogether,  ///< The store may ask for all the keys at once.
    kInOrder,   ///< Together, but the reads are made in order, and then the writes.
    kInTurn,    ///< No batch or prefetch call.
    kOnce,      ///< Together, as part of a pass over everything.
  };

  void add(std::uint64_t rank, bool write) {
    ranks[size] = rank;
    keys[size] = Checker::key_of(rank);
    write_bits |= static_cast<std::uint64_t>(write) << size++;
  }
  bool writes(std::size_t i) const { return ((write_bits >> i) & 1) != 0; }

  // The checker's side of each access. `digest` comes to depend on every value.
  void read(Checker& checker, std::size_t i, std::string_view value) {
    if (!value.empty()) digest += static_cast<unsigned char>(value.front());
    checker.read(ranks[i], keys[i], value);
  }
  void modify(Checker& checker, std::size_t i, std::span<char> value) {
    if (!value.empty()) digest += static_cast<unsigned char>(value.front());
    checker.modify(ranks[i], keys[i], value);
  }
  void visit(Checker& checker, std::size_t i, std::span<char> value) {
    writes(i) ? modify(checker, i, value) : read(checker, i, {value.data(), value.size()});
  }

  Fetch fetch = Fetch::kTogether;
  std::size_t size = 0;
  std::uint64_t write_bits = 0;
  std::uint64_t digest = 0;
  std::array<std::uint64_t, kMaxKeys> keys;
  std::array<std::uint64_t, kMaxKeys> ranks;
};

/// Totals since the store was opened.
struct StoreCounters {
  std::uint64_t misses = 0;
  std::uint64_t write_backs = 0;
  std::uint64_t bytes = 0;
  std::uint64_t hedged_reads = 0;
  double miss_s = 0;
  double paced_s = 0;
  /// With no budget, unless it is farheap.
  HeapStats heap;
  /// Only for the time between two readings.
  double miss_ratio_at_twice_budget = 0;
};

class Traffic;
enum class Workers : std::uint8_t;

class Store {
 public:
  Store() = default;
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  virtual ~Store() = default;

  /// Whether a wait yields to another farheap task.
  virtual bool yields() const { return false; }
  /// Cores that the store's own threads keep busy.
  virtual unsigned background_cores() const { return 0; }

  /// Adds a key that is not there yet.
  virtual void load(std::uint64_t key, std::string_view value) = 0;
  virtual void serve(Batch& batch, Checker& checker) = 0;
  /// For the calling thread, or null if the store has no pipelines.
  virtual std::unique_ptr<QueryLine> open_line(const Traffic& /*traffic*/, Workers /*workers*/,
                                               const QueryLine::Done& /*done*/) {
    return nullptr;
  }
  virtual void flush() {}

  virtual std::uint64_t count() = 0;
  virtual StoreCounters counters() const { return {}; }
  /// Slow: not for the timed part.
  virtual std::uint64_t resident_value_bytes() const = 0;
};

}  // namespace farheap::bench
