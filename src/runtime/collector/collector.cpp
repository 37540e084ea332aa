#include "runtime/collector/collector.hpp"

#include <array>
#include <mutex>
#include <string>

#include "base/random_id.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/unpaid_records.hpp"

namespace farheap::runtime {
namespace {

constexpr std::string_view kCollectorKey = "collector";
/// It is there while the heap is open, and so also after a crash.
constexpr std::string_view kPassDueKey = "collector-due";
// In a row. Their erasures follow within one barrier.
constexpr std::uint32_t kMostUnpaidNotes = 512;
// Below this, the table would also hold twice as many IDs.
constexpr double kFullnessWithRoomToSpare = 0.25;

constinit std::atomic<bool> process_keeps_all{false};

// Heaps that share a flag only miss a pass. A child of a fork inherits both owners and flags.
std::atomic<bool>& may_have_local_owners(std::uint64_t pointer_id) {
  static constinit std::array<std::atomic<bool>, 4096> flags{};
  return flags[pointer_id % flags.size()];
}

}  // namespace

Collector::Collector(OpenHeap& heap, Space& settings)
    : heap_(heap),
      settings_(settings),
      notes_(heap.space(kNotesContainer, "")),
      is_off_(process_keeps_all.load()) {
  heap.barrier().release_after_others(notes_);
}

void Collector::start() {
  try {
    settings_.prefetch(std::array{kCollectorKey, kPassDueKey}, Access::kOnce);
    const ReadPin stored = settings_.read(kCollectorKey, Access::kOnce);
    if (!stored) return;
    record_ = Stored<CollectorRecord>::load(stored.bytes());
    has_record_ = true;
    has_leaks_ = static_cast<bool>(settings_.read(kPassDueKey, Access::kOnce));
  } catch (const DataLost&) {
    return turn_off();  // Every later owner does the same.
  }
  if (is_off_) return keep_all();
  if (!has_leaks_) return put_first_unpaid(settings_, kPassDueKey);
  if (may_have_local_owners(heap_.catalog().pointer_id())) return;
  pass_ = std::make_unique<CollectorPass>(heap_, record_);
  running_pass_ = pass_.get();
  has_leaks_ = false;
  heap_.catalog().spawn_chore([this] { run_pass(); });
}

// A table that filled up has left objects out, so another pass is due, over a smaller part.
void Collector::run_pass() {
  const std::optional<double> fullness = pass_->run();
  if (!fullness || *fullness >= 1) has_leaks_ = true;
  running_pass_ = nullptr;
  const std::lock_guard lock(mutex_);
  if (!fullness || !has_record_) return;
  if (*fullness >= 1) {
    record_.parts *= 2;
  } else if (*fullness < kFullnessWithRoomToSpare && record_.parts > 1) {
    record_.parts /= 2;
  } else {
    return;
  }
  save_record();
}

void Collector::await_pass() {
  if (!is_passing() || heap_.is_guarded_by_caller()) return;
  pass_->hurry();
  while (is_passing()) {
    const std::uint64_t steps = pass_->steps();
    heap_.wait_for_pool([&] { return !is_passing() || pass_->steps() != steps; });
  }
}

void Collector::stop_pass() {
  if (pass_) pass_->stop();
}

void Collector::before_closing() {
  if (has_record_ && !has_leaks_) settings_.unowned_handle().erase_last(kPassDueKey);
}

void Collector::save_record() {
  std::string scratch;
  put_first_unpaid(settings_, kCollectorKey, Stored<CollectorRecord>::bytes(record_, scratch));
}

void Collector::make_record_if_missing() {
  if (has_record_) return;
  record_ = {.serial = random_id()};
  heap_.catalog().allow_collector();
  put_first_unpaid(settings_, kPassDueKey);
  save_record();
  has_record_ = true;
}

bool Collector::try_admit_owned_ids() {
  if (is_off_) return false;
  note_local_owners();
  heap_.catalog().new_id();  // So that this owner has a block of them.
  const std::lock_guard lock(mutex_);
  if (is_off_) return false;
  make_record_if_missing();
  record_.first_owned_id = std::min(record_.first_owned_id, heap_.catalog().first_own_id());
  save_record();
  return admits_owned_ids_ = true;
}

void Collector::keep(std::uint64_t object) {
  const std::lock_guard lock(mutex_);
  if (!has_record_ || !was_made_as_owned(object, record_.first_owned_id)) return;
  const std::uint64_t run = object / IdRuns::kRunIds;
  std::uint64_t& remembered = kept_runs_[run % kept_runs_.size()];
  if (remembered == run) return;
  put_first_unpaid(notes_, CollectorRecord::kept_key(object));
  heap_.save_queued();
  remembered = run;
}

void Collector::keep_all() {
  const std::lock_guard lock(mutex_);
  is_off_ = true;
  admits_owned_ids_ = false;
  stop_pass();
  if (!has_record_) return;
  for (const std::string_view key : {kCollectorKey, kPassDueKey}) {
    WritePin pin = settings_.overwrite(key, std::nullopt, Access::kOnce);
    pin.erase();
    pin.save_first();
  }
  has_record_ = false;
}

void Collector::keep_all_in_process() { process_keeps_all = true; }

void Collector::note_local_owners() const {
  may_have_local_owners(heap_.catalog().pointer_id()) = true;
}

void Collector::prepare_for_notes() {
  const std::lock_guard lock(mutex_);
  if (!is_off_) make_record_if_missing();
}

std::optional<WritePin> Collector::pin_freed_note(std::uint64_t object) {
  if (!has_record_) return std::nullopt;
  return notes_.overwrite(record_.freed_key(object), std::nullopt, Access::kOnce);
}

bool Collector::try_write_freed_note(WritePin& note, std::uint64_t object) {
  const std::string key = record_.freed_key(object);
  Headroom headroom(notes_, key, 0);
  if (notes_.try_resize(note, headroom, {})) {
    if (unpaid_notes_ != 0) unpaid_notes_ = 0;
    return true;
  }
  if (unpaid_notes_ >= kMostUnpaidNotes) return false;
  ++unpaid_notes_;
  return notes_.try_resize(note, headroom, {}, /*unpaid=*/true);
}

}  // namespace farheap::runtime
