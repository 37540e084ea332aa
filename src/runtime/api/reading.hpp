// What a process keeps beside a published heap that it has open: the options with which to open the
// next version, and a *scratch* heap for temporaries. Thread-safe.
//
// The scratch heap is made when it is first needed. It has an unfinished name, so the pool removes
// it if this process ends or falls silent.
#pragma once

#include <optional>

#include "farheap/heap.hpp"
#include "farheap/task.hpp"
#include "runtime/catalog/temporary_lender.hpp"

namespace farheap::runtime {

class Reading final : public TemporaryLender {
 public:
  explicit Reading(const HeapOptions& options)
      : options_{.pool = options.pool,
                 .key_file = options.key_file,
                 .timeout = options.timeout,
                 .runtime = options.runtime,
                 .metrics_listen = options.metrics_listen,
                 .scratch_key_file = options.scratch_key_file} {}

  const HeapOptions& options() const { return options_; }
  ObjectSpace lend_temporary() override;
  /// Its temporaries then throw, as those of any heap that has closed.
  void end() noexcept override;

 private:
  Heap make_scratch() const;
  void destroy_scratch() noexcept;

  const HeapOptions options_;
  Mutex mutex_;
  std::optional<Heap> scratch_;
  bool has_ended_ = false;
};

}  // namespace farheap::runtime
