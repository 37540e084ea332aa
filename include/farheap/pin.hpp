// Untyped guards. A pin keeps one object resident and in place.
//
// Like a lock, a pin is released before its heap closes. Any thread may use or release it, but its
// holder is the thread or task that took it. Any number of read pins may share an object, and they
// keep other holders' write pins out. A write pin excludes all pins but its holder's read pins.
// What a read pin shows never changes: its holder's writes go to another copy.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

namespace farheap {

namespace runtime {
class Entry;
class PinTable;
class CoreSpace;
class Space;
}  // namespace runtime

/// Every object's bytes start on this boundary.
inline constexpr std::size_t kObjectAlignment = 16;

namespace detail {

class DuringCallback;

struct ReadPinState {
  /// Null in an empty pin.
  const char* data_ = nullptr;
  /// The pin is either this hazard slot of the holder's thread, or a place in the holder's table.
  std::atomic<runtime::Entry*>* hazard_ = nullptr;
  runtime::PinTable* table_ = nullptr;
  std::uint32_t size_ = 0;
  std::uint32_t slot_ = 0;
};

struct WritePinState {
  /// How much of the old value has been asked for.
  enum class Kept : std::uint8_t { kNothing, kSize, kAll };

  /// Null in an empty pin.
  runtime::PinTable* table_ = nullptr;
  runtime::CoreSpace* space_ = nullptr;
  std::span<char> bytes_;
  std::uint32_t slot_ = 0;
  bool changed_ = false;
  bool exists_ = false;
  bool is_guard_ = false;
  Kept kept_ = Kept::kNothing;
};

}  // namespace detail

class ReadPin : detail::ReadPinState {
 public:
  ReadPin() = default;
  ReadPin(ReadPin&& other) noexcept { *this = std::move(other); }
  ReadPin& operator=(ReadPin&& other) noexcept {
    reset();
    ReadPinState::operator=(std::exchange(static_cast<ReadPinState&>(other), {}));
    return *this;
  }
  ~ReadPin() { reset(); }

  /// False when the object does not exist.
  explicit operator bool() const { return data_ != nullptr; }
  std::string_view bytes() const { return {data_, size_}; }
  /// Whether it was given a copy, as under its holder's write pin or in a group's body.
  bool is_on_copy() const;

  void reset() noexcept {
    if (data_ == nullptr) return;
    hazard_ != nullptr ? hazard_->store(nullptr, std::memory_order_release) : release();
    data_ = nullptr;
    size_ = 0;
  }

 private:
  friend class runtime::CoreSpace;
  void release() const noexcept;
};

/// Holds a key exclusively, whether or not its object exists. The write ends with the pin.
/// A change of size invalidates `bytes()`. If it throws, the object keeps its old value. It may
/// wait for the pool, and others who want the key then wait too. Changing an empty pin throws
/// `UsageError`, and so does an erasure while the holder has a read pin on the object.
class WritePin : detail::WritePinState {
 public:
  WritePin() = default;
  WritePin(WritePin&& other) noexcept { *this = std::move(other); }
  WritePin& operator=(WritePin&& other) noexcept {
    reset();
    WritePinState::operator=(std::exchange(static_cast<WritePinState&>(other), {}));
    return *this;
  }
  ~WritePin() { reset(); }

  bool is_held() const { return table_ != nullptr; }
  bool exists() const { return table_ != nullptr && exists_; }
  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }
  /// Marks the object as changed.
  std::span<char> bytes() {
    if (exists_ && !changed_) begin_change();
    return bytes_;
  }
  /// Call it before a change that the program may cut short with `exit`, so that it can be undone.
  /// Throws `BudgetExceeded` if the value is unsaved and there is no room to keep it.
  void keep_old_value() {
    if (kept_ != Kept::kAll) copy_old_value();
  }
  /// That, and then `bytes()`.
  std::span<char> undoable_bytes() {
    if (kept_ != Kept::kAll || (exists_ && !changed_)) begin_undoable_change();
    return bytes_;
  }
  /// As `keep_old_value`, without a copy, for a change that only adds to the value's end.
  void keep_old_size();
  /// Lets an `exit` on any thread save the object's earlier write while this is held. Each of the
  /// three calls above does so too.
  void become_guard() noexcept;

  /// Each creates the object if it does not exist. `resize` keeps the prefix and zeroes the rest.
  void assign(std::string_view value);
  void resize(std::size_t size_bytes);
  void erase();

  /// Queues the object's present bytes now. No ordinary write that ends later reaches the pool
  /// before they are saved, so it may refer to them and survive a crash. These calls are not
  /// ordered among themselves.
  void save_first();
  /// Erases at once for this process. The pool hears of it only when every write that ended
  /// earlier, or that the caller has open, is saved.
  void erase_last();

  void reset() noexcept {
    if (table_ != nullptr) release();
  }

 private:
  friend class runtime::CoreSpace;
  friend class detail::DuringCallback;
  friend runtime::Space& unwrap(const WritePin& held);
  void copy_old_value();
  void begin_change();
  void begin_undoable_change();
  void mark_changed() noexcept;
  void release() noexcept;
  runtime::CoreSpace& open_space() const;
};

namespace detail {

/// Lasts while the program's callback changes a copy of a pinned value. The object is as it was
/// meanwhile, so whoever cannot wait for the callback may save it.
class DuringCallback {
 public:
  explicit DuringCallback(WritePin& pin) noexcept;
  DuringCallback(const DuringCallback&) = delete;
  DuringCallback& operator=(const DuringCallback&) = delete;
  ~DuringCallback();

 private:
  WritePin& pin_;
};

}  // namespace detail

}  // namespace farheap
