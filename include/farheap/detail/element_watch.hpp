// Keeps the value that an element had when a stand-in was made, without reading it until then.
//
// Whoever is about to change or remove elements calls `before_writing`, which gives the old bytes
// to each watch on them. Thread-safe.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

#include "farheap/function_ref.hpp"
#include "farheap/prefetcher.hpp"

namespace farheap::detail {

struct ElementName {
  /// The number of its life. An address could pass to another container.
  std::uint64_t container;
  std::uint64_t position;
};

using TakeBytes = FunctionRef<void(std::string_view)>;
using ReadElement = FunctionRef<void(std::uint64_t position, TakeBytes)>;

class ElementWatch;

/// The result has one owner.
ElementWatch* start_watch(ElementName element);
void add_owner(ElementWatch& watch) noexcept;
void drop_owner(ElementWatch& watch) noexcept;

/// An owner. Unlike a `std::shared_ptr`, it never gives out its own address.
class WatchHandle {
 public:
  WatchHandle() = default;
  explicit WatchHandle(ElementWatch* owned) : watch_(owned) {}
  WatchHandle(const WatchHandle& other) : watch_(other.watch_) {
    if (watch_ != nullptr) add_owner(*watch_);
  }
  WatchHandle& operator=(WatchHandle other) noexcept {
    std::swap(watch_, other.watch_);
    return *this;
  }
  [[gnu::always_inline]] ~WatchHandle() {
    if (watch_ != nullptr) drop_owner(*watch_);
  }

  ElementWatch* get() const { return watch_; }

 private:
  ElementWatch* watch_ = nullptr;
};

/// The element's bytes when the watch began. It calls `read` if nobody has yet.
std::string_view first_bytes(ElementWatch& watch, ReadElement read);
/// False only if no write of the element has both begun and ended since the watch began.
bool has_first_bytes(const ElementWatch& watch);
/// Spares writers the reading, if no other owner needs it.
void stop_unless_shared(ElementWatch& watch);

/// If `read` fails, the write may go on, and those watches throw its error instead.
void before_writing(std::uint64_t container, ItemRange positions, ReadElement read);
/// The same for a caller that holds the element.
void before_removing(ElementName element, std::string_view bytes);

/// How often this thread has called those two.
extern thread_local constinit std::uint64_t element_writes;

/// A moment in one thread's writes.
struct WriteMark {
  const std::uint64_t* thread = &element_writes;
  std::uint64_t writes = element_writes;

  bool is_now() const { return thread == &element_writes && writes == element_writes; }
};

/// False only if the mark is this thread's, and the calling task or thread has surely not written
/// the element since.
bool may_have_written(WriteMark since, ElementName element);
[[noreturn]] void throw_changed_element();

}  // namespace farheap::detail
