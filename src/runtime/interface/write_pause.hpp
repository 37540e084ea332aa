// Brings a heap's writers to rest, so that one flush covers every call that has returned.
//
// During a pause, each change either waits or is counted. A caller in the midst of a change never
// waits, since the flush may need what it holds. If nothing was counted during a flush, the pause
// can be sealed, and every later change then throws. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <thread>

#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

class WritePause {
 public:
  /// Each holds up what the one before it does.
  enum class Stage : std::uint8_t {
    kNone,
    /// Calls that would take a lock which a flush needs.
    kLocks,
    kAllWrites,
  };

  /// Call it with no lock held. It throws once the pause is sealed.
  void wait_out(Stage stage) const {
    if (stage_.load(std::memory_order_relaxed) >= stage) [[unlikely]]
      wait_slowly(stage);
  }
  /// For a change that is about to be made, where a later flush would wait for it. False if the
  /// caller must not make it yet.
  bool try_admit(bool is_mid_change);
  /// The same for one that cannot wait. It throws once the pause is sealed.
  void admit();

  // For the background thread, whose tasks are neither held up nor counted.
  void set_stage(Stage stage);
  std::uint64_t admitted() const { return admitted_; }
  /// Fails if a change has been admitted since `admitted()` gave that number.
  bool try_seal(std::uint64_t admitted, std::exception_ptr refusal);
  bool is_sealed() const { return admitted_ >= kSealed; }
  std::exception_ptr refusal() const { return refusal_; }

 private:
  static constexpr std::uint64_t kSealed = std::uint64_t{1} << 63;

  void wait_slowly(Stage stage) const;
  bool is_own_thread() const { return std::this_thread::get_id() == own_thread_; }

  std::atomic<Stage> stage_{Stage::kNone};
  std::atomic<std::uint64_t> admitted_{0};
  std::atomic<std::thread::id> own_thread_;
  std::exception_ptr refusal_;
};

}  // namespace farheap::runtime
