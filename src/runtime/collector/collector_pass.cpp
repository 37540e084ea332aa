#include "runtime/collector/collector_pass.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "base/random_id.hpp"
#include "farheap/detail/claims.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBudgetBytesPerTableByte = 32;
constexpr std::size_t kObjectsPerTurn = 64;
// It works for a quarter of the time, its waits for the pool included.
constexpr int kRestPerWork = 3;
constexpr Duration kShortestWork = 1ms;
constexpr Duration kLongestRest = 10ms;
constexpr std::size_t kIdBytes = sizeof(std::uint64_t);

struct PassStopped {};

std::uint64_t leading_id(std::string_view bytes) {
  return Stored<std::uint64_t>::load(bytes.substr(0, kIdBytes));
}

}  // namespace

CollectorPass::CollectorPass(OpenHeap& heap, const CollectorRecord& record)
    : heap_(heap),
      record_(record),
      objects_(heap.catalog().objects().unowned_handle()),
      notes_(heap.space(kNotesContainer, "").unowned_handle()),
      pointer_id_(heap.catalog().pointer_id()),
      salt_(random_id()),
      table_(heap.engine().store().arena,
             objects_.local_budget_bytes() / kBudgetBytesPerTableByte) {}

// A program that names an object may have kept its ID outside the heap.
void CollectorPass::see(protocol::ContainerId container, std::string_view key,
                        std::string_view value) {
  if (container == unwrap(objects_).id() && key.size() == kIdBytes) reach(leading_id(key));
  see_pointers(key);
  see_pointers(value);
}

void CollectorPass::see_pointers(std::string_view bytes) {
  const ObjectId own_heap{0, pointer_id_};
  const std::string_view heap = own_heap.key();
  // A search is slow if it starts with a byte that most data is full of.
  const std::size_t skipped = std::min(heap.find_first_not_of({"\0\xFF", 2}), kIdBytes - 1);
  for (std::size_t at = 0; at + sizeof(ObjectId) <= bytes.size(); ++at) {
    at = bytes.find(heap.substr(skipped), at + skipped);
    if (at == std::string_view::npos) return;
    at -= skipped;
    if (at + sizeof(ObjectId) > bytes.size() || bytes.substr(at, kIdBytes) != heap) continue;
    reach(detail::without_ticket({pointer_id_, leading_id(bytes.substr(at + kIdBytes))}).number);
  }
}

void CollectorPass::reach(std::uint64_t object) {
  if (!is_in_this_part(object)) return;
  table_.reach(object, !has_read_notes_ || was_made_as_owned(object, record_.first_owned_id));
}

bool CollectorPass::is_in_this_part(std::uint64_t object) const {
  return object < heap_.catalog().first_own_id() &&
         (record_.parts == 1 || absl::HashOf(salt_, object / IdRuns::kRunIds) % record_.parts == 0);
}

std::optional<double> CollectorPass::run() {
  const absl::Cleanup close = [this] { table_.close(); };
  try {
    pause_point("collector.started");
    const bool has_freed_objects = read_notes();
    if (has_freed_objects || record_.first_owned_id < heap_.catalog().first_own_id()) {
      read_roots();
      read_objects();
      free_unreached();
    }
    const double fullness = table_.fullness();
    erase_obsolete_records();
    return fullness;
  } catch (const PassStopped&) {
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;  // Whatever it could not read may hold a pointer.
  }
}

// Returns whether a group has freed anything.
bool CollectorPass::read_notes() {
  bool has_freed_objects = false;
  for_each_saved(kNotesContainer, [&](const client::ScannedObject& note) {
    const std::uint64_t object = leading_id(note.key);
    has_kept_runs_ = has_kept_runs_ || note.key == CollectorRecord::kept_key(object);
    if (note.key != record_.freed_key(object) || !is_in_this_part(object)) return;
    has_freed_objects = table_.try_add_candidate(object) || has_freed_objects;
  });
  has_read_notes_ = true;
  return has_freed_objects;
}

void CollectorPass::read_roots() {
  std::vector<protocol::ContainerId> roots;
  insist([&] { roots = heap_.catalog().root_containers(); });
  for (const protocol::ContainerId root : roots) {
    for_each_saved(root, [&](const auto& entry) { see(root, entry.key, entry.value); });
    pause_point("collector.read_root");
  }
}

