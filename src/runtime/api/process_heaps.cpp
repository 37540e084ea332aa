#include "runtime/api/process_heaps.hpp"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <sysexits.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <vector>

#include "base/check.hpp"
#include "base/fork.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"
#include "runtime/api/exit_gates.hpp"
#include "runtime/api/last_thread.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/interface/unseen_failures.hpp"
#include "runtime/memory/abandoned_pins.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

// Both are used under a `NoFork`.
constinit std::mutex open_heaps_mutex;
constinit OpenHeaps* open_heaps = nullptr;
constinit std::atomic<bool> lost_writes_unheard{false};
constinit std::atomic<bool> has_settled_early{false};
constinit std::atomic<bool> has_dropped_errors{false};

const Arena& arena_of(const CoreHeap& heap) { return heap.engine().store().arena; }

void keep_on_fork(const Entry& entry, const Block& around) {
  const auto page_bytes = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  const auto begin = reinterpret_cast<std::uintptr_t>(entry.start());
  const std::size_t bytes =
      std::min(entry.bytes_if_there(), static_cast<std::size_t>(around.end() - entry.start()));
  // Each range takes one of the process's mappings, and those can run out.
  if (madvise(reinterpret_cast<void*>(begin - (begin % page_bytes)), (begin % page_bytes) + bytes,
              MADV_KEEPONFORK) != 0) {
    madvise(around.begin, around.bytes, MADV_KEEPONFORK);
  }
}

// A child gets none of the runtime's memory, except for what guards point to. The forking thread
// may have been given any of them.
void keep_guarded_pages() {
  std::vector<Block> ranges;
  for (const auto& heap : *open_heaps) {
    for (const Block& range : arena_of(*heap).used_ranges()) ranges.push_back(range);
  }
  PinTable::before_fork([&](const Entry* entry) {
    const auto range =
        std::ranges::find_if(ranges, [&](const Block& each) { return each.contains(entry); });
    if (range != ranges.end()) keep_on_fork(*entry, *range);
  });
}

void stop_keeping_pages() {
  PinTable::after_fork_in_parent();
  for (const auto& heap : *open_heaps) {
    const Block whole = arena_of(*heap).whole();
    madvise(whole.begin, whole.bytes, MADV_WIPEONFORK);
  }
}

void disown_parents_heaps() {
  PinTable::after_fork_in_child();
  for (const auto& heap : *open_heaps) heap->disown_in_child();
  open_heaps->clear();
  lost_writes_unheard = false;
  has_settled_early = false;
  has_dropped_errors = false;
  Scheduler::disown_tasks_in_child();
}

void save_pending_frees(CoreHeap& heap) noexcept try {
  const ErrorsUnheard by_the_program;
  PendingFrees& frees = heap.catalog().pending_frees();
  heap.catalog().await_pending_frees();
  frees.report_failures(heap.name());
  if (frees.added() != 0) heap.flush();
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  // The program's writes are saved, and this only leaks.
}

void return_unused_credit(const OpenHeaps& heaps) {
  constexpr Duration kPatience = std::chrono::milliseconds(50);
  if (heaps.empty()) return;
  std::vector<Pending<>> answers;
  for (const auto& heap : heaps) {
    heap->engine().background().loop().post(
        [&heap = *heap, heard = answers.emplace_back().callback()] {
          heap.is_closed() ? heard(nullptr) : heap.session().return_unused_credit(heard);
        });
  }
  wait({.ready = [&] { return std::ranges::all_of(answers, &Pending<>::ready); },
        .deadline = Clock::now() + kPatience});
}

bool save_at_exit(CoreHeap& heap) {
  if (flush_or_report(heap) != FlushOutcome::kSaved) return false;
  save_pending_frees(heap);
  return true;
}

void settle_at_exit(int status, void* argument);

void settle() {
  const Uncancellable uncancellable;
  AbandonedPins::note_exit();
  for (const auto& heap : copy_of_open_heaps()) heap->revoke_abandoned(AbandonedPins::Kind::kAll);
  return_unused_credit(save_behind_gates(save_at_exit, settle_at_exit));
  if (AbandonedPins::has_lost_write()) {
    std::fputs("farheap: a write was undone at the exit, since others needed its object\n", stderr);
    lost_writes_unheard = true;
  }
  if (print_unseen_failures()) lost_writes_unheard = true;
}

void fail_if_writes_were_lost(int status) {
  const Uncancellable uncancellable;
  const bool succeeds = (status & 0xFF) == EXIT_SUCCESS;
  // glibc goes on with the remaining handlers, and takes the new status.
  if (succeeds && lost_writes_unheard) std::exit(EX_IOERR);  // NOLINT(concurrency-mt-unsafe)
}

void settle_at_exit(int status, void* /*argument*/) {
  settle();
  fail_if_writes_were_lost(status);
}

// A write after an early settling has ordered a flush of its own.
void settle_once_at_exit(int status, void* /*argument*/) {
  if (!has_settled_early) settle();
  fail_if_writes_were_lost(status);
}

