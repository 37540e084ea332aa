#include "farheap/ptr.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <iterator>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "farheap/detail/plain_reads.hpp"
#include "farheap/errors.hpp"
#include "runtime/api/heap_leases.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/api/reading.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap {
namespace {

// A child keeps its parent's entries, whose spaces throw `Forked`.
struct Registry {
  std::mutex mutex;
  /// Pointers lead to the last of each.
  absl::flat_hash_map<std::uint64_t, std::vector<runtime::Space*>> heaps;
  /// The published heaps that the program has closed, but that reads by pointer may be in.
  absl::flat_hash_map<const runtime::Space*, std::shared_ptr<runtime::OpenHeap>> kept;
};

Registry& registry() {
  static auto* const instance = new Registry;  // Heaps with static storage close after it would.
  return *instance;
}

const runtime::PointerIds& ids_of(const runtime::Space& objects) {
  return objects.heap().catalog().known_pointer_ids();
}

// Each thread remembers the heaps that it used last, until any heap opens or closes.
struct Remembered {
  std::uint64_t heap;
  std::uint64_t generation;
  std::uint64_t last_number;
  runtime::Space* objects;
};
constexpr std::size_t kRememberedHeaps = 16;
constinit std::atomic<std::uint64_t> generation{1};
constinit thread_local std::array<Remembered, kRememberedHeaps> remembered{};
// What each of those has replaced, so that two IDs of one heap can share a place.
constinit thread_local std::array<Remembered, kRememberedHeaps> displaced{};

bool is_current(const Remembered& entry, std::uint64_t heap) {
  return entry.heap == heap && entry.generation == generation.load(std::memory_order_relaxed);
}

runtime::Space* recall(ObjectId id) {
  const Remembered& last = remembered[id.heap % kRememberedHeaps];
  return is_current(last, id.heap) && id.number <= last.last_number ? last.objects : nullptr;
}

// Its `objects` are null if no such heap is open.
Remembered find_heap(std::uint64_t heap) {
  Remembered& last = remembered[heap % kRememberedHeaps];
  Remembered& before = displaced[heap % kRememberedHeaps];
  if (is_current(last, heap)) return last;
  std::shared_ptr<runtime::OpenHeap> newly_found;
  if (!is_current(before, heap)) {
    const NoFork no_fork;
    const std::lock_guard lock(registry().mutex);
    const auto found = registry().heaps.find(heap);
    if (found == registry().heaps.end()) return {};
    runtime::Space* const objects = found->second.back();
    before = {heap, generation, ids_of(*objects).last_number_of(heap), objects};
    newly_found = objects->heap().shared_from_this();
  }
  std::swap(last, before);
  if (newly_found) runtime::lease_to_thread(std::move(newly_found));
  return last;
}

[[noreturn]] void throw_no_heap(std::uint64_t heap) {
  if (heap == 0) throw UsageError("a null farheap::Ptr was dereferenced");
  const NoFork no_fork;
  const std::lock_guard lock(registry().mutex);
  for (const auto& [id, openings] : registry().heaps) {
    if (!openings.back()->heap().catalog().are_pointer_ids_lost()) continue;
    throw DataLost(fmt::format(
        "a farheap::Ptr leads into no open heap, unless into \"{}\", which has lost every copy of "
        "the record that says what its pointers hold",
        openings.back()->heap().name()));
  }
  throw UsageError(
      "a farheap::Ptr was used while its heap is not open in this process; a restored heap knows "
      "nothing of the objects that another restored copy has made");
}

[[gnu::noinline]] runtime::Space& look_up(ObjectId id) {
  const Remembered found = find_heap(id.heap);
  if (found.objects == nullptr) throw_no_heap(id.heap);
  if (id.number > found.last_number) {
    throw NotFound("this far object does not exist: it was made after its heap was exported");
  }
  return *found.objects;
}

// Apart, so that the usual case saves no registers.
[[gnu::noinline]] ReadPin look_up_and_read(ObjectId id, Access access) {
  return look_up(id).read_numbered(id.number, access);
}

// These two need the registry's lock.
void erase_entries(const runtime::Space& objects) {
  for (const auto& entry : ids_of(objects).entries()) {
    std::erase(registry().heaps[entry.heap], &objects);
    if (registry().heaps[entry.heap].empty()) registry().heaps.erase(entry.heap);
  }
  ++generation;
}

// This process's openings of the same published version, among which is `objects` if it is listed.
std::vector<runtime::Space*> readers_of(const runtime::Space& objects) {
  std::vector<runtime::Space*> readers;
  const auto found = registry().heaps.find(ids_of(objects).latest().heap);
  if (!objects.heap().is_published() || found == registry().heaps.end()) return readers;
  std::ranges::copy_if(found->second, std::back_inserter(readers), [&](runtime::Space* other) {
    return other->heap().is_published() && other->heap().id() == objects.heap().id() &&
           !runtime::core_of(other->heap()).is_inherited();
  });
  return readers;
}

}  // namespace

