// A value as it lies in a server's store: in several stretches, and not yet verified.
//
// An agent that needs only parts of it can read just those, if it has checksums of its own for them
// and ties these to the object's with `matches`. Nothing unverified may reach a result.
#pragma once

#include <cstddef>
#include <cstdint>
#include <exception>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "agents/prefetch_queue.hpp"
#include "farheap/agent.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::agents {

struct ByteRange {
  std::size_t offset = 0;
  std::size_t bytes = 0;
};

/// The value does not have the checksum that its owner stored.
class CorruptValue : public std::exception {};

class StoredValue {
 public:
  /// Starts on another object, with no bytes. `hash` is that of its key.
  void reset(std::uint64_t hash, std::uint32_t checksum);
  /// It borrows the stretch until the next `reset`.
  void extend(std::string_view stretch);

  std::size_t size() const { return size_; }
  /// These views last until the next `reset`. The range must lie within the value.
  std::string_view unverified(ByteRange range);
  /// Throws `CorruptValue`.
  std::string_view whole();
  /// All of the value, where it lies. Throws `CorruptValue`.
  std::span<const std::string_view> stretches() const;
  /// Verifies all of the value where it lies, and appends the range. Throws `CorruptValue`.
  void append_to(std::string& out, ByteRange range) const;
  /// Whether the object's checksum is right, given the value's first and last bytes and the
  /// checksum of all that lies between them.
  bool matches(std::string_view head, std::uint32_t middle_checksum, std::string_view tail) const;
  /// Queues whatever part of the range exists.
  void prefetch(ByteRange range, PrefetchQueue& queue) const;

 private:
  std::uint64_t hash_ = 0;
  std::uint32_t checksum_ = 0;
  std::size_t size_ = 0;
  std::vector<std::string_view> stretches_;
  /// A range that spans stretches is copied here, to its own offset.
  std::string image_;
};

/// Whether an agent may hold this much memory in all. Once it may, it always may.
using MayUse = FunctionRef<bool(std::size_t bytes)>;

/// A built-in agent, or one that stands for a plug-in. It verifies what it reads, so that a server
/// need not read whole objects for it, and asks before it takes memory, for `finish` too.
class SelectiveAgent : public Agent {
 public:
  /// No larger value is ever copied into one piece for it.
  static constexpr std::size_t kMostJoinedBytes = std::size_t{1} << 20;

  /// In place of `feed`. False if it needs more memory than it may use. Throws `CorruptValue`.
  [[nodiscard]] virtual bool feed_stored(std::string_view key, StoredValue& value,
                                         MayUse may_use) = 0;
  /// Starts loading what it will probably read of an object that it is soon to be fed.
  virtual void prefetch(StoredValue& value) = 0;

  /// One that runs in another process takes time over its start, each feed and `begin_finish`.
  /// Call this until it is ready. It throws what that step would have.
  enum class Readiness : std::uint8_t { kReady, kBusy, kShortOfMemory };
  virtual Readiness wait(MayUse /*may_use*/) { return Readiness::kReady; }
  /// Comes before `finish`.
  virtual void begin_finish() {}
};

}  // namespace farheap::agents
