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
#include <string>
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
  template <class Body>
  using ResultOf = std::remove_cvref_t<std::invoke_result_t<Body&>>;

 public:
  Loop() = default;
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  /// Ends its operations as their deadlines would, and resumes nothing. It waits for each `call`
  /// that has begun, except one whose body destroys it.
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

  /// As the map's own calls. Those on one key are made in order, also with the loop's visits. One
  /// that throws `DeadlinePassed` has changed nothing, and never will.
  template <class K, class V, class Value = V>
  Operation<bool> insert(const HashMap<K, V>& map, const Given<K>& key, Value&& value,
                         Deadline deadline = {}) {
    return store(map, key, std::forward<Value>(value), deadline,
                 [](auto& to, const K& at, const V& own) { return to.insert(at, own); });
  }
  template <class K, class V, class Value = V>
  Operation<void> put(const HashMap<K, V>& map, const Given<K>& key, Value&& value,
                      Deadline deadline = {}) {
    return store(map, key, std::forward<Value>(value), deadline,
                 [](auto& to, const K& at, const V& own) { to.put(at, own); });
  }
  template <class K, class V>
  Operation<bool> erase(const HashMap<K, V>& map, const Given<K>& key, Deadline deadline = {}) {
    return change(map, key, deadline, [](auto& from, const K& at) { return from.erase(at); });
  }

  /// For any other call: runs `body` as a task, and gives its result. It has only the heap's
  /// timeout. It runs to its end even if the operation is destroyed, so capture by value.
  template <std::invocable Body>
  auto call(Body body) {
    auto work = work_for(detail::Work::Kind::kCall, std::move(body));
    core_.start_call(work, Deadline().time());
    return Operation<ResultOf<Body>>(std::move(work));
  }

 private:
  template <class K, class V, class Visitor>
  friend class LoopPipeline;

  // The key is copied first, since it may be a part of the value.
  template <class K, class V, class Value>
  auto store(const HashMap<K, V>& map, Given<K> key, Value&& value, Deadline deadline, auto write) {
    V own = std::forward<Value>(value);
    return change(
        map, std::move(key), deadline,
        [write, own = std::move(own)](auto& to, const K& at) { return write(to, at, own); });
  }
  template <class K, class V>
  auto change(const HashMap<K, V>& map, Given<K> key, Deadline deadline, auto write) {
    static_assert(!detail::HoldsClaims<V>,
                  "a change to values that own objects cannot have a deadline; use Loop::call");
    std::string key_bytes = detail::copy_key_bytes<K>(key);
    auto body = [to = map.share(detail::HandleExpression(nullptr)), key = std::move(key),
                 write = std::move(write)]() mutable { return write(to, key); };
    auto work = work_for(detail::Work::Kind::kWrite, std::move(body));
    core_.start_write(work, deadline.time(), map.space(), std::move(key_bytes));
    return Operation<ResultOf<decltype(body)>>(std::move(work));
  }
  template <class Body>
  static auto work_for(detail::Work::Kind kind, Body body) {
    return std::make_shared<detail::CallWork<ResultOf<Body>, Body>>(kind, std::move(body));
  }

  detail::LoopCore core_;
};

/// A `Pipeline` that a loop polls. It shares visits with other threads' pipelines of either kind.
template <class K, class V, class Visitor>
class LoopPipeline {
 public:
  using Visit = typename Pipeline<K, V, Visitor>::Visit;
  struct Visited {
    /// In their order, each with its note, and either `kVisited` or `kAbsent`.
    std::vector<Visit> visits;
    FARHEAP_REFUSED("visit() throws its error. Catch that, or call try_visit()")
    static const std::exception_ptr error;
  };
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
  /// never run. Awaiting it throws if any failed or expired. If an update was made too,
  /// `Unavailable` and `HandedOver` become `OutcomeUnknown`.
  Operation<Visited> visit(std::span<const Visit> visits, Deadline deadline = {}) {
    return start<Visited>(visits, deadline);
  }
  /// The same, but awaiting it does not throw. Look at each outcome.
  Operation<Result> try_visit(std::span<const Visit> visits, Deadline deadline = {}) {
    return start<Result>(visits, deadline);
  }

 private:
  template <class Outcome>
  Operation<Outcome> start(std::span<const Visit> visits, Deadline deadline) {
    auto work = std::make_shared<detail::WorkFor<Outcome>>(detail::Work::Kind::kBatch);
    const auto done = [ended = work.get()](std::span<Visit> all, const std::exception_ptr& error) {
      constexpr bool kThrows = std::is_same_v<Outcome, Visited>;
      ended->keep_result_of([&] {
        Outcome outcome;
        outcome.visits.assign(all.begin(), all.end());
        if constexpr (!kThrows) outcome.error = error;
        return outcome;
      });
      ended->finish_batch(error, kThrows);
    };
    loop_.start_batch(work, deadline.time(), pipeline_.core_,
                      [&] { return &pipeline_.start_batch(visits, done); });
    return Operation<Outcome>(std::move(work));
  }

  detail::LoopCore loop_;
  Pipeline<K, V, Visitor> pipeline_;
};

}  // namespace farheap
