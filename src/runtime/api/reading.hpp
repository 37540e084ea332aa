// What a process keeps beside a published heap that it has open: the options with which to open the
// next version, and a *scratch* heap for temporaries. Thread-safe.
//
// The scratch heap is made when it is first needed. It has an unfinished name, so the pool removes
// it if this process ends or falls silent. After a pause, the news of that may not have been read
// yet.
#pragma once

#include <memory>
#include <optional>

#include "farheap/heap.hpp"
#include "farheap/task.hpp"
#include "runtime/catalog/temporary_lender.hpp"

namespace farheap::runtime {

class OpenHeap;

class Reading final : public TemporaryLender {
 public:
  /// Later openings use the same pool and key files, whatever the folder and environment are then.
  explicit Reading(const HeapOptions& options);

  const HeapOptions& options() const { return options_; }
  ObjectSpace lend_temporary() override;
  /// Its temporaries then throw, as those of any heap that has closed.
  void end() noexcept override;

 private:
  class Pauses;

  Heap make_scratch() const;
  void confirm_scratch();
  void destroy_scratch() noexcept;

  HeapOptions options_;
  Mutex mutex_;
  std::optional<Heap> scratch_;
  std::shared_ptr<Pauses> pauses_;
  bool has_ended_ = false;
};

/// Whether two published heaps have the same key, runtime and timeout.
bool read_alike(const OpenHeap& one, const OpenHeap& other);

}  // namespace farheap::runtime
