#include "farheap/heap.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "base/uncancellable.hpp"
#include "client/pool_access.hpp"
#include "farheap/errors.hpp"
#include "farheap/loop.hpp"
#include "runtime/api/exit_gates.hpp"
#include "runtime/api/handover.hpp"
#include "runtime/api/heap_builder.hpp"
#include "runtime/api/heap_leases.hpp"
#include "runtime/api/hot_keys.hpp"
#include "runtime/api/metrics_ports.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/api/openings.hpp"
#include "runtime/api/process_heaps.hpp"
#include "runtime/api/reading.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/interface/unseen_failures.hpp"
#include "runtime/memory/shut_gate.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap {
namespace {

using runtime::core_of;
using runtime::CoreHeap;
using runtime::HeapGate;
using runtime::OpenHeap;

struct DefaultRuntime {
  Mutex mutex;
  std::weak_ptr<runtime::Engine> engine;
};

/// Guards the `heap_` of every `Heap`.
struct HeapHandles {
  std::mutex mutex;
};

// Frees may be waiting for something that saves do not need, so the writes are sent all the same.
void await_frees(OpenHeap& heap, FunctionRef<void()> await) try {
  await();
} catch (const Unavailable&) {
  heap.start_flush();
  throw;
}

void save_writes_and_frees(OpenHeap& heap) {
  await_frees(heap, [&] { heap.catalog().unfinished_clears().await_all(); });
  await_frees(heap, [&] { heap.catalog().await_pending_frees(); });
  heap.check_owned();
  heap.flush();
}

// A flush and a close end with this.
void throw_stored_errors(OpenHeap& heap, std::uint64_t seen_at_start, std::int64_t owners = 0) {
  runtime::throw_unseen_failures(seen_at_start);
  heap.catalog().pending_frees().report_failures(heap.name(), owners);
}

// A loss is reported once, so it counts as told only when the program takes this one's error.
class FlushWork final : public detail::WorkFor<void> {
 public:
  explicit FlushWork(OpenHeap& heap) : WorkFor(Kind::kFlush), heap_(core_of(heap).shared()) {}

  void note_error_told() override {
    if (was_fenced_) heap_->note_told_fenced();
    heap_->note_told_losses(losses_);
  }

 private:
  void run() override {
    keep_result_of([this] {
      save();
      throw_stored_errors(*heap_, failures_seen_);
    });
  }
  void save() try {
    if (heap_->is_closed()) throw UsageError("this heap was closed before its flush began");
    const runtime::ErrorsUnheard until_taken;
    heap_->check_owned();
    save_writes_and_frees(*heap_);
  } catch (const DataLost&) {
    losses_ = heap_->is_closed() ? 0 : heap_->lost_writes();
    throw;
  } catch (const Fenced&) {
    was_fenced_ = true;
    throw;
  }

