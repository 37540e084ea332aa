// What all of a frame's handles share. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "farheap/task.hpp"
#include "frame/query/source.hpp"

namespace farheap::frame {

/// Work that has yet to read a frame.
class FrameReader {
 public:
  FrameReader() = default;
  FrameReader(const FrameReader&) = delete;
  FrameReader& operator=(const FrameReader&) = delete;
  virtual ~FrameReader() = default;

  /// The frame is about to be removed. If this throws, it stays.
  virtual void let_go() = 0;
};

class FrameState final : public SpaceAttachment {
 public:
  using SpaceAttachment::SpaceAttachment;
  static std::shared_ptr<FrameState> for_reader(const ObjectSpace& frame);
  static std::shared_ptr<FrameState> for_writer(const ObjectSpace& frame);

  /// If the frame's root is removed while the reader lives, the reader lets go of it first.
  void finish_before_removal(std::weak_ptr<FrameReader> reader);
  void before_removal() override;

  /// While the result lives, rows that are dropped from now on stay in the pool.
  std::shared_ptr<const void> keep_rows();
  /// The header has gone from the first to the second.
  void note_drop(Dropped before, Dropped after);
  /// False if some are left for a later call.
  bool free_unkept_rows(std::uint64_t most_groups = UINT64_MAX);
  void before_flush() override;

  /// Appends and drops hold one. It guards the next two.
  class Turn {
   public:
    /// Throws `UsageError` if the caller has the turn already, as a load's callback does.
    explicit Turn(FrameState& state);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() { state_.turn_holder_ = nullptr; }

   private:
    FrameState& state_;
    std::unique_lock<Mutex> lock_;
  };
  /// Whether nothing is left of an append that did not end. False while one runs.
  bool swept = false;
  /// The same for the rows that earlier owners dropped.
  bool swept_dropped = false;

  std::atomic<bool> has_had_handle{false};

 private:
  struct Drop {
    std::weak_ptr<const void> row_hold;
    std::uint64_t next_group = 0;
    Dropped before;
    Dropped after;
  };

  bool try_free(Drop& drop, std::uint64_t& most_groups) const;

  Mutex turn_;
  std::atomic<const void*> turn_holder_{nullptr};
  /// It is never held while waiting.
  std::mutex mutex_;
  std::vector<std::weak_ptr<FrameReader>> readers_;
  std::weak_ptr<const void> row_hold_;
  std::deque<Drop> drops_;
};

}  // namespace farheap::frame
