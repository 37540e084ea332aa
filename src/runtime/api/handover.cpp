#include "runtime/api/handover.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <memory>

#include "base/pause_point.hpp"
#include "farheap/errors.hpp"
#include "protocol/client_control.hpp"
#include "runtime/api/hot_keys.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/memory/shut_gate.hpp"

namespace farheap::runtime {
namespace {

// How long a pause lasts with nothing being saved. It doubles with each try that fails.
constexpr Duration kFirstStall = std::chrono::milliseconds(50);
constexpr Duration kLongestStall = std::chrono::milliseconds(1600);
// It outlasts a change of leader, most times. If not, the handover starts again.
constexpr Duration kSilenceOfGoneAsker = std::chrono::seconds(3);
constexpr Duration kTimeToFreeTemporaries = std::chrono::seconds(5);

void save_as_flush_does(OpenHeap& heap) {
  heap.catalog().unfinished_clears().await_all();
  heap.catalog().await_pending_frees();
  heap.save_all();  // A loss is left for the program's own flush or close to report.
}

class Handover : public std::enable_shared_from_this<Handover> {
 public:
  explicit Handover(CoreHeap& heap) : heap_(heap), catalog_(heap.catalog()) {
    heap.gate().set_refusal(HeapGate::Keeper::kHandover, refusal());
  }

  void note_request() {
    asked_at_ = Clock::now();
    ++requests_;
    if (catalog_.is_finishing() || is_running_.exchange(true)) return;
    catalog_.spawn_chore([self = shared_from_this()] {
      const absl::Cleanup end = [&] { self->is_running_ = false; };
      self->run();
    });
  }

 private:
  void run() {
    heap_.save_all();  // Frees may wait for a guard until a takeover fences this owner.
    write_hot_keys(heap_);
    for (Duration stall = kFirstStall; is_asked_again(kSilenceOfGoneAsker);
         stall = std::min(2 * stall, kLongestStall)) {
      save_as_flush_does(heap_);
      pause_point("handover.flushed");
      if (try_seal(stall)) return let_go();
      pause_point("handover.called_off");
      waits_for(2 * stall, [this] { return catalog_.is_finishing(); });
    }
    forget_hot_keys(heap_);
  }

  bool try_seal(Duration stall) {
    ShutGate gate(heap_.gate(), HeapGate::Keeper::kHandover);
    pause_point("handover.paused");
    const auto gives_up = [this] {
      return !is_still_asked() || catalog_.is_finishing() || catalog_.is_stopped();
    };
    const auto on_stall = [] { pause_point("handover.called_off"); };
    do {
      if (!gate.drain(gives_up, on_stall) || !try_save(stall)) return false;
      pause_point("handover.saved");
      if (!is_asked_again(stall)) return false;
    } while (!gate.is_held());
    if (!gate.try_seal()) return false;
    pause_point("handover.sealed");
    return true;
  }

  // The next owner cannot tell what temporaries own. Nobody serves meanwhile, so time is short.
  void let_go() {
    const Pending<> freed;
    catalog_.spawn_chore([&heap = heap_, done = freed.callback()] {
      const absl::Cleanup report = [&] { done(nullptr); };
      heap.catalog().end_live_temporaries();
      // The gate does not hold up a handle's end, so one may have ended since the last save.
      if (heap.catalog().pending_frees().temporaries_added() != 0) save_as_flush_does(heap);
    });
    waits_for(kTimeToFreeTemporaries, [&] { return freed.ready() || !is_still_asked(); });
    heap_.let_go(refusal());
  }

  // The flush goes on if this gives up on it.
  bool try_save(Duration stall) {
    const Pending<bool> saved;
    catalog_.spawn_chore([&heap = heap_, done = saved.callback()] {
      bool is_saved = false;
      const absl::Cleanup report = [&] { done(nullptr, is_saved); };
      save_as_flush_does(heap);
      is_saved = true;
    });
    while (true) {
      const auto before = heap_.saving_progress();
      if (waits_for(stall, [&] { return saved.ready(); })) return saved.take();
      if (heap_.saving_progress() == before || !is_still_asked() ||
          heap_.barrier().guard_waits().is_held_up())
        return false;
    }
  }

  bool is_still_asked() const {
    return Clock::now() - asked_at_.load() < protocol::RequestHandover::kSilenceToLetGo;
  }

  bool is_asked_again(Duration within) {
    const std::uint64_t before = requests_;
    waits_for(within, [&] { return requests_ != before || catalog_.is_finishing(); });
    return requests_ != before;
  }

  bool waits_for(Duration longest, FunctionRef<bool()> ready) const {
    return wait_no_later_than(Clock::now() + longest,
                              [&] { return catalog_.is_stopped() || ready(); }) &&
           !catalog_.is_stopped();
  }

  std::exception_ptr refusal() const {
    return std::make_exception_ptr(HandedOver(
        fmt::format("heap \"{}\" was handed over to another process, with every write that had "
                    "returned; stop using this handle",
                    heap_.name())));
  }

  CoreHeap& heap_;
  Catalog& catalog_;
  std::atomic<std::uint64_t> requests_{0};
  std::atomic<Instant> asked_at_;
  std::atomic<bool> is_running_{false};
};

}  // namespace

void hand_over_when_asked(CoreHeap& heap) {
  heap.session().on_handover_request(
      [handover = std::make_shared<Handover>(heap)] { handover->note_request(); });
}

void flush_at_interval(CoreHeap& heap, Duration interval) {
  heap.session().repeat(interval, [&heap, is_running = std::make_shared<std::atomic<bool>>()] {
    if (heap.catalog().is_finishing() || is_running->exchange(true)) return;
    heap.catalog().spawn_chore([&heap, is_running] {
      const absl::Cleanup end = [&] { *is_running = false; };
      heap.save_all();  // Frees may wait for a guard, so those in progress go with a later one.
      pause_point("interval.flushed");
    });
  });
}

}  // namespace farheap::runtime
