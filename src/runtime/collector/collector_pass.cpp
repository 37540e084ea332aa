#include "runtime/collector/collector_pass.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/detail/local_claims.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// The table may take one of this many parts of the budget.
constexpr std::size_t kBudgetPartsBesideProgram = 32;
constexpr std::size_t kBudgetPartsAlone = 4;
constexpr std::size_t kObjectsPerTurn = 64;
// It works for a quarter of the time, its waits for the pool included.
constexpr int kRestPerWork = 3;
constexpr Duration kShortestWork = 1ms;
constexpr Duration kLongestRest = 10ms;
constexpr std::size_t kWordsPerNote = 256;
constexpr std::size_t kIdBytes = sizeof(std::uint64_t);

struct PassStopped {};

std::uint64_t leading_id(std::string_view bytes) {
  return Stored<std::uint64_t>::load(bytes.substr(0, kIdBytes));
}

// Its key starts with an ID. A note of `collect` lists more in its value.
void for_each_noted(const client::ScannedObject& note, FunctionRef<void(std::uint64_t)> visit) {
  using Neighbours = ReachTable::Neighbours;
  visit(leading_id(note.key));
  for (auto list = note.value; list.size() >= sizeof(Neighbours);
       list.remove_prefix(sizeof(Neighbours))) {
    Stored<Neighbours>::load(list.substr(0, sizeof(Neighbours))).for_each(visit);
  }
}

}  // namespace

CollectorPass::CollectorPass(OpenHeap& heap, Setting setting)
    : heap_(heap),
      setting_(setting),
      objects_(heap.catalog().objects().unowned_handle()),
      pointer_ids_(heap.catalog().pointer_ids()),
      table_(heap.budget(),
             objects_.local_budget_bytes() /
                 (setting == Setting::kAlone ? kBudgetPartsAlone : kBudgetPartsBesideProgram)) {}

// A program that names an object may have kept its ID outside the heap.
void CollectorPass::see(protocol::ContainerId container, std::string_view key,
                        std::string_view value) {
  if (container == unwrap(objects_).id() && key.size() == kIdBytes) reach(leading_id(key));
  see_pointers(key);
  see_pointers(value);
}

bool CollectorPass::may_free(std::uint64_t object) {
  return object < heap_.catalog().first_own_id() &&
         (!knows_all_candidates_ || table_.is_unreached_candidate(object));
}

bool CollectorPass::may_have_pointer(std::string_view bytes) const {
  return std::ranges::any_of(pointer_ids_.entries(), [&](const PointerIds::Entry& entry) {
    return bytes.find(ObjectId{0, entry.heap}.key()) != std::string_view::npos;
  });
}

void CollectorPass::see_pointers(std::string_view bytes) {
  for (const PointerIds::Entry& entry : pointer_ids_.entries()) {
    see_pointers_that_hold(entry.heap, bytes);
  }
}

void CollectorPass::see_pointers_that_hold(std::uint64_t heap_id, std::string_view bytes) {
  const ObjectId own_heap{0, heap_id};
  const std::string_view heap = own_heap.key();
  // A search is slow if it starts with a byte that most data is full of.
  const std::size_t skipped = std::min(heap.find_first_not_of({"\0\xFF", 2}), kIdBytes - 1);
  for (std::size_t at = 0; at + sizeof(ObjectId) <= bytes.size(); ++at) {
    at = bytes.find(heap.substr(skipped), at + skipped);
    if (at == std::string_view::npos) return;
    at -= skipped;
    if (at + sizeof(ObjectId) > bytes.size() || bytes.substr(at, kIdBytes) != heap) continue;
    reach(detail::object_of({heap_id, leading_id(bytes.substr(at + kIdBytes))}).number);
  }
}

void CollectorPass::reach(std::uint64_t object) {
  if (object < heap_.catalog().first_own_id()) table_.reach(object, !knows_all_candidates_);
}

// A note whose object has been reached goes too, since the program has that object back. One that
// found no room in the table waits for the next opening.
void CollectorPass::finish_noted_frees() {
  const absl::Cleanup close = [this] { table_.close(); };
  try {
    pause_point("collector.started");
    if (!add_noted_candidates()) return;
    read_roots();
    read_objects(
        [&](ObjectId id, std::string_view) { return table_.is_unreached_candidate(id.number); });
    free_unreached();
    erase_records(kNotesContainer, Content::kKeysAndValues, [&](const auto& note) {
      bool is_done = true;
      for_each_noted(note,
                     [&](std::uint64_t object) { is_done = is_done && table_.covers(object); });
      return is_done;
    });
  } catch (const PassStopped&) {  // NOLINT(bugprone-empty-catch)
    // The next opening starts again.
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // Whatever it could not read may hold a pointer.
  }
}

std::uint64_t CollectorPass::free_all_unreached(Keep keep) {
  const absl::Cleanup close = [this] { table_.close(); };
  read_roots();
  bool candidates_have_pointers = false;
  read_objects([&](ObjectId id, std::string_view bytes) {
    if (!table_.is_reached(id.number) && keep(id, bytes)) reach(id.number);
    if (!table_.try_add_candidate(id.number)) return false;
    candidates_have_pointers = candidates_have_pointers || may_have_pointer(bytes);
    return true;
  });
  follow_reached();
  if (table_.has_overflowed()) {
    throw BudgetExceeded(fmt::format(
        "the objects of heap \"{}\" are too many to collect within a quarter of the budget, so "
        "none was freed; use a runtime with a larger one",
        heap_.name()));
  }
  if (candidates_have_pointers) note_unreached();
  const std::uint64_t freed = free_unreached();
  heap_.flush();  // No object may outlast its count or its marks.
  pause_point("collector.freed");
  const auto is_freed = [&](const client::ScannedObject& record) {
    return !table_.is_reached(leading_id(record.key));
  };
  erase_records(unwrap(objects_).id(), Content::kKeys, is_freed);
  erase_records(kMarksContainer, Content::kKeys, is_freed);
  erase_records(kNotesContainer, Content::kKeysAndValues,
                [&](const auto& note) { return !note.value.empty() || is_freed(note); });
  return freed;
}

