// Asynchronous writes whose results nobody takes. Each is made, or else the program is told.
#include <absl/cleanup/cleanup.h>

#include <array>
#include <optional>
#include <thread>

#include "farheap/task.hpp"
#include "program_sim/mix/loop_mix.hpp"
#include "runtime/interface/unseen_failures.hpp"

namespace farheap::sim {
namespace {

class DroppedCallsMix final : public LoopMix {
 public:
  explicit DroppedCallsMix(const MixSetting& setting) : LoopMix(setting) {
    for (const auto step :
         {&DroppedCallsMix::drop_put, &DroppedCallsMix::drop_insert, &DroppedCallsMix::drop_erase,
          &DroppedCallsMix::drop_call, &DroppedCallsMix::drop_batch,
          &DroppedCallsMix::drop_pipeline, &DroppedCallsMix::drop_task}) {
      add_step(8, [this, step] {
        // A report does not say whose it is, so there is one at a time.
        if (std::exchange(is_dropping_, true)) return;
        way_ = static_cast<Way>(below(kWayNames.size()));
        (this->*step)(any_key(), new_tag());
        is_dropping_ = false;
      });
    }
  }

 private:
  enum Way : std::uint8_t { kDestroy, kOverwrite, kCancel, kEndPipeline, kEndLoop, kEndThread };
  static constexpr std::array kWayNames{"destroy it",       "overwrite it", "cancel it",
                                        "end its pipeline", "end its loop", "end its thread"};

  void drop_put(Key key, Tag tag) {
    drop_operation(fmt::format("put {} {}", key, tag), writes(key, tag),
                   [&] { return loop_->put(map(), key, text_of(tag), any_time()); });
  }
  void drop_insert(Key key, Tag tag) {
    drop_operation(fmt::format("insert {} {}", key, tag), inserts(key, tag),
                   [&] { return loop_->insert(map(), key, text_of(tag), any_time()); });
  }
  void drop_erase(Key key, Tag /*unused*/) {
    drop_operation(fmt::format("erase {}", key), erases(key),
                   [&] { return loop_->erase(map(), key, any_time()); });
  }
  void drop_call(Key key, Tag tag) {
    drop_operation(fmt::format("call put {} {}", key, tag), writes(key, tag),
                   [&] { return loop_->call([=, this] { put_or_throw(key, tag); }); });
  }
  void drop_batch(Key key, Tag fresh) {
    const Action store = store_or_throw(fresh);
    const std::array visits{Visit{key, &store, true}};
    const std::string what = fmt::format("visit {} to store {}", key, fresh);
    const auto pipeline = [&]() -> LoopVisits& { return pipeline_.emplace(*loop_, map()); };
    one_in(2) ? drop_operation(what, replaces(key, fresh),
                               [&] { return pipeline().visit(visits, any_time()); })
              : drop_operation(what, replaces(key, fresh),
                               [&] { return pipeline().try_visit(visits, any_time()); });
  }
  void drop_pipeline(Key key, Tag fresh) {
    if (way_ != kEndThread) way_ = kDestroy;
    const Action store = store_or_throw(fresh);
    check_drop(fmt::format("start a visit {} to store {}", key, fresh), replaces(key, fresh), [&] {
      Visits pipeline(map());
      on_its_thread([&] {
        pipeline.start(std::array{Visit{key, &store, true}},
                       [&](auto&&...) { require(false, "a destructor resumed a batch"); });
        linger();
      });
    });
  }
  void drop_task(Key key, Tag tag) {
    way_ = kDestroy;
    check_drop(fmt::format("put {} {} in a group of tasks", key, tag), writes(key, tag),
               [&] { TaskGroup().spawn([&] { put_or_throw(key, tag); }); });
  }

  void put_or_throw(Key key, Tag tag) {
    linger();
    if (one_in(3)) throw GivenUp{};  // NOLINT(*-exception-baseclass)
    map().put(key, text_of(tag));
  }
  Action store_or_throw(Tag fresh) {
    return [=, this](std::span<char> value) {
      const InLibrary as_model(false);
      replace(value, fresh);
      if (one_in(3)) throw GivenUp{};  // NOLINT(*-exception-baseclass)
    };
  }