// Before the program's static objects are made, so that the exit handler runs after they have gone.
[[gnu::constructor(101)]] void watch_forks_and_exit() {
  open_heaps = new OpenHeaps;
  NoFork::set_hooks({keep_guarded_pages, stop_keeping_pages, disown_parents_heaps});
  if (gettid() == getpid()) {
    // Only `exit` ends the first thread's objects, and it does so before the static ones.
    thread_local const absl::Cleanup at_exit = [] { AbandonedPins::note_exit(); };
  }
  FARHEAP_CHECK(on_exit(settle_once_at_exit, nullptr) == 0);
  exit_with_last_thread();
}

bool has_unfinished_write(CoreHeap& heap) {
  return AbandonedPins::has_own([&](const Entry& entry) {
    return heap.contains(entry) && entry.has(State::kWriter) && entry.has(State::kDirty);
  });
}

bool waits_for_unfinished_write(CoreHeap& heap) {
  return has_unfinished_write(heap) ||
         (heap.has_frees_behind_other_heaps() &&
          std::ranges::any_of(copy_of_open_heaps(),
                              [](const auto& other) { return has_unfinished_write(*other); }));
}

void report_loss(const CoreHeap& heap, const char* cause) {
  const Uncancellable uncancellable;
  std::fprintf(stderr,
               "farheap: writes to heap \"%s\" since its last flush may be lost, because %s. Call "
               "close() to handle this; without that, the process cannot exit with status 0.\n",
               heap.name().c_str(), cause);
  lost_writes_unheard = true;
}

// A guard that holds up a clear need not hold up the other writes.
void await_clears(CoreHeap& heap) try {
  heap.catalog().unfinished_clears().await_all();
} catch (const Unavailable&) {
  if (heap.catalog().unfinished_clears().is_held_up()) heap.flush();
  throw;
}

// A barrier runs the attachments in turn, so one that is stuck keeps it from all that follow. Here
// each of the others has a task of its own.
void save_past_stuck_attachments(CoreHeap& heap) try {
  const auto running = std::make_shared<std::atomic<std::size_t>>(0);
  heap.spaces().for_each_active([&](CoreSpace& active) {
    const std::shared_ptr<CoreSpace> space = heap.spaces().find(active.id());
    if (!space || space->id() < kFixedContainers || !space->attachment()) return;
    ++*running;
    heap.catalog().spawn_chore([&heap, space, running] {
      const absl::Cleanup ended = [&] { --*running; };
      const std::unique_lock lock(space->attachment_flush_mutex(), std::try_to_lock);
      if (lock) heap.flush_attachment(*space);
    });
  });
  wait_no_later_than(Clock::now() + heap.timeout(), [&] { return *running == 0; });
  heap.barrier().flush({Flush::Scope::kObjects});
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the caller reports the loss.
}

}  // namespace

void list_open_heap(std::shared_ptr<CoreHeap> heap) {
  const NoFork no_fork;
  const std::lock_guard lock(open_heaps_mutex);
  for (const auto& earlier : *open_heaps) {
    if (earlier->id() == heap->id()) earlier->note_deposed_by_own_process();
  }
  open_heaps->push_back(std::move(heap));
}

void unlist_open_heap(const CoreHeap& heap) {
  const NoFork no_fork;
  const std::lock_guard lock(open_heaps_mutex);
  std::erase_if(*open_heaps, [&](const auto& listed) { return listed.get() == &heap; });
}

OpenHeaps copy_of_open_heaps() {
  const NoFork no_fork;
  const std::lock_guard lock(open_heaps_mutex);
  return *open_heaps;
}

bool settle_before_exit() {
  settle();
  has_settled_early = true;
  return !lost_writes_unheard;
}

void note_dropped_errors() { has_dropped_errors = true; }

FlushOutcome flush_or_report(CoreHeap& heap) noexcept {
  const ErrorsUnheard by_the_program;
  constexpr const char* kWentToLostShard = "some went to a shard that has lost every copy";
  const bool heard = !has_dropped_errors && heap.has_told_of_loss();
  std::shared_ptr<void> revoked_calls;
  try {
    if (AbandonedPins::is_exiting()) revoked_calls = revoke_stuck_calls(heap);
    if (waits_for_unfinished_write(heap)) {
      heap.barrier().flush({Flush::Scope::kUnguarded});
      report_loss(heap, "the program exited while it was changing an object under a write guard");
      return FlushOutcome::kFailed;
    }
    await_clears(heap);
    heap.flush();
    return FlushOutcome::kSaved;
  } catch (const HandedOver&) {
    if (heap.has_untold_losses()) report_loss(heap, kWentToLostShard);
  } catch (const Fenced&) {
    if (!heard && heap.was_fenced_with_unsaved_writes()) {
      report_loss(heap,
                  "it was taken over or removed, or a heap that it may share pointers with was");
    }
  } catch (const Unavailable&) {
    const bool is_pool_at_fault = !heap.try_save_objects_alone();
    if (!is_pool_at_fault) save_past_stuck_attachments(heap);
    if (!heard) {
      report_loss(heap, is_pool_at_fault
                            ? "the pool did not save them in time"
                            : "another thread or its task stayed in the midst of a write");
    }
    if (!is_pool_at_fault) return FlushOutcome::kHeldUp;
  } catch (const DataLost&) {
    if (!heard) report_loss(heap, kWentToLostShard);
  } catch (const std::exception& error) {
    if (!heard && !heap.is_closed()) report_loss(heap, error.what());
  }
  return FlushOutcome::kFailed;
}

}  // namespace farheap::runtime