  const std::shared_ptr<CoreHeap> heap_;
  const std::uint64_t failures_seen_ = runtime::failures_seen();
  std::uint64_t losses_ = 0;
  bool was_fenced_ = false;
};

// All but the objects of a published heap, which may have to serve another opening's pointers.
void end_reading(OpenHeap& heap) {
  heap.for_each_space([](runtime::Space& space) {
    if (space.id() >= runtime::kFixedContainers) space.begin_ending();
  });
  core_of(heap).meters().stop_serving();
  heap.catalog().lender()->end();
}

void end(const std::shared_ptr<OpenHeap>& heap, CoreHeap::Ending ending) {
  // After `unregister_objects`, another thread may end one that is kept.
  if (heap->is_published()) end_reading(*heap);
  for (const auto& ended : runtime::unregister_objects(heap->catalog().objects())) {
    const absl::Cleanup unlist = [&] {
      runtime::unlist_open_heap(core_of(*ended));
      runtime::release_closed_heap(core_of(*ended).shared());
    };
    core_of(*ended).close(ending);
  }
}

std::shared_ptr<OpenHeap> share(const std::shared_ptr<OpenHeap>& of_handle) {
  const std::lock_guard lock(per_process<HeapHandles>().mutex);
  return of_handle;
}

[[nodiscard]] std::unique_lock<Mutex> lock_to_end(OpenHeap& heap) {
  core_of(heap).check_own_process();
  if (heap.is_guarded_by_caller()) {
    throw UsageError("a heap cannot close while the caller holds a guard on one of its objects");
  }
  return runtime::AbandonedCalls::lock(core_of(heap).ending_mutex());
}

void drain_to_close(OpenHeap& heap, runtime::ShutGate& gate) {
  const runtime::Caller& closer = runtime::Caller::current();
  const Instant deadline = Clock::now() + core_of(heap).timeout();
  const auto gives_up = [&] { return Clock::now() >= deadline || closer.is_cut_short(); };
  if (gate.drain(gives_up, [&] { heap.check_owned(); })) return;
  throw Unavailable("heap \"" + heap.name() +
                    "\" cannot close, because another thread or task has stayed in the midst of a "
                    "write for the heap's timeout; it is still open, and nothing was lost");
}

// If `last_check` throws, the heap stays open.
void save_and_seal(OpenHeap& heap, FunctionRef<void()> last_check) {
  runtime::ShutGate gate(heap.gate(), HeapGate::Keeper::kClose);
  pause_point("close.shut");
  do {
    drain_to_close(heap, gate);
    await_frees(heap, [&] { heap.catalog().finish(); });
    save_writes_and_frees(heap);
    pause_point("close.saved");
    last_check();
  } while (!gate.try_seal());
}

enum class QuietSave : std::uint8_t { kSealed, kFailed, kStillInUse };

// A flush would fail for such an update, and lose writes that the exit can save.
bool stays_in_update(CoreHeap& heap) {
  if (runtime::AbandonedPins::is_exiting() || !heap.is_in_update()) return false;
  runtime::ShutGate gate(heap.gate(), HeapGate::Keeper::kClose);
  const Instant deadline = Clock::now() + heap.timeout();
  heap.start_flush();
  if (gate.drain([&] { return Clock::now() >= deadline; })) return false;
  heap.try_save_objects_alone();
  return true;
}

// To end the heap would wait for the flush, and that for any call which holds it up.
QuietSave after_failed_flush(CoreHeap& heap, runtime::FlushOutcome outcome) {
  if (outcome != runtime::FlushOutcome::kHeldUp) return QuietSave::kFailed;
  runtime::ShutGate gate(heap.gate(), HeapGate::Keeper::kClose);
  const Instant deadline = Clock::now() + runtime::kTimeToDrainAtExit;
  return gate.drain([&] { return Clock::now() >= deadline; }) ? QuietSave::kFailed
                                                              : QuietSave::kStillInUse;
}

// The same where nobody could catch an error. It flushes first, since the gate may never drain.
QuietSave save_and_seal_quietly(CoreHeap& heap) {
  if (stays_in_update(heap)) return QuietSave::kStillInUse;
  if (const auto first = runtime::flush_or_report(heap); first != runtime::FlushOutcome::kSaved)
    return after_failed_flush(heap, first);
  const Duration patience =
      runtime::AbandonedPins::is_exiting() ? runtime::kTimeToDrainAtExit : heap.timeout();
  runtime::ShutGate gate(heap.gate(), HeapGate::Keeper::kClose);
  do {
    const Instant deadline = Clock::now() + patience;
    if (!gate.drain([&] { return Clock::now() >= deadline; })) return QuietSave::kStillInUse;
    if (runtime::flush_or_report(heap) != runtime::FlushOutcome::kSaved) return QuietSave::kFailed;
  } while (!gate.try_seal());
  return QuietSave::kSealed;
}

// A write that the caller cannot wait for reports its own failure.
void await_dropped_writes_quietly(const OpenHeap& heap) noexcept try {
  runtime::DroppedWrites::await({.heap = &heap});
} catch (...) {  // NOLINT(bugprone-empty-catch)
}

Heap open_to_collect(std::string_view name, HeapOptions options) {
  runtime::Caller::current().check_may_flush();
  options.create = false;
  return Heap::open(name, options);
}

// Another holder's guard may have come to a thread that is in `exit`, and then never ends.
bool stays_under_write_guard(const CoreHeap& heap) {
  if (!heap.has_write_guard()) return false;
  return runtime::AbandonedPins::is_exiting() ||
         !runtime::wait_no_later_than(Clock::now() + heap.timeout(),
                                      [&] { return !heap.has_write_guard(); });
}

void start_using(const std::shared_ptr<CoreHeap>& opened,
                 std::shared_ptr<runtime::MetricsPort> port) {
  try {
    if (port != nullptr) opened->meters().count_pointer_types();
    opened->catalog().start();
    runtime::register_objects(opened->catalog().objects());
    if (port != nullptr) runtime::serve_metrics(std::move(port), *opened);
  } catch (...) {
    opened->close(CoreHeap::Ending::kKeep);
    throw;
  }
  runtime::list_open_heap(opened);
  runtime::hold_gate_if_exiting(opened);
}

std::shared_ptr<CoreHeap> open_to_read(const std::shared_ptr<runtime::Engine>& engine,
                                       std::string_view name, const HeapOptions& options,
                                       protocol::HeapId other_than) {
  const Uncancellable uncancellable;
  auto port = runtime::open_metrics_port(options);
  auto reading = std::make_unique<runtime::Reading>(options);
  auto opened = make_shared_in_process<CoreHeap>(engine, name, reading->options(),
                                                 &runtime::Catalog::make, other_than);
  opened->catalog().set_lender(std::move(reading));
  opened->gate().set_refusal(
      HeapGate::Keeper::kReadOnly,
      std::make_exception_ptr(UsageError(fmt::format(
          "heap \"{}\" is published, and can only be read; publish a new version instead", name))));
  opened->gate().set_stage(HeapGate::Keeper::kReadOnly, HeapGate::Stage::kSealed);
  start_using(opened, std::move(port));
  return opened;
}

// The gate must be sealed. The session ends, whatever happens.
std::uint64_t publish_sealed(OpenHeap& heap, protocol::Publication publication) {
  std::vector<protocol::ContainerId> temporaries;
  heap.for_each_space([&](runtime::Space& space) {
    if (space.is_flushed()) return;
    space.begin_ending();
    temporaries.push_back(space.id());
  });
  const runtime::Pending<std::uint64_t> version;
  heap.session().publish(std::move(temporaries), std::move(publication), version.callback());
  return version.take();
}

std::shared_ptr<runtime::Engine> running_default_engine() {
  auto& shared = per_process<DefaultRuntime>();
  const std::lock_guard lock(shared.mutex);
  return shared.engine.lock();
}

}  // namespace

