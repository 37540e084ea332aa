// Reads and changes many entries of a `HashMap`. One thread keeps many batches in
// progress, with no task for each.
//
// Give each thread a pipeline of the same type. They share the keys out, and each visit runs on the
// thread that has its object in cache. A thread that stops polling is passed by.
// docs/guides/pipelines.md has an example.
#pragma once

#include <algorithm>
#include <cstddef>
#include <exception>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "farheap/codec.hpp"
#include "farheap/detail/map_parts.hpp"
#include "farheap/detail/pipeline_core.hpp"
#include "farheap/detail/typed_visits.hpp"
#include "farheap/errors.hpp"
#include "farheap/hash_map.hpp"

namespace farheap {

/// A `Visitor` has a type `Note`, for what each visit takes with it and brings back, and either or
/// both of the first two calls:
///
///   void read(Key key, Value value, Note& note) const;
///   void update(Key key, V& value, Note& note) const;    // A span, for a string or a vector.
///   void prefetch(Note note, bool writes) const noexcept;
///
/// The first two run once for each visit, on any pipeline's thread, with the value guarded. They
/// must not call farheap, which throws `UsageError`. An update that throws changes nothing.
/// `prefetch` is a hint, for notes of up to 8 bytes. It may come late, or to another visitor.
///
/// One thread at a time may use a pipeline. It may pass to another while nothing is in progress.
template <class K, class V, class Visitor>
class Pipeline {
  using Typed = detail::TypedVisits<K, V, Visitor>;

 public:
  using Note = typename Visitor::Note;
  struct Visit {
    K key;
    Note note{};
    bool writes = false;
    VisitOutcome outcome = VisitOutcome::kFailed;
  };
  /// Gets the visits back in their order. `error` is null, or why one of them failed.
  using Done = std::function<void(std::span<Visit> visits, const std::exception_ptr& error)>;

  explicit Pipeline(const HashMap<K, V>& map, Visitor visitor = {})
      : visitor_{std::move(visitor)}, core_(map.space(), Typed::kCalls, &visitor_.object) {}
  Pipeline(const Pipeline&) = delete;
  Pipeline& operator=(const Pipeline&) = delete;
  /// Waits for the batches in progress, but does not call their `Done`. A write that fails
  /// meanwhile becomes an `UnseenFailure`.
  ~Pipeline() = default;

  /// Copies the visits, which then run in order for each key, after those of earlier batches.
  /// `done` runs on this thread, in a later `poll` or `wait`, and may make any call.
  void start(std::span<const Visit> visits, Done done) {
    if (!done) throw InvalidArgument("a pipeline's batch needs a function to call when it is done");
    start_batch(visits, std::move(done));
  }

  /// Moves this thread's batches along, and runs visits for other threads. It never waits. Call it
  /// in the loop that accepts new work, even while nothing is in progress. Returns whether there
  /// was anything to do.
  bool poll() {
    // Batches finish last, so that those which take their place leave with the very next turn.
    const bool worked = core_.take_turn();
    core_.settle();
    return finish_batches() || worked;
  }

  /// Polls until at most this many batches are in progress. In a task, it yields.
  void wait(std::size_t batches = 0) {
    while (in_progress() > batches && (poll() || core_.rest())) {
    }
    if (batches == 0) core_.step_out();
  }

  std::size_t in_progress() const { return core_.in_progress(); }

 private:
  template <class, class, class>
  friend class LoopPipeline;

  struct Batch : detail::VisitBatch {
    void fill(std::span<const Visit> given) {
      visits.assign(given.begin(), given.end());
      untyped.resize(visits.size());
      key_bytes.resize(detail::key_needs_scratch<K>() ? visits.size() : 1);
      for (std::size_t i = 0; i < visits.size(); ++i) {
        Visit& visit = visits[i];
        Typed::check_has_call(visit.writes);
        std::string& scratch = key_bytes[std::min(i, key_bytes.size() - 1)];
        detail::VisitRequest& request = untyped[i];
        request.key = detail::bytes_of_key<K>(visit.key, scratch);
        request.note = Typed::pack(visit.note);
        request.batch = this;
        request.writes = visit.writes;
      }
      requests = untyped;
    }

    std::vector<Visit> visits;
    std::vector<detail::VisitRequest> untyped;
    std::vector<std::string> key_bytes;
    Done done;
  };
  /// Other threads read it, so it shares no cache line with what this one writes.
  struct alignas(std::max<std::size_t>(64, alignof(Visitor))) LoneVisitor {
    Visitor object;
  };

  Batch& start_batch(std::span<const Visit> visits, Done done) {
    if (idle_.empty()) {
      if (idle_.capacity() <= all_.size()) idle_.reserve((2 * all_.size()) + 1);
      idle_.push_back(all_.emplace_back(std::make_unique<Batch>()).get());
    }
    Batch& batch = *idle_.back();
    batch.fill(visits);
    core_.start(batch);
    batch.done = std::move(done);
    idle_.pop_back();
    return batch;
  }
  bool finish_batches() {
    bool finished = false;
    for (detail::VisitBatch* batch = nullptr; (batch = core_.take_finished()) != nullptr;) {
      finish(static_cast<Batch&>(*batch));
      finished = true;
    }
    return finished;
  }
  void finish(Batch& batch) {
    for (std::size_t i = 0; i < batch.visits.size(); ++i) {
      batch.visits[i].outcome = batch.untyped[i].outcome;
      Typed::unpack(batch.untyped[i].note, batch.visits[i].note);
    }
    const auto recycle = [this](Batch* ended) { idle_.push_back(ended); };
    const std::unique_ptr<Batch, decltype(recycle)> in_use(&batch, recycle);
    std::exchange(batch.done, nullptr)(batch.visits, std::exchange(batch.error, nullptr));
  }

  const LoneVisitor visitor_;
  std::vector<std::unique_ptr<Batch>> all_;
  std::vector<Batch*> idle_;
  /// It ends first, since visits may be running until then.
  detail::PipelineCore core_;
};

}  // namespace farheap
