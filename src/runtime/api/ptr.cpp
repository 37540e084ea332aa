#include "farheap/ptr.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap {
namespace {

// A child keeps its parent's entries, whose spaces throw `Forked`.
struct Registry {
  std::mutex mutex;
  absl::flat_hash_map<std::uint64_t, std::vector<runtime::Space*>> heaps;  // The latest last.
};

Registry& registry() {
  static auto* const instance = new Registry;  // Heaps with static storage close after it would.
  return *instance;
}

// Each thread remembers the heaps that it used last, until any heap opens or closes.
struct Remembered {
  std::uint64_t heap;
  std::uint64_t generation;
  runtime::Space* objects;
};
constinit std::atomic<std::uint64_t> generation{1};
constinit thread_local std::array<Remembered, 16> remembered{};

runtime::Space* recall(std::uint64_t heap) {
  const Remembered& last = remembered[heap % remembered.size()];
  const bool valid =
      last.heap == heap && last.generation == generation.load(std::memory_order_relaxed);
  return valid ? last.objects : nullptr;
}

[[gnu::noinline]] runtime::Space& look_up(std::uint64_t heap) {
  if (heap == 0) throw UsageError("a null farheap::Ptr was dereferenced");
  const NoFork no_fork;
  const std::lock_guard lock(registry().mutex);
  const auto found = registry().heaps.find(heap);
  if (found == registry().heaps.end()) {
    throw UsageError("a farheap::Ptr was used while its heap is not open in this process");
  }
  remembered[heap % remembered.size()] = {heap, generation, found->second.back()};
  return *found->second.back();
}

// Apart, so that the usual case saves no registers.
[[gnu::noinline]] ReadPin look_up_and_read(ObjectId id, Access access) {
  return look_up(id.heap).read_numbered(id.number, access);
}

}  // namespace

void runtime::register_objects(std::uint64_t heap, Space& objects) {
  const NoFork no_fork;
  const std::lock_guard lock(registry().mutex);
  std::vector<Space*>& openings = registry().heaps[heap];
  for (const Space* other : openings) {
    if (!other->is_open() || other->heap().id() == objects.heap().id()) continue;
    throw UsageError(fmt::format(
        "heap \"{}\" has the same pointers as \"{}\", since they come from one export, so a "
        "process can have only one of them open; close the other first",
        objects.heap().name(), other->heap().name()));
  }
  openings.push_back(&objects);
  ++generation;
}

void runtime::unregister_objects(std::uint64_t heap, const Space& objects) {
  const NoFork no_fork;
  const std::lock_guard lock(registry().mutex);
  std::erase(registry().heaps[heap], &objects);
  if (registry().heaps[heap].empty()) registry().heaps.erase(heap);
  ++generation;
}

std::vector<std::uint64_t> runtime::registered_heaps() {
  const NoFork no_fork;
  const std::lock_guard lock(registry().mutex);
  std::vector<std::uint64_t> heaps;
  for (const auto& [heap, openings] : registry().heaps) heaps.push_back(heap);
  std::ranges::sort(heaps);
  return heaps;
}

ObjectSpace detail::objects_of(std::uint64_t heap) {
  runtime::Space* space = recall(heap);
  return ObjectSpace({std::shared_ptr<void>(), space != nullptr ? space : &look_up(heap)});
}

ReadPin detail::read_object(ObjectId id, Access access) {
  runtime::Space* space = recall(id.heap);
  return space != nullptr ? space->read_numbered(id.number, access) : look_up_and_read(id, access);
}

bool detail::object_exists(ObjectId id) {
  runtime::Space& objects = unwrap(objects_of(id.heap));
  runtime::Catalog& catalog = objects.heap().catalog();
  if (const runtime::PendingFrees& frees = catalog.pending_frees();
      frees.has_temporaries() || (frees.ended() != frees.added() &&
                                  (frees.may_free(id) || !objects.read_if_resident(id.key())))) {
    catalog.await_pending_frees();
  }
  return static_cast<bool>(objects.read_numbered(id.number, Access::kNormal));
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
    if (count == kBatch || id.heap != ids[0].heap) send();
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
