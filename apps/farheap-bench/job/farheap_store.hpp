// The main job's table in a far heap, through the public API and with the default settings.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "job/store.hpp"

namespace farheap::bench {

class FarheapStore : public Store {
 public:
  using Table = HashMap<std::uint64_t, std::string>;

  FarheapStore() = default;
  explicit FarheapStore(Heap opened) : heap_(std::move(opened)) {}

  Heap& heap() { return heap_; }
  Table& table() { return table_; }

  bool yields() const override { return true; }
  unsigned background_cores() const override { return 1; }

  void load(std::uint64_t key, std::string_view value) override { table_.put(key, value); }
  void serve(Batch& batch, Checker& checker) override;
  std::unique_ptr<QueryLine> open_line(const Traffic& traffic, Workers workers,
                                       const QueryLine::Done& done) override;
  void flush() override { heap_.flush(); }

  std::uint64_t count() override { return table_.size(); }
  StoreCounters counters() const override;
  std::uint64_t resident_value_bytes() const override { return heap_.residency().value_bytes; }

 private:
  void serve_in_order(Batch& batch, Checker& checker);

  /// The flush after a load under a cap of many gigabytes outlasts the default timeout.
  Heap heap_ = Heap::open("main-job", {.timeout = std::chrono::minutes(5)});
  Table table_ = heap_.root<Table>("table");
};

}  // namespace farheap::bench
