// The local state that all handles of one container share.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "farheap/detail/lifeline.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap::detail {

/// True for the library, as it empties a container whose heap is ending.
[[gnu::cold]] bool is_tidied_up_by_caller(const ObjectSpace& space);

/// It may outlive its heap, because handles keep it alive, so it is told when that closes.
class SharedState {
 public:
  explicit SharedState(const ObjectSpace& space);
  SharedState(const SharedState&) = delete;
  SharedState& operator=(const SharedState&) = delete;
  virtual ~SharedState();

  /// The space's state, which the first call constructs from `space` and `arguments`.
  template <class State, class... Arguments>
  static std::shared_ptr<State> of(const ObjectSpace& space, const Arguments&... arguments) {
    return std::static_pointer_cast<State>(
        attach(space, sizeof(State), [&]() -> std::shared_ptr<SharedState> {
          return std::make_shared<State>(space, arguments...);
        }));
  }

  virtual void before_flush() = 0;
  /// As `SpaceAttachment`'s.
  virtual std::uint64_t local_changes() const noexcept { return 0; }
  /// Makes `require_open` throw. It may run during any other call, and must take no lock.
  virtual void refuse_calls() noexcept { closed_.store(true, std::memory_order_relaxed); }
  /// The container has been removed, or its heap closed.
  virtual void close() { refuse_calls(); }
  bool is_closed() const { return closed_.load(std::memory_order_relaxed); }
  const ObjectSpace& space() const { return space_; }
  Lifeline lifeline() const { return Lifeline(life_); }
  /// Cuts the lifelines that have been made so far.
  void end_life() noexcept;

 protected:
  void require_open() const {
    if (is_closed()) [[unlikely]] {
      if (!is_tidied_up_by_caller(space_)) throw_closed();
    }
  }

 private:
  static std::shared_ptr<SharedState> attach(const ObjectSpace& space, std::size_t bytes,
                                             FunctionRef<std::shared_ptr<SharedState>()> make);
  [[noreturn]] void throw_closed() const;

  ObjectSpace space_;
  LifeCell& life_;
  std::atomic<bool> closed_{false};
};

}  // namespace farheap::detail
