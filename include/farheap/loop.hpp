// farheap in an event loop: calls that a coroutine awaits, and a descriptor to sleep on.
//
// Nothing here waits for the pool. Give each thread a `Loop` of its own. With its pipelines, it may
// pass to another thread while nothing is in progress. docs/guides/services.md has an example.
#pragma once

#include <concepts>
#include <cstddef>
#include <exception>
#include <memory>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/loop_core.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "farheap/operation.hpp"
#include "farheap/pipeline.hpp"

namespace farheap {

class Loop {
  template <class T>
  using Given = std::type_identity_t<T>;

 public:
  Loop() = default;
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  /// Ends its operations as their deadlines would, and resumes nothing. It waits for each `call`
  /// that has begun.
  ~Loop() { core_.close(); }

  /// For `epoll`. It is readable whenever `poll` should be called. Do not read or close it.
  int descriptor() const { return core_.descriptor(); }
  /// Moves the operations along, and resumes what waited for those that are done. True means that
  /// the descriptor stays readable, so an edge-triggered loop must call again without waiting.
  bool poll() { return core_.poll(); }
  std::size_t in_progress() const { return core_.in_progress(); }

  /// As `Heap::flush`, for the operations that are done. After `DeadlinePassed` nothing is lost,
  /// but nothing more is known to be saved. No other thread may close the heap until it ends.
  Operation<void> flush(Heap& heap, Deadline deadline = {});

  /// As the map's own calls. One that throws `DeadlinePassed` has changed nothing, and never will.
  template <class K, class V>
  Operation<bool> insert(HashMap<K, V> map, Given<K> key, Given<V> value, Deadline deadline = {}) {
    return change<V>([map = std::move(map), key = std::move(key),
                      value = std::move(value)]() mutable { return map.insert(key, value); },
                     deadline);
  }
  template <class K, class V>
  Operation<void> put(HashMap<K, V> map, Given<K> key, Given<V> value, Deadline deadline = {}) {
    return change<V>([map = std::move(map), key = std::move(key),
                      value = std::move(value)]() mutable { map.put(key, value); },
                     deadline);
  }
  template <class K, class V>
  Operation<bool> erase(HashMap<K, V> map, Given<K> key, Deadline deadline = {}) {
    return change<V>(
        [map = std::move(map), key = std::move(key)]() mutable { return map.erase(key); },
        deadline);
  }

  /// For any other call: runs `body` as a task, and gives its result. It has only the heap's
  /// timeout. Once begun it runs to its end, even if the operation is destroyed, so capture by
  /// value.
  template <std::invocable Body>
  auto call(Body body) {
    return start(std::move(body), {}, false);
  }

 private:
  template <class K, class V, class Visitor>
  friend class LoopPipeline;

  template <class V, class Body>
  auto change(Body body, Deadline deadline) {
    static_assert(!detail::HoldsClaims<V>,
                  "a change to values that own objects cannot have a deadline; use Loop::call");
    return start(std::move(body), deadline, true);
  }
  template <class Body, class T = std::remove_cvref_t<std::invoke_result_t<Body&>>>
  Operation<T> start(Body body, Deadline deadline, bool may_be_cut_short) {
    auto work = std::make_shared<detail::CallWork<T, Body>>(std::move(body));
    core_.start_call(work, deadline.time(), may_be_cut_short);
    return Operation<T>(std::move(work));
  }

  detail::LoopCore core_;
};

/// A `Pipeline` that a loop polls. It shares visits with other threads' pipelines of either kind.
template <class K, class V, class Visitor>
class LoopPipeline {
 public:
  using Visit = typename Pipeline<K, V, Visitor>::Visit;
  struct Result {
    /// In their order, each with its note and outcome.
    std::vector<Visit> visits;
    /// Null, or why one of them failed or expired.
    std::exception_ptr error;
  };

  LoopPipeline(Loop& loop, const HashMap<K, V>& map, Visitor visitor = {})
      : loop_(loop.core_), pipeline_(map, std::move(visitor)) {
    loop_.add({&pipeline_.core_, [this] { return pipeline_.poll(); },
               [this] { return pipeline_.finish_batches(); }});
  }
  LoopPipeline(const LoopPipeline&) = delete;
  LoopPipeline& operator=(const LoopPipeline&) = delete;
  /// Ends its batches as their deadlines would. The loop's next `poll` resumes what awaits them.
  ~LoopPipeline() { loop_.remove(pipeline_.core_); }

  /// Copies the visits, and starts them as a batch. At the deadline, those that have not begun
  /// become `kExpired` and never run. Awaiting it does not throw, since some may have run.
  Operation<Result> visit(std::span<const Visit> visits, Deadline deadline = {}) {
    auto work = std::make_shared<detail::WorkFor<Result>>();
    const auto done = [ended = work.get()](std::span<Visit> all, const std::exception_ptr& error) {
      ended->keep_result_of([&] { return Result{{all.begin(), all.end()}, error}; });
      ended->finish();
    };
    loop_.start_batch(work, deadline.time(), pipeline_.core_,
                      [&] { return &pipeline_.start_batch(visits, done); });
    return Operation<Result>(std::move(work));
  }

 private:
  detail::LoopCore loop_;
  Pipeline<K, V, Visitor> pipeline_;
};

}  // namespace farheap
