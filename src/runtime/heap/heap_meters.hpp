// What one heap counts beside its containers' counters. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/spin_lock.hpp"
#include "farheap/stats.hpp"
#include "runtime/memory/store.hpp"
#include "runtime/meters/budget_models.hpp"

namespace farheap::runtime {

class PointerTypes;

class HeapMeters {
 public:
  explicit HeapMeters(Store& store);
  HeapMeters(const HeapMeters&) = delete;
  HeapMeters& operator=(const HeapMeters&) = delete;
  ~HeapMeters();

  BudgetModels::Misses& modelled_misses() { return modelled_misses_; }
  void report_models(HeapStats& stats) const;
  /// Call it before the heap's first access.
  void count_pointer_types();
  /// Null without that call.
  PointerTypes* pointer_types() const { return pointer_types_.get(); }
  /// Charges the budget for what a scrape needs, in place of the last such charge.
  void set_scrape_bytes(std::size_t bytes);
  /// Keeps whatever shows these counts to others, from the heap's opening until `stop_serving`.
  void serve_through(std::shared_ptr<void> port) { port_ = std::move(port); }
  /// For whoever closes the heap. It waits for a scrape that is reading the heap.
  void stop_serving() { port_.reset(); }

 private:
  Store& store_;
  std::unique_ptr<PointerTypes> pointer_types_;
  std::shared_ptr<void> port_;
  std::atomic<std::int64_t> scrape_bytes_{0};
  alignas(kCacheLineBytes) BudgetModels::Misses modelled_misses_{};
};

}  // namespace farheap::runtime
