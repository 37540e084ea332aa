// One container's objects, as keys and bytes. Every far container is built on this, and yours can
// be too.
//
// A handle is cheap to copy and thread-safe. Calls throw `UsageError` if it is empty or its heap
// has closed, `Fenced` once it has heard of a takeover, and `Forked` in a child process. Any call
// that reaches the pool may throw `Unavailable` or `DataLost`, and any call that adds bytes may
// throw `PoolFull` or `BudgetExceeded`. In a task, a call that waits yields.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/errors.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/pin.hpp"

namespace farheap {

namespace runtime {
class Scan;
}

inline constexpr std::size_t kMaxKeyBytes = 1024;
inline constexpr std::size_t kMaxObjectBytes = std::size_t{64} << 20;
/// Objects up to this size move fastest, so containers cut their data into chunks no larger.
inline constexpr std::size_t kMaxChunkBytes = std::size_t{32} << 10;

enum class Access : std::uint8_t {
  kNormal,
  /// Non-temporal: the object is not wanted again soon, and leaves before any other does.
  kOnce,
};

/// Visits each object that exists throughout the scan exactly once, in no order, without disturbing
/// what is resident. Objects added or erased meanwhile may or may not appear. Not thread-safe.
class ObjectScan {
 public:
  explicit ObjectScan(std::unique_ptr<runtime::Scan> scan);
  ObjectScan(ObjectScan&& other) noexcept;
  ObjectScan& operator=(ObjectScan&& other) noexcept;
  ObjectScan(const ObjectScan&) = delete;
  ObjectScan& operator=(const ObjectScan&) = delete;
  ~ObjectScan();

  /// Moves to the next object, and invalidates the views of the last. No pin is held in between.
  bool next();
  std::string_view key() const;
  std::string_view value() const;
  /// A scan of keys only may give one that has been erased since its page was read. This tells.
  bool still_exists() const;
  /// Whether the object has this value now. If it has another, `next` gives it again.
  bool confirm(std::string_view value);

 private:
  runtime::Scan& scan() const;

  std::unique_ptr<runtime::Scan> scan_;
};

class SpaceAttachment;

class ObjectSpace {
 public:
  ObjectSpace() = default;
  explicit ObjectSpace(std::shared_ptr<runtime::Space> space) : space_(std::move(space)) {}

  ReadPin read(std::string_view key, Access access = Access::kNormal) const;
  WritePin write(std::string_view key, Access access = Access::kNormal) const;
  /// The same, but it gives nothing where that would wait for the pool or for room.
  std::optional<WritePin> write_if_local(std::string_view key) const;

  /// These set the value only if the object is absent, or only if it exists, and return whether
  /// they did. Like `put`, they hold no pin while they wait for the pool.
  bool insert(std::string_view key, std::string_view value) const;
  bool replace(std::string_view key, std::string_view value) const;

  /// These four do not fetch the old value. See `WritePin` for the order that the last two keep.
  void put(std::string_view key, std::string_view value, Access access = Access::kNormal) const;
  void erase(std::string_view key) const;
  void put_first(std::string_view key, std::string_view value,
                 Access access = Access::kNormal) const;
  void erase_last(std::string_view key) const;

  /// Starts fetching those that are remote, in shared packets, and returns without waiting.
  /// Returns a hint: a bit for each of the first 64 keys, set if it is not yet local.
  std::uint64_t prefetch(std::span<const std::string_view> keys,
                         Access access = Access::kNormal) const;

  /// An object that is not local is saved.
  bool is_local(std::string_view key) const;
  /// Saves the object on two servers and drops it. Waits for other holders of its pins.
  void evict(std::string_view key) const;

  /// These first save the container's writes, unless what is resident gives the answer.
  std::uint64_t count() const;
  bool empty() const;
  ObjectScan scan(bool keys_only = false) const;
  void clear() const;

  /// Never the same twice in the life of the heap, and never zero.
  std::uint64_t new_id() const;
  /// Another container of the same heap, which is not flushed, and is freed with its last handle.
  ObjectSpace make_temporary() const;
  std::size_t local_budget_bytes() const;
  /// Sets part of the budget aside for the caller's own memory, until the result is destroyed.
  std::shared_ptr<void> reserve_local(std::size_t bytes) const;

  /// The container's shared state, which `make` creates on the first call.
  std::shared_ptr<SpaceAttachment> attachment(
      FunctionRef<std::shared_ptr<SpaceAttachment>()> make) const;

 protected:
  bool is_empty_handle() const { return !space_; }

 private:
  friend runtime::Space& unwrap(const ObjectSpace& handle);

  std::shared_ptr<runtime::Space> space_;
};

/// Local state that all handles of one container share. It lasts until the container is removed or
/// its heap closes, so it must keep no handle to the container but `space()`.
class SpaceAttachment {
 public:
  SpaceAttachment() = default;
  explicit SpaceAttachment(const ObjectSpace& space);
  SpaceAttachment(const SpaceAttachment&) = delete;
  SpaceAttachment& operator=(const SpaceAttachment&) = delete;
  virtual ~SpaceAttachment() = default;

  /// Runs in a background task at the start of each barrier. Its writes are part of that barrier.
  virtual void before_flush() {}
  /// Runs before the container's root is removed. If it throws, the root stays.
  virtual void before_removal() {}
  /// A temporary has lost its last handle, and the background is about to empty it.
  virtual void after_last_handle() noexcept {}
  /// The heap has been taken over, or this is the child of a `fork()`: stop answering from local
  /// state. It may run during any other call, and must take no lock.
  virtual void refuse_calls() noexcept {}
  /// Rises with each change that only this state has, so that an exit knows of its loss.
  virtual std::uint64_t local_changes() const noexcept { return 0; }

 protected:
  /// The container given to the constructor. This handle does not keep it alive.
  const ObjectSpace& space() const { return space_; }

 private:
  ObjectSpace space_;
};

}  // namespace farheap