void CollectorPass::read_objects() {
  for_each_saved(unwrap(objects_).id(), [&](const client::ScannedObject& object) {
    if (object.key.size() == kIdBytes && holds_back_as_candidate(leading_id(object.key))) return;
    see_pointers(object.value);
  });
}

// The pointers in a candidate count only once it has been reached.
bool CollectorPass::holds_back_as_candidate(std::uint64_t object) {
  if (!is_in_this_part(object)) return false;
  if (table_.is_unreached_candidate(object)) return true;
  if (!was_made_as_owned(object, record_.first_owned_id)) return false;
  bool is_kept = false;
  if (has_kept_runs_)
    insist([&] { is_kept = bool(notes_.read(CollectorRecord::kept_key(object))); });
  return !is_kept && table_.try_add_candidate(object);
}

// Fetching an object shows it to `see`, and one that is resident has been shown already.
void CollectorPass::follow_reached() {
  while (true) {
    const std::vector<std::uint64_t> reached = table_.take_reached(kObjectsPerTurn);
    if (reached.empty()) return;
    std::vector<std::string_view> keys;
    for (const std::uint64_t& object : reached) {
      const std::string_view key(reinterpret_cast<const char*>(&object), kIdBytes);
      if (!objects_.is_local(key)) keys.push_back(key);
    }
    insist([&] {
      objects_.prefetch(keys, Access::kOnce);
      for (const std::string_view key : keys) objects_.read(key, Access::kOnce);
    });
    rest();
  }
}

// The write that removed an object's last pointer may not be saved yet.
void CollectorPass::free_unreached() {
  for (std::size_t shard = 0, freed = 0; shard < ReachTable::kShards; ++shard) {
    follow_reached();
    table_.take_unreached(shard, [&](std::uint64_t number) {
      const ObjectId object{pointer_id_, number};
      insist([&] {
        objects_.erase(count_key(object));
        objects_.erase_last(object.key());
      });
      if (++freed % kObjectsPerTurn == 0) rest();
    });
  }
}

// This owner erases the marks and notes that it makes itself.
void CollectorPass::erase_obsolete_records() {
  const ObjectSpace marks = heap_.space(kMarksContainer, "").unowned_handle();
  const auto is_gone = [&](std::uint64_t object) {
    return object < heap_.catalog().first_own_id() && !exists(object);
  };
  for_each_saved(kMarksContainer, [&](const client::ScannedObject& mark) {
    if (is_gone(leading_id(mark.key))) insist([&] { marks.erase_last(mark.key); });
  });
  for_each_saved(kNotesContainer, [&](const client::ScannedObject& note) {
    const std::uint64_t object = leading_id(note.key);
    const bool is_obsolete =
        note.key.size() == kIdBytes
            ? object < std::min(record_.first_owned_id, heap_.catalog().first_own_id())
            : note.key != record_.freed_key(object) || is_gone(object);
    if (is_obsolete) insist([&] { notes_.erase_last(note.key); });
  });
}

bool CollectorPass::exists(std::uint64_t object) {
  bool found = false;
  insist([&] { found = bool(objects_.read(ObjectId{pointer_id_, object}.key(), Access::kOnce)); });
  return found;
}

void CollectorPass::for_each_saved(protocol::ContainerId container, Visit visit) {
  SavedPages pages(heap_, container, SavedPages::Content::kKeysAndValues);
  for (std::optional<client::ScanPage> page;; rest()) {
    insist([&] { page = pages.next(); });
    if (!page) return;
    for (std::size_t i = 0; i < page->objects.size(); ++i) {
      if (i % kObjectsPerTurn == kObjectsPerTurn - 1) yield();
      visit(page->objects[i]);
    }
  }
}

void CollectorPass::insist(FunctionRef<void()> action) {
  for (;; sleep_for(kLongestRest)) {
    if (is_stopping_ || heap_.catalog().is_stopped()) throw PassStopped{};  // NOLINT(*-baseclass)
    try {
      action();
      ++steps_;
      return;
    } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch)
      // It tries again.
    }
  }
}

void CollectorPass::rest() {
  const Duration worked = Clock::now() - working_since_;
  if (is_awaited_ || worked < kShortestWork) return yield();
  sleep_for(std::min(kRestPerWork * worked, kLongestRest));
  working_since_ = Clock::now();
}

}  // namespace farheap::runtime
