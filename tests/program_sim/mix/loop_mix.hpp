// An event loop's operations, with deadlines and early ends, among a pipeline's and a map's calls.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "farheap/loop.hpp"
#include "program_sim/mix/pipeline_mix.hpp"

namespace farheap::sim {

class LoopMix : public PipelineMix {
 public:
  explicit LoopMix(const MixSetting& setting) : PipelineMix(setting) {
    add_step(6, [this] { insert(any_key(), new_tag()); });
    add_step(6, [this] { put(any_key(), new_tag()); });
    add_step(4, [this] { erase(any_key()); });
    add_step(2, [this] { get(any_key()); });
    add_step(2, [this] { flush(); });
  }

 protected:
  using LoopVisits = LoopPipeline<Key, std::string, RunNote>;

  Instant any_time() {
    if (one_in(3)) return Instant::max();
    return Clock::now() + std::chrono::microseconds(below(std::uint64_t{16} << below(14)));
  }
  /// It sleeps for as long as the descriptor would let it.
  void poll_until(Loop& loop, FunctionRef<bool()> is_done, Instant end) {
    while (!is_done() && Clock::now() < end) {
      const Instant alarm = alarm_of(loop);
      require(alarm != Instant::max(), "a loop with work would sleep for good");
      sleep_until(std::min(alarm, end));
      yield();
      loop.poll();
    }
  }

 private:
  void insert(Key key, Tag tag) {
    call_in_loop(fmt::format("insert {} {}", key, tag), inserts(key, tag), [&](Loop& loop) {
      return result_of(loop, loop.insert(map(), key, text_of(tag), any_time()));
    });
  }
  void put(Key key, Tag tag) {
    call_in_loop(fmt::format("put {} {}", key, tag), writes(key, tag), [&](Loop& loop) {
      return result_of(loop, loop.put(map(), key, text_of(tag), any_time())), kDone;
    });
  }
  void erase(Key key) {
    call_in_loop(fmt::format("erase {}", key), erases(key),
                 [&](Loop& loop) { return result_of(loop, loop.erase(map(), key, any_time())); });
  }
  void get(Key key) {
    call_in_loop(fmt::format("get {}", key), reads(key), [&](Loop& loop) {
      return tag_or_absent(result_of(loop, loop.call([&] { return map().get(key); })));
    });
  }
  void flush() {
    const Moment began = next_moment();
    const auto make = [&](Loop& loop) {
      return result_of(loop, loop.flush(heap(), any_time())), kDone;
    };
    ++model().run.saves_running;
    if (call_in_loop("flush", [](State&) { return kDone; }, make)) model().note_saved(began);
    --model().run.saves_running;
  }

  VisitOutcome run(std::span<const Visit> visits, std::exception_ptr& error) override {
    if (one_in(4)) return PipelineMix::run(visits, error);
    Loop loop;
    std::optional<LoopVisits> pipeline(std::in_place, loop, map());
    auto batch = pipeline->try_visit(visits, any_time());
    if (one_in(2)) let_pass(visits.back().key);
    if (one_in(4)) {
      poll_until(loop, [&] { return batch.is_done(); }, any_time());
      pipeline.reset();
      require(batch.is_done(), "a batch outlived its pipeline");
    }
    const LoopVisits::Result done = result_of(loop, std::move(batch));
    error = done.error;
    return done.visits.back().outcome;
  }

  bool call_in_loop(const std::string& what, Effect effect, FunctionRef<Answer(Loop&)> make) {
    return call(what + " in a loop", std::move(effect), [&] {
      try {
        Loop loop;
        return make(loop);
      } catch (const DeadlinePassed&) {
        return kNotMade;
      }
    });
  }
  static Instant alarm_of(const Loop& loop) {
    const Shield shield;
    return Machine::get().alarms.at(loop.descriptor());
  }
  template <class T>
  T result_of(Loop& loop, Operation<T> operation) {
    poll_until(loop, [&] { return operation.is_done(); }, Instant::max());
    return operation.take();
  }
};

}  // namespace farheap::sim