// If the frees are cut short, the next opening finishes them, and so leaves no pointer dangling. If
// the notes are, it frees only what no other object points to. The frees are what makes room, so
// the notes spend no credit. They take 16 bytes for up to 64 objects.
void CollectorPass::note_unreached() {
  Space& notes = heap_.space(kNotesContainer, "");
  for (std::size_t shard = 0; shard < ReachTable::kShards; ++shard) {
    const std::vector<ReachTable::Neighbours> words = table_.unreached(shard);
    for (std::span left(words); !left.empty();) {
      const std::span some = left.first(std::min(left.size(), kWordsPerNote));
      ObjectId any;
      some.front().for_each([&](std::uint64_t object) { any.number = object; });
      heap_.catalog().allow_format_3_records();
      put_first_unpaid(notes, any.key(),
                       {reinterpret_cast<const char*>(some.data()), some.size_bytes()});
      left = left.subspan(some.size());
    }
  }
  heap_.flush();
}

// This owner finishes the frees that it notes itself.
bool CollectorPass::add_noted_candidates() {
  bool found = false;
  for_each_saved(kNotesContainer, Content::kKeysAndValues, [&](const auto& note) {
    for_each_noted(note, [&](std::uint64_t object) {
      if (object >= heap_.catalog().first_own_id()) return;
      table_.try_add_candidate(object);
      found = true;
    });
  });
  knows_all_candidates_ = true;
  return found;
}

void CollectorPass::read_roots() {
  Catalog::RootIds roots;
  take_step([&] { roots = heap_.catalog().root_ids(); });
  for (const std::uint64_t object : roots.objects) reach(object);
  for (const protocol::ContainerId root : roots.containers) {
    for_each_saved(root, Content::kKeysAndValues,
                   [&](const auto& entry) { see(root, entry.key, entry.value); });
    pause_point("collector.read_root");
  }
}

void CollectorPass::read_objects(Keep is_candidate) {
  for_each_saved(unwrap(objects_).id(), Content::kKeysAndValues, [&](const auto& object) {
    // Longer keys hold the counts of shared owners.
    if (object.key.size() != kIdBytes) return;
    if (!is_candidate(pointer_ids_.name(leading_id(object.key)), object.value)) {
      see_pointers(object.value);
    }
  });
}

// If the program has changed one of these, `see` has been shown it as it was.
void CollectorPass::follow_reached() {
  while (true) {
    const std::vector<std::uint64_t> reached = table_.take_reached(kObjectsPerTurn);
    if (reached.empty()) return;
    std::vector<std::string_view> keys;
    keys.reserve(reached.size());
    for (const std::uint64_t& object : reached) {
      keys.emplace_back(reinterpret_cast<const char*>(&object), kIdBytes);
    }
    take_step([&] {
      objects_.prefetch(keys, Access::kOnce);
      for (const std::string_view key : keys) {
        if (const ReadPin pin = objects_.read(key, Access::kOnce)) see_pointers(pin.bytes());
      }
    });
    rest();
  }
}

// The write that removed an object's last pointer may not be saved yet.
std::uint64_t CollectorPass::free_unreached() {
  std::uint64_t freed = 0;
  for (std::size_t shard = 0; shard < ReachTable::kShards; ++shard) {
    follow_reached();
    table_.take_unreached(shard, [&](std::uint64_t object) {
      take_step([&] { objects_.erase_last(pointer_ids_.name(object).key()); });
      pause_point("collector.freed_one");
      if (++freed % kObjectsPerTurn == 0) rest();
    });
  }
  return freed;
}

void CollectorPass::erase_records(protocol::ContainerId container, Content content,
                                  FunctionRef<bool(const client::ScannedObject&)> is_obsolete) {
  const ObjectSpace records = heap_.space(container, "").unowned_handle();
  for_each_saved(container, content, [&](const client::ScannedObject& record) {
    if (is_obsolete(record)) take_step([&] { records.erase_last(record.key); });
  });
}

void CollectorPass::for_each_saved(protocol::ContainerId container, Content content, Visit visit) {
  SavedPages pages(heap_, container, content);
  for (std::optional<client::ScanPage> page;; rest()) {
    take_step([&] { page = pages.next(); });
    if (!page) return;
    for (std::size_t i = 0; i < page->objects.size(); ++i) {
      if (i % kObjectsPerTurn == kObjectsPerTurn - 1) yield();
      visit(page->objects[i]);
    }
  }
}

void CollectorPass::take_step(FunctionRef<void()> action) {
  if (setting_ == Setting::kAlone) return action();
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
  if (setting_ == Setting::kAlone) return;
  const Duration worked = Clock::now() - working_since_;
  if (is_awaited_ || worked < kShortestWork) return yield();
  sleep_for(std::min(kRestPerWork * worked, kLongestRest));
  working_since_ = Clock::now();
}

}  // namespace farheap::runtime