  void on_its_thread(FunctionRef<void()> body) {
    if (way_ != kEndThread) return body();
    std::exception_ptr error;
    bool has_ended = false;
    std::thread thread([&] {
      try {
        body();
      } catch (...) {
        error = std::current_exception();
      }
      has_ended = true;
    });
    ProgramModel::await([&] { return has_ended; });
    thread.join();
    if (error) std::rethrow_exception(error);
  }

  template <class Start>
  void start_and_drop(Start start) {
    decltype(start()) operation;
    loop_.emplace();
    const absl::Cleanup end_loop = [this] { pipeline_.reset(), loop_.reset(); };
    on_its_thread([&] {
      operation = start();
      if (one_in(2)) operation.when_done([] {});
      if (one_in(2)) poll_until(*loop_, [&] { return operation.is_done(); }, any_time());
    });
    if (way_ == kDestroy) const auto ended = std::move(operation);
    if (way_ == kOverwrite) operation = {};
    if (way_ == kCancel) operation.cancel();  // NOLINT(bugprone-use-after-move): another way.
    if (way_ == kEndPipeline) pipeline_.reset();
    if (way_ < kEndLoop && !one_in(4))
      poll_until(*loop_, [&] { return loop_->in_progress() == 0; }, Instant::max());
  }
  template <class Start>
  void drop_operation(const std::string& what, Effect effect, Start start) {
    check_drop(what, std::move(effect), [&] { start_and_drop(start); });
  }

  void check_drop(const std::string& what, Effect effect, FunctionRef<void()> drop) {
    const Moment number = next_moment() + 1;  // That of the call.
    call(fmt::format("{}, and {}", what, kWayNames.at(way_)), std::move(effect), [&] {
      const InLibrary as_model(false);
      const std::uint64_t heard = model().run.reports_heard;
      model().dropped_call.begin();
      const bool has_started = attempt(what, drop);
      // A flush that nobody hears must not use up the report.
      if (one_in(4)) {
        attempt("a dropped flush",
                [&] { start_and_drop([&] { return loop_->flush(heap(), any_time()); }); });
      }
      if (has_started && way_ != kCancel && !model().run.is_exiting) {
        model().run.after_clean_exit = [&run = model().run, &history = history(), heard, number] {
          std::set<Answer> any;
          if (run.reports_heard == heard) history.end(number, std::nullopt, any);
        };
      }
      linger();
      hear_reports();
      // The exit may have taken the report, and then only its status tells.
      ProgramModel::await(
          [&] { return !model().run.is_exiting || model().run.reports_heard != heard; });
      model().run.after_clean_exit = nullptr;
      model().dropped_call.end();
      const bool is_told = model().run.reports_heard != heard;
      require(!is_told || (has_started && way_ != kCancel), "a failure was reported twice");
      if (!has_started) return kNotMade;
      if (way_ == kCancel || (is_told && way_ == kEndThread)) return kInDoubt;
      return is_told ? kNotMade : kUnchecked;
    });
  }
  void hear_reports() {
    Result flushed = Result::kFailed;
    while (flushed == Result::kFailed) flushed = model().save("flush", [&] { heap().flush(); });
    ProgramModel::await([&] {
      return model().run.saves_running == 0 &&
             (flushed != Result::kRefused || model().run.has_closed);
    });
    if (flushed != Result::kRefused) return;
    attempt("another heap's flush",
            [] { runtime::throw_unseen_failures(runtime::failures_seen()); });
  }

  bool is_dropping_ = false;
  Way way_ = kDestroy;
  std::optional<Loop> loop_;
  std::optional<LoopVisits> pipeline_;
};

const ListedMix<DroppedCallsMix> kDroppedCalls("dropped-calls");

}  // namespace
}  // namespace farheap::sim
