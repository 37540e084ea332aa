#include "farheap/heap.hpp"

#include <mutex>
#include <utility>
#include <vector>

#include "farheap/errors.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap {
namespace {

using runtime::OpenHeap;

void end(std::shared_ptr<OpenHeap>& heap, OpenHeap::Ending ending) {
  runtime::unregister_objects(heap->id(), heap->catalog().objects());
  std::exchange(heap, nullptr)->close(ending);
}

bool holds_guard_on(OpenHeap& heap) {
  const runtime::Store& store = heap.engine().store();
  return runtime::Scheduler::pins().holds_any_of([&](const runtime::Entry& entry) {
    return store.arena.whole().contains(&entry) && store.group_of(entry) == &heap;
  });
}

void check_no_guards(OpenHeap& heap) {
  if (holds_guard_on(heap)) {
    throw UsageError("a heap cannot close while the caller holds a guard on one of its objects");
  }
}

// A read guard that outlives its heap still points into it, so the heap stays open until the exit.
void abandon(std::shared_ptr<OpenHeap> heap) {
  static Mutex mutex;
  static auto* const abandoned = new std::vector<std::shared_ptr<OpenHeap>>;
  const std::lock_guard lock(mutex);
  abandoned->push_back(std::move(heap));
}

}  // namespace

Runtime::Runtime(RuntimeOptions options) : engine_(std::make_shared<runtime::Engine>(options)) {}

Runtime::Runtime(std::shared_ptr<runtime::Engine> engine) : engine_(std::move(engine)) {}

Runtime Runtime::process_default() {
  static Mutex mutex;
  static auto* const shared = new std::weak_ptr<runtime::Engine>;
  const std::lock_guard lock(mutex);
  std::shared_ptr<runtime::Engine> engine = shared->lock();
  if (!engine) *shared = engine = std::make_shared<runtime::Engine>(RuntimeOptions{});
  return Runtime(std::move(engine));
}

std::size_t Runtime::budget_bytes() const { return engine_->store().arena.limit_bytes(); }

Heap Heap::open(std::string_view name, const HeapOptions& options) {
  const Runtime runtime = options.runtime ? *options.runtime : Runtime::process_default();
  auto opened = std::make_shared<OpenHeap>(runtime.engine_, name, options);
  try {
    opened->catalog().start();
  } catch (...) {
    opened->close(OpenHeap::Ending::kKeep);
    throw;
  }
  runtime::register_objects(opened->id(), opened->catalog().objects());
  return Heap(std::move(opened));
}

Heap::Heap(std::shared_ptr<OpenHeap> heap) : heap_(std::move(heap)) {}

Heap::Heap(Heap&& other) noexcept = default;

Heap& Heap::operator=(Heap&& other) noexcept {
  if (this != &other) {
    close_quietly();
    heap_ = std::move(other.heap_);
  }
  return *this;
}

Heap::~Heap() { close_quietly(); }

void Heap::close_quietly() noexcept {
  if (!heap_) return;
  runtime::PinTable& pins = runtime::Scheduler::pins();
  const bool guarded = holds_guard_on(*heap_);
  const bool writing = pins.write_pins() != 0;
  const auto finish = [&] {
    try {
      if (!guarded) return close();
      // A flush would wait for the caller's own guard.
      writing ? heap_->barrier().flush_unguarded(heap_->timeout()) : flush();
    } catch (...) {
      // The heap is left as after a crash.
      if (heap_ && !guarded) end(heap_, OpenHeap::Ending::kKeep);
    }
  };
  // A task holds none of the caller's write guards, which may well be on another heap.
  writing ? TaskGroup().spawn(finish) : finish();
  if (!guarded) return;
  if (!writing) return abandon(std::move(heap_));
  pins.last_after_writes([heap = std::move(heap_)] { const Heap closing(heap); });
}

void Heap::close() {
  if (!heap_) return;
  check_no_guards(*heap_);
  try {
    heap_->catalog().finish();
    flush();
  } catch (const Fenced&) {
    end(heap_, OpenHeap::Ending::kKeep);
    throw;
  }
  end(heap_, OpenHeap::Ending::kKeep);
}

void Heap::destroy() {
  check_no_guards(opened());
  end(heap_, OpenHeap::Ending::kDestroy);
}

OpenHeap& Heap::opened() const {
  if (!heap_) throw UsageError("this heap has been closed, destroyed or moved from");
  return *heap_;
}

void Heap::flush() { opened().barrier().flush(); }

ObjectSpace Heap::root_space(std::string_view name, std::string_view tag) {
  return opened().handle(opened().catalog().root_space(name, tag));
}

ObjectId Heap::root_object(std::string_view name, std::string_view tag, std::string_view initial) {
  return opened().catalog().root_object(name, tag, initial);
}

ObjectSpace Heap::temporary_space() { return opened().catalog().make_temporary(); }

std::vector<std::string> Heap::root_names() const { return opened().catalog().root_names(); }

void Heap::remove_root(std::string_view name) { opened().catalog().remove_root(name); }

ObjectSpace Heap::objects() const { return opened().handle(opened().catalog().objects()); }

ObjectId Heap::make_bytes(std::string_view bytes) { return opened().catalog().make_object(bytes); }

ObjectId make_object(const ObjectSpace& space, std::string_view bytes) {
  return space.internal().heap().catalog().make_object(bytes);
}

void Heap::for_each_object(FunctionRef<void(ObjectId, std::string_view)> visit) {
  for (ObjectScan scan = objects().scan(); scan.next();) {
    // Longer keys hold the counts of shared owners.
    if (scan.key().size() != sizeof(std::uint64_t)) continue;
    visit({opened().id(), Stored<std::uint64_t>::load(scan.key())}, scan.value());
  }
}

const std::string& Heap::name() const { return opened().name(); }

HeapStats Heap::stats() const { return opened().stats(); }

Residency Heap::residency() const { return opened().residency(); }

}  // namespace farheap