Runtime::Runtime(RuntimeOptions options)
    : engine_(make_shared_in_process<runtime::Engine>(options)) {}

Runtime::Runtime(std::shared_ptr<runtime::Engine> engine) : engine_(std::move(engine)) {}

Runtime Runtime::process_default() {
  auto& shared = per_process<DefaultRuntime>();
  const std::lock_guard lock(shared.mutex);
  std::shared_ptr<runtime::Engine> engine = shared.engine.lock();
  if (!engine) shared.engine = engine = Runtime(RuntimeOptions{}).engine_;
  return Runtime(std::move(engine));
}

const std::shared_ptr<runtime::Engine>& Runtime::engine() const {
  if (!engine_) detail::throw_empty_handle();
  if (engine_->is_inherited()) {
    throw Forked("this runtime was made before fork(); a child needs one of its own");
  }
  return engine_;
}

std::size_t Runtime::budget_bytes() const { return engine()->store().arena.limit_bytes(); }

Heap Heap::open(std::string_view name, const HeapOptions& options) {
  const Uncancellable uncancellable;
  const Duration interval = client::checked_duration("flush_interval", options.flush_interval);
  const Runtime runtime = options.runtime ? *options.runtime : Runtime::process_default();
  // First, so that a bad address takes the heap from nobody.
  auto port = runtime::open_metrics_port(options);
  auto opened =
      make_shared_in_process<CoreHeap>(runtime.engine(), name, options, &runtime::Catalog::make);
  start_using(opened, std::move(port));
  runtime::hand_over_when_asked(*opened);
  if (interval != Duration::zero()) runtime::flush_at_interval(*opened, interval);
  if (opened->session().was_handed_over())
    opened->catalog().spawn_chore([&heap = *opened] { runtime::load_hot_keys(heap); });
  return Heap(std::move(opened));
}

