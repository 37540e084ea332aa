// The pool's room for the journals of a heap's atomic groups. Thread-safe.
#pragma once

#include <cstddef>
#include <optional>
#include <utility>

namespace farheap::runtime {

class JournalRoom {
 public:
  /// Keeps room for one group until it has committed.
  class Admission {
   public:
    Admission(JournalRoom& room, std::size_t bytes) : room_(room), bytes_(bytes) {}
    Admission(Admission&& other) noexcept
        : room_(other.room_), bytes_(std::exchange(other.bytes_, 0)) {}
    Admission& operator=(Admission&&) = delete;
    ~Admission() {
      if (bytes_ != 0) room_.leave(bytes_);
    }

   private:
    JournalRoom& room_;
    std::size_t bytes_;
  };

  /// For a group that writes this much, and will commit without another wait.
  virtual std::optional<Admission> try_admit(std::size_t bytes) = 0;
  /// Gets the room from the pool. Throws `PoolFull` or `Unavailable`.
  virtual Admission admit(std::size_t bytes, bool may_wait) = 0;

 protected:
  ~JournalRoom() = default;

 private:
  virtual void leave(std::size_t bytes) = 0;
};

}  // namespace farheap::runtime