void runtime::register_objects(Space& objects) {
  const NoFork no_fork;
  const std::lock_guard lock(registry().mutex);
  auto entries = ids_of(objects).entries();
  // A published copy has no objects, so it claims none of the pointers that it has inherited.
  if (objects.heap().is_published()) entries = entries.last(1);
  // Heaps that share any ID share the first.
  for (const Space* other : registry().heaps[entries.front().heap]) {
    if (!other->is_open() || other->heap().id() == objects.heap().id()) continue;
    throw UsageError(fmt::format(
        "heap \"{}\" has the same pointers as \"{}\", since they come from one export, so a "
        "process can have only one of them open; close the other first",
        objects.heap().name(), other->heap().name()));
  }
  const std::vector<Space*> readers = readers_of(objects);
  for (const auto& entry : entries) {
    std::vector<Space*>& openings = registry().heaps[entry.heap];
    const bool stays = !readers.empty() && openings.back() == readers.back();
    openings.insert(openings.end() - (stays ? 1 : 0), &objects);
  }
  ++generation;
}

std::vector<std::shared_ptr<runtime::OpenHeap>> runtime::unregister_objects(Space& objects) {
  const NoFork no_fork;
  const std::lock_guard lock(registry().mutex);
  const std::vector<Space*> readers = readers_of(objects);
  auto& kept = registry().kept;
  const auto heir = std::find_if(readers.rbegin(), readers.rend(), [&](const Space* other) {
    return other != &objects && !kept.contains(other);
  });
  std::vector<std::shared_ptr<OpenHeap>> ending;
  if (heir != readers.rend() && readers.back() == &objects) {
    kept.emplace(&objects, objects.heap().shared_from_this());
  } else {
    erase_entries(objects);
    ending.push_back(objects.heap().shared_from_this());
  }
  const auto end_kept_but = [&](const Space* spared) {
    for (const Space* other : readers) {
      if (other == spared || !kept.contains(other)) continue;
      erase_entries(*other);
      ending.push_back(kept.extract(other).mapped());
    }
  };
  if (heir == readers.rend()) {
    end_kept_but(nullptr);
  } else if (kept.contains(readers.back()) &&
             !read_alike(readers.back()->heap(), (*heir)->heap())) {
    end_kept_but(readers.back());
    std::vector<Space*>& openings = registry().heaps[ids_of(objects).latest().heap];
    std::iter_swap(std::ranges::find(openings, *heir), openings.rbegin());
    ++generation;
  }
  return ending;
}

std::vector<std::uint64_t> runtime::registered_heaps() {
  const NoFork no_fork;
  const std::lock_guard lock(registry().mutex);
  std::vector<std::uint64_t> heaps;
  for (const auto& [heap, openings] : registry().heaps) heaps.push_back(heap);
  std::ranges::sort(heaps);
  return heaps;
}

bool runtime::is_same_heap(std::uint64_t one, std::uint64_t other) {
  if (one == other) return true;
  const Space* const objects = find_heap(one).objects;
  return objects != nullptr && objects == find_heap(other).objects;
}

bool detail::is_of_another_copy(ObjectId id) {
  const Remembered found = find_heap(id.heap);
  return found.objects != nullptr && id.number > found.last_number;
}

ObjectSpace detail::objects_of(ObjectId id) {
  runtime::Space* space = recall(id);
  return ObjectSpace({std::shared_ptr<void>(), space != nullptr ? space : &look_up(id)});
}

ObjectSpace detail::objects_of(std::uint64_t heap) { return objects_of(ObjectId{heap, 0}); }

[[gnu::noinline]] static ReadPin read_in_body(ObjectId id, Access access) {
  return detail::read_plainly(detail::objects_of(id), id.key(), access);
}

ReadPin detail::read_object(ObjectId id, Access access) {
  if (may_be_in_group() && runtime::Caller::current().group() != nullptr) [[unlikely]]
    return read_in_body(id, access);
  runtime::Space* space = recall(id);
  return space != nullptr ? space->read_numbered(id.number, access) : look_up_and_read(id, access);
}

bool detail::object_exists(ObjectId id) {
  if (is_of_another_copy(id)) return false;
  runtime::Space& objects = unwrap(objects_of(id));
  runtime::Catalog& catalog = objects.heap().catalog();
  if (const runtime::PendingFrees& frees = catalog.pending_frees();
      frees.has_temporaries() || frees.has_postponed() ||
      (frees.ended() != frees.added() &&
       (frees.may_free(id) || !objects.read_if_resident(id.key())))) {
    catalog.await_pending_frees();
  }
  return static_cast<bool>(read_object(id, Access::kNormal));
}

void detail::note_plain_free(ObjectId id) {
  runtime::OpenHeap& heap = unwrap(objects_of(id)).heap();
  heap.catalog().check_may_free();
  heap.note_plain_free(id.number, runtime::PlainFree::kAlone);
}

void detail::prefetch_objects(FunctionRef<bool(ObjectId&)> next, Access access) {
  constexpr std::size_t kBatch = 64;
  std::array<ObjectId, kBatch> ids;
  std::array<std::string_view, kBatch> keys;
  std::size_t count = 0;
  const auto send = [&] {
    if (count != 0) objects_of(ids[0].heap).prefetch({keys.data(), count}, access);
    count = 0;
  };
  for (ObjectId id; next(id);) {
    if (id.number == 0) continue;
    if (count == kBatch || !runtime::is_same_heap(id.heap, ids[0].heap)) send();
    ids[count] = id;
    keys[count] = ids[count].key();
    ++count;
  }
  send();
}

void detail::throw_no_object() {
  throw NotFound("this far object does not exist: it has been freed or erased");
}

void detail::throw_wrong_size(std::size_t stored_bytes, const std::type_info& type) {
  throw TypeMismatch(
      fmt::format("a far object of {} bytes cannot be a {}; use the type that it was made with",
                  stored_bytes, type.name()));
}

}  // namespace farheap