Heap Heap::open_published(std::string_view name, const HeapOptions& options) {
  const Runtime runtime = options.runtime ? *options.runtime : Runtime::process_default();
  HeapOptions with_runtime = options;
  with_runtime.runtime = runtime;
  return Heap(open_to_read(runtime.engine(), name, with_runtime, 0));
}

std::optional<Heap> Heap::open_newer() const {
  const std::shared_ptr<OpenHeap> heap = opened().shared_from_this();
  const auto* reading = dynamic_cast<runtime::Reading*>(heap->catalog().lender());
  if (reading == nullptr)
    throw UsageError(fmt::format("heap \"{}\" is not published, and has no versions", name()));
  const HeapOptions& options = reading->options();
  const Runtime runtime = options.runtime ? *options.runtime : Runtime::process_default();
  try {
    return Heap(open_to_read(runtime.engine(), heap->name(), options, heap->id()));
  } catch (const HeapInUse&) {
    return std::nullopt;
  }
}

std::uint64_t Heap::version() const { return opened().session().version(); }

Heap::Heap(std::shared_ptr<OpenHeap> heap) : heap_(std::move(heap)) {}

Heap::Heap(Heap&& other) noexcept : heap_(other.take()) {}

Heap& Heap::operator=(Heap&& other) noexcept {
  if (this != &other) {
    close_quietly();
    heap_ = other.take();
    address_ = heap_.get();
  }
  return *this;
}

Heap::~Heap() { close_quietly(); }

void Heap::close_quietly() noexcept {
  if (heap_ && core_of(*heap_).is_inherited()) take();
  if (!heap_) return;
  await_dropped_writes_quietly(*heap_);
  runtime::PinTable& pins = runtime::Scheduler::pins();
  const bool writing = pins.write_pins() != 0;
  const bool guarded =
      heap_->is_guarded_by_caller() || (writing && core_of(*heap_).has_frees_behind_other_heaps());
  // During `exit`. The guard may be a static one that ends later, so the last flush decides.
  const bool was_guarded = runtime::AbandonedPins::has_own([&](const runtime::Entry& entry) {
                             return core_of(*heap_).contains(entry);
                           }) ||
                           (!guarded && stays_under_write_guard(core_of(*heap_)));
  bool is_still_in_use = false;
  const auto finish = [&] {
    const runtime::ErrorsUnheard by_the_caller;
    try {
      // A flush would wait for the caller's own write guard.
      if (was_guarded || (guarded && writing)) {
        return core_of(*heap_).barrier().flush({runtime::Flush::Scope::kUnguarded});
      }
      if (guarded) return save_writes_and_frees(owned());
      const QuietSave outcome = save_and_seal_quietly(core_of(*heap_));
      is_still_in_use = outcome == QuietSave::kStillInUse;
      if (outcome == QuietSave::kSealed) close();
    } catch (...) {  // NOLINT(bugprone-empty-catch)
      // Either all writes are saved and only tidying up has failed, or another flush will follow.
    }
    if (heap_ && !guarded && !was_guarded && !is_still_in_use) end(take(), CoreHeap::Ending::kKeep);
  };
  // A task holds none of the caller's write guards, which may well be on another heap.
  if (writing && !guarded) heap_->gate().leave(pins);
  writing ? TaskGroup().spawn(finish) : finish();
  if (is_still_in_use) return void(take());  // The exit saves what follows.
  if (!guarded && !was_guarded) return;
  // A read guard that outlives its heap still points into it, so the heap stays open until the
  // exit.
  if (!writing || was_guarded) return void(take());
  pins.last_after_writes([heap = take()] { const Heap closing(heap); });
}

