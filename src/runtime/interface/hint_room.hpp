// The room that a handover's hot keys take in the pool, which any other write may ask for.
// Thread-safe.
#pragma once

#include <atomic>

namespace farheap::runtime {

class HintRoom {
 public:
  /// The caller is about to write hints.
  void take();
  void end_writing() { writer_ = nullptr; }
  void give_back() { is_taken_ = false; }
  bool is_taken() const { return is_taken_; }
  bool is_needed() const { return is_needed_; }

  /// For a write that the pool has refused. False if that is itself a hint.
  bool ask_back();

 private:
  std::atomic<const void*> writer_{nullptr};
  std::atomic<bool> is_taken_{false};
  std::atomic<bool> is_needed_{false};
};

}  // namespace farheap::runtime