void Heap::close() {
  const std::shared_ptr<OpenHeap> closed = share(heap_);
  if (!closed) return;
  runtime::DroppedWrites::await({.heap = closed.get()});
  const auto alone = lock_to_end(*closed);
  if (closed->is_closed() || share(heap_) != closed) return;
  if (core_of(*heap_).is_unusable() || closed->is_published())
    return end(take(), CoreHeap::Ending::kKeep);
  runtime::Caller::current().check_may_flush();
  try {
    save_and_seal(owned(), [] {});
  } catch (const HandedOver&) {  // NOLINT(bugprone-empty-catch): all is saved.
  } catch (const Fenced&) {
    end(take(), CoreHeap::Ending::kKeep);
    throw;
  } catch (const Error&) {
    core_of(*heap_).note_failed_close();
    throw;
  }
  const bool was_handed_over = is_handed_over();
  if (!was_handed_over) closed->catalog().end_live_temporaries();
  const std::int64_t owners = was_handed_over ? 0 : runtime::unstored_claims(closed->opening());
  end(take(), CoreHeap::Ending::kKeep);
  if (was_handed_over) core_of(*closed).report_losses();
  throw_stored_errors(*closed, runtime::failures_seen(), owners);
}

std::uint64_t Heap::publish(std::string_view name, const PublishOptions& options) {
  client::check_public_name(name);
  const std::shared_ptr<OpenHeap> heap = owned().shared_from_this();
  runtime::DroppedWrites::await({.heap = heap.get()});
  const auto alone = lock_to_end(*heap);
  heap->gate().check_not_sealed();
  runtime::Caller::current().check_may_flush();
  const std::uint64_t seen = runtime::failures_seen();
  heap->catalog().settle_mirrors();
  save_and_seal(*heap, [&] {
    throw_stored_errors(*heap, seen);
    heap->catalog().check_may_publish();
  });
  heap->catalog().end_live_temporaries();
  const absl::Cleanup close = [this] { end(take(), CoreHeap::Ending::kKeep); };
  pause_point("publish.sealed");
  return publish_sealed(*heap, {std::string(name), options.read_width});
}

void Heap::destroy() {
  const std::shared_ptr<OpenHeap> destroyed = opened().shared_from_this();
  runtime::DroppedWrites::await({.heap = destroyed.get()});
  const auto alone = lock_to_end(*destroyed);
  destroyed->gate().check_not_sealed();
  try {
    end(take(), CoreHeap::Ending::kDestroy);
  } catch (const Unavailable& cause) {
    throw OutcomeUnknown(std::string(cause.what()) + "; the heap is closed, and may still exist");
  }
}

OpenHeap& Heap::opened() const {
  OpenHeap* heap = std::atomic_ref(address_).load(std::memory_order_relaxed);
  if (!runtime::is_leased_to_thread(heap)) [[unlikely]] {
    std::shared_ptr<OpenHeap> shared = share(heap_);
    if (!shared) throw UsageError("this heap has been closed, destroyed or moved from");
    heap = shared.get();
    runtime::lease_to_thread(std::move(shared));
  }
  core_of(*heap).check_own_process();
  return *heap;
}

OpenHeap& Heap::owned() const {
  OpenHeap& heap = opened();
  heap.check_owned();
  return heap;
}

std::shared_ptr<OpenHeap> Heap::take() noexcept {
  const std::lock_guard lock(per_process<HeapHandles>().mutex);
  std::atomic_ref(address_).store(nullptr, std::memory_order_relaxed);
  return std::move(heap_);
}

void Heap::flush() {
  OpenHeap& heap = owned();
  const std::uint64_t seen = runtime::failures_seen();
  runtime::DroppedWrites::await({.heap = &heap});
  save_writes_and_frees(heap);
  throw_stored_errors(heap, seen);
}

Operation<void> Loop::flush(Heap& heap, Deadline deadline) {
  auto work = std::make_shared<FlushWork>(heap.opened());
  core_.start_call(work, deadline.time());
  return Operation<void>(std::move(work));
}

ObjectSpace Heap::root_space(std::string_view name, std::string_view tag) {
  return owned().catalog().root_space(name, tag);
}

ObjectId Heap::root_object(std::string_view name, std::string_view tag, std::string_view initial) {
  return owned().catalog().root_object(name, tag, initial);
}

ObjectSpace Heap::temporary_space() { return owned().catalog().make_temporary(); }

std::vector<std::string> Heap::root_names() const { return owned().catalog().root_names(); }

void Heap::remove_root(std::string_view name) {
  runtime::Catalog& catalog = owned().catalog();
  runtime::DroppedWrites::await({.heap = &opened()});
  detail::OwningRootType::open_if_listed(catalog.type_name_of(name), *this, name);
  catalog.remove_root(name, runtime::Catalog::OwnedObjects::kFree);
}

void Heap::abandon_root(std::string_view name) {
  runtime::DroppedWrites::await({.heap = &owned()});
  owned().catalog().remove_root(name, runtime::Catalog::OwnedObjects::kLeave);
}

ObjectSpace Heap::objects() const {
  owned().catalog().await_pending_frees();
  return opened().handle(owned().catalog().objects());
}

ObjectId Heap::make_bytes(std::string_view bytes, ObjectId near) {
  return owned().catalog().make_object(bytes, near);
}

ObjectId make_object(const ObjectSpace& space, std::string_view bytes) {
  return unwrap(space).heap().catalog().make_object(bytes);
}

void Heap::for_each_object(FunctionRef<void(ObjectId, std::string_view)> visit) {
  owned().catalog().collector().await_pass();
  for (ObjectScan scan = objects().scan(); scan.next();) {
    // Longer keys hold the counts of shared owners.
    if (scan.key().size() != sizeof(std::uint64_t)) continue;
    visit(opened().catalog().pointer_ids().name(Stored<std::uint64_t>::load(scan.key())),
          scan.value());
  }
}

std::uint64_t Heap::collect(std::string_view name, const HeapOptions& options,
                            NoPointersElsewhere /*vouched*/) {
  Heap heap = open_to_collect(name, options);
  heap.owned().catalog().collector().check_has_no_owning_heaps();
  return heap.collect_and_close([](ObjectId, std::string_view) { return false; });
}

std::uint64_t Heap::collect(std::string_view name, const HeapOptions& options, Keep keep) {
  return open_to_collect(name, options).collect_and_close(keep);
}

std::uint64_t Heap::collect_and_close(Keep keep) {
  const std::uint64_t freed = owned().catalog().collector().collect(keep);
  close();
  return freed;
}

void Heap::clone(std::string_view name, std::string_view clone_name, const HeapOptions& options) {
  const Uncancellable uncancellable;
  runtime::Caller::current().check_may_flush();
  client::check_heap_name(name);
  client::check_heap_name(clone_name);
  const protocol::FindHeap heap{.name = std::string(name), .clone_name = std::string(clone_name)};
  // Any page may hold the largest object, and arrives as two copies.
  const auto engine = options.runtime ? options.runtime->engine() : running_default_engine();
  const auto room = engine ? engine->reserve_for_page(2 * kMaxObjectBytes,
                                                      client::checked_timeout(options.timeout))
                           : nullptr;
  runtime::outlast_lost_snapshots([&] { runtime::clone_once(heap, options, [](auto, auto) {}); });
}

bool Heap::is_handed_over() const {
  return opened().gate().stage(HeapGate::Keeper::kHandover) == HeapGate::Stage::kSealed;
}

const std::string& Heap::name() const { return opened().name(); }

HeapStats Heap::stats() const { return core_of(opened()).stats(); }

Residency Heap::residency() const { return core_of(opened()).residency(); }

}  // namespace farheap
